#!/usr/bin/env bash
# Has a released binary force off more commits from the future than a branch names, and archives the cluster with a bundle of the newest.
# Usage: write.sh BINARY ARCHIVE.tar.xz [PORT], where PORT ends in 00. The keys in the archive protect nothing else.
set -euo pipefail
binary=$(realpath "$1") archive=$(realpath "$2") port=${3:-23400} top=$(mktemp -d)
cd "$top"
q() { "$binary" "$@" --dir "$top/cluster" >/dev/null; }
trap 'q down; rm -rf "$top"' EXIT
export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=Test GIT_{AUTHOR,COMMITTER}_EMAIL=test@example.com

q up --nodes 3 --gateways 1 --controls 1 --groups 1 --port "$port" --detach
q repo create app --landing
git init -qb main work && cd work
git remote add origin "http://git:$(jq -r .token ../cluster/cluster.json)@127.0.0.1:$port/app.git"
git commit -q --allow-empty -m first
for n in $(seq 1100); do
	printf 'commit refs/heads/future\ncommitter Test <test@example.com> %d +0000\ndata 0\n' $((3600000000 + n))
	((n > 1)) || echo "from $(git rev-parse main)"
done | git fast-import --quiet
git push -q origin future:refs/heads/main
git push -qf origin main
git bundle create -q ../future.bundle main..future
q down
cd "$top"
sed -i "s#$top/##" cluster/cluster.json
tar -cS --owner=0 --group=0 --exclude='cluster/logs/*' cluster future.bundle | xz -9 >"$archive"
