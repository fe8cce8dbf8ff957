#!/usr/bin/env python3
"""Runs builds of quorate alternately, and prints a CSV row for each run. See ../../entries-in-flight.md."""
import argparse
import collections
import csv
import json
import os
import signal
import subprocess
import sys
import tempfile
import urllib.request

CLIENTS = {"2ms": (2, 4, 8), "30ms": (4, 16, 64)}
MONOREPO = "monorepo --bots 8 --refs 100 --shape 16,4,4 --narrow --reads 0"


def workloads(round_trip):
    for reads in (0, 5):
        for clients in CLIENTS[round_trip]:
            yield f"contend-{clients}-reads-{reads}", f"contend --refs 1000 --clients {clients} --reads {reads}"
    yield "hot", "fleet --repos 1 --rate 300"
    yield "fleet", "fleet --repos 500 --rate 300"
    yield "swap", MONOREPO
    yield "land", MONOREPO + " --land"


def run(*command):
    """Fails if the command does, as `quorate bench` does on a broken promise."""
    done = subprocess.run(command, check=False, capture_output=True)
    if done.returncode:
        sys.exit(f"{command}: {done.stderr.decode()}")
    return done.stdout


def processes(folder):
    with open(folder + "/cluster.json") as file:
        return {process["name"]: process for process in json.load(file)["processes"]}


def counters(folder, down):
    """Adds up the cluster's metrics, and the ticks of the cores that this process may use."""
    total = collections.Counter()
    for process in (p for name, p in processes(folder).items() if name != down):
        for line in urllib.request.urlopen(process["metrics"]).read().decode().splitlines():
            if not line.startswith("#"):
                total[line.split()[0].split("{")[0].removeprefix("quorate_")] += float(line.split()[-1])
    with open("/proc/stat") as file:
        for name, *ticks in map(str.split, file):
            if name in {f"cpu{n}" for n in os.sched_getaffinity(0)}:
                total["ticks"] += sum(map(int, ticks[:8]))
                total["idle"] += int(ticks[3]) + int(ticks[4])
    return total


def measure(binary, folder, flags, down):
    before = counters(folder, down)
    report = json.loads(run(binary, "bench", *flags.split(), "--dir", folder, "--warmup", "1s", "--duration", "3s", "--json"))
    used = counters(folder, down) - before
    pushes, reads = report["rows"][0]["pushes"], report["rows"][0]["reads"]

    def mean_ms(metric):
        return 1000 * used[metric + "_sum"] / max(used[metric + "_count"], 1)

    figures = {
        "pushes_s": pushes["per_second"], "p50": pushes["wait_ms"]["p50"], "p99": pushes["wait_ms"]["p99"],
        "read_p50": reads["wait_ms"]["p50"], "read_p99": reads["wait_ms"]["p99"],
        "failed": sum(kind["refused"] + kind["unknown"] for kind in (pushes, reads)),
        "breaches": len(report["check"]["breaches"]), "checked": report["check"]["pushes"],
        "entries": used["coordinator_entries_total"], "syncs": used["store_sync_seconds_count"],
        "wrong": used["replica_wrong_total"], "repairs": used["replica_repairs_total"],
        "sync_ms": mean_ms("store_sync_seconds"), "one_way_ms": mean_ms("experiment_delay_seconds"),
        "server_cpu_s": used["process_cpu_seconds_total"],
        "cores_busy": 1 - used["idle"] / used["ticks"], "load": os.getloadavg()[0],
    }
    return {name: f"{round(value, 2):g}" for name, value in figures.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--round-trip", choices=CLIENTS, required=True)
    parser.add_argument("--only", nargs="+", help="names of workloads")
    parser.add_argument("--down", help="a node to kill first")
    parser.add_argument("--port", type=int, default=9400)
    args = parser.parse_args()
    os.environ["EXPERIMENT_ROUND_TRIP"] = args.round_trip
    out = None
    with tempfile.TemporaryDirectory() as work:
        clusters = [(binary, f"{work}/{i}") for i, binary in enumerate(args.binaries)]
        try:
            for i, (binary, folder) in enumerate(clusters):
                run(binary, "up", "--dir", folder, "--port", str(args.port + 30 * i), "--controls", "1", "--gateways", "1", "--detach")
                if args.down:
                    os.kill(processes(folder)[args.down]["pid"], signal.SIGKILL)
            for name, flags in 3 * [w for w in workloads(args.round_trip) if not args.only or w[0] in args.only]:
                for binary, folder in clusters:
                    row = {"round_trip": args.round_trip, "workload": name, "build": os.path.basename(binary)}
                    row |= measure(binary, folder, flags, args.down)
                    if not out:
                        out = csv.DictWriter(sys.stdout, row, lineterminator="\n")
                        out.writeheader()
                    out.writerow(row)
                    sys.stdout.flush()
            for binary, folder in [] if args.down else clusters:
                run(binary, "status", "--dir", folder, "--wait", "20s")
        finally:
            for binary, folder in clusters:
                subprocess.run([binary, "down", "--dir", folder], check=False, stdout=subprocess.DEVNULL)


main()
