#!/usr/bin/env python3
"""time-monorepo-reads.py QUORATE CLUSTER-DIR NAME BARE-REPOSITORY [PATTERN]

Times single requests, without a client's work, to a repository that was imported from a bare one.
Each line has milliseconds: a reader's first request, and then the medians of a reader, an admin and local stock Git.
With PROCESSOR=1 they are means of processor time, of all the cluster's processes or of Git.
A checkout's line has the processor milliseconds of the nodes and the gateway for each new commit.
"""
import http.client, json, os, random, re, resource, statistics, subprocess, sys, time

quorate, folder, name, bare = sys.argv[1:5]
pattern = (sys.argv[5:] or ['.'])[0]
cluster = json.load(open(folder + '/cluster.json'))
run = lambda *a: subprocess.check_output(a, text=True, errors='replace').strip()
git = lambda *a: run('git', '-C', bare, *a)
admin = cluster['token']
reader = run(quorate, 'token', 'create', '--dir', folder, '--repo', '*', '--scope', 'read', '--subject', 'ci')
main = git('rev-list', '--first-parent', 'HEAD').split()
by_processor = os.environ.get('PROCESSOR')
random.seed(os.environ.get('SEED'))
absent = lambda: os.urandom(20).hex()
connection = http.client.HTTPConnection(cluster['urls'][0][7:], timeout=600)


def processor_ms():
    children = lambda pid: sum(map(int, open('/proc/%d/stat' % pid).read().rsplit(')')[1].split()[13:15])) * 10
    return sum(time.clock_gettime(~p['pid'] << 3 | 2) * 1000 + children(p['pid']) for p in cluster['processes'])


def request(token, path, body=None, kind='application/json', statuses=(200,)):
    began = processor_ms() if by_processor else time.time() * 1000
    connection.request('POST' if body else 'GET', path, body, {'Authorization': 'Bearer ' + token, 'Git-Protocol': 'version=2', 'Content-Type': kind})
    response = connection.getresponse()
    start = response.read(300)
    while response.read(1 << 20):
        pass
    assert response.status in statuses, (path, response.status, start)
    return (processor_ms() if by_processor else time.time() * 1000) - began, start


def stock(args, body=None):
    now = lambda: 1000 * (sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) if by_processor else time.time())
    began = now()
    subprocess.run(['git', '-C', bare, '-c', 'uploadpack.allowFilter=true', '-c', 'uploadpack.allowAnySHA1InWant=true', *args], input=body or b'',
                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env={**os.environ, 'GIT_PROTOCOL': 'version=2'})
    return now() - began


def fetch(lines, repo=name, refused=False):
    packet = lambda s: b'%04x' % (len(s) + 5) + s.encode() + b'\n'
    body = packet('command=fetch') + b'0001' + b''.join(map(packet, ['thin-pack', 'ofs-delta', 'no-progress'] + lines)) + b'0000'

    def ask(token):
        ms, start = request(token, '/%s.git/git-upload-pack' % repo, body, 'application/x-git-upload-pack-request')
        assert (b'ERR ' in start) == refused, start
        return ms
    return ask, lambda: stock(['upload-pack', '--stateless-rpc', '.'], body)


def api(path, args, body=None, statuses=(200,)):
    return lambda token: request(admin if body else token, '/api/v1/repos/%s/-/%s' % (name, path), body and json.dumps(body), statuses=statuses)[0], lambda: stock(args)


def case(label, count, make, stock_count=None):
    """The reader and the admin ask different questions, so that neither is given the other's answer from a cache."""
    if not re.search(pattern, label):
        return
    questions = [make() for _ in range(1 + 2 * count)]
    first, read, admins = questions[0][0](reader), [], []
    for i in range(count):
        read.append(questions[1 + 2 * i][0](reader))
        admins.append(questions[2 + 2 * i][0](admin))
    local = [0] if os.environ.get('NO_STOCK') else [q[1]() for q in questions[1:][:stock_count]]
    print('%s %.0f/%.1f/%.1f/%.1f' % (label, first, *map(statistics.mean if by_processor else statistics.median, (read, admins, local))), *(['%.1f' % ms for ms in read] if os.environ.get('EACH') else []), flush=True)


def checkouts(label, repos):
    costs = []
    for repo in repos:
        ask = fetch(['want ' + main[next(tips)], 'deepen 1', 'done'], repo)[0]
        before = processor_ms()
        ask(reader)
        costs.append('%.0f' % (processor_ms() - before))
    print(label, *costs, flush=True)


tips, count = iter(range(30, 0, -1)), int(os.environ.get('CHECKOUTS', 3))
if re.search(pattern, 'checkout'):
    checkouts('checkout', [name] * (1 + count))
if re.search(pattern, 'fork'):
    forks = ['%s~%s' % (name, absent()[:8]) for _ in range(count)]
    for fork in forks:
        run(quorate, 'repo', 'fork', '--dir', folder, name, fork)
    checkouts('fork', forks)
    for fork in forks:
        run(quorate, 'repo', 'purge', '--dir', folder, '--yes', fork)

listed, near, old = {}, lambda: random.randrange(2, 60), len(main) * 6 // 10


def listing(*args):
    if args not in listed:
        listed[args] = git(*args).split('\n')
    return listed[args]


def old_files():
    entries = listing('ls-tree', '-r', main[old])
    at = random.randrange(len(entries) - 50)
    return fetch(['want ' + e.split()[2] for e in entries[at:at + 50] if ' blob ' in e] + ['filter blob:none', 'done'])


def patch():
    at = random.randrange(3000)
    return api('compare?patches=true&head=' + main[at], ['diff-tree', '-r', '-p', '-M', main[at + 1], main[at]])


def merge():
    if os.environ.get('MERGES'):  # The sides of a history's own merges, for one without open branches.
        ours, source = random.choice(listing('log', '--first-parent', '--merges', '-500', '--format=%P')).split()[:2]
        branch = 'm' + absent()[:8]
        run(quorate, 'repo', 'update', '--dir', folder, name, 'refs/heads/' + branch, '--old', '0' * 40, '--new', ours)
    else:
        branches = listing('for-each-ref', '--sort=-committerdate', '--count=300', '--no-merged=HEAD', '--format=%(objectname)', 'refs/heads')
        branch, ours, source = git('symbolic-ref', '--short', 'HEAD'), main[0], random.choice(branches)
    return api('merge', ['merge-tree', '--write-tree', ours, source], {'branch': branch, 'old': ours, 'source': source, 'dry_run': True, 'message': 'm'}, (200, 409))


def about_a_file(route, args):
    path = random.choice([p for p in listing('ls-tree', '-r', '--name-only', 'HEAD') if re.fullmatch(r'[\w./-]+\.\w+', p)])
    return api(route + path, args + ['HEAD', '--', path])


def archive():
    path = random.choice([p for p in listing('ls-tree', '-r', '-d', '--name-only', 'HEAD') if re.fullmatch(r'[\w-]+/[\w-]+', p)])
    return api('archive?path=' + path, ['archive', '--format=tar.gz', 'HEAD', path])


case('own-commits', 25, lambda: fetch(['want ' + main[0]] + ['have ' + absent() for _ in range(3)] + ['have ' + c for c in main[random.randrange(2, 6):][:13]]), 5)
case('follow', 25, lambda: fetch(['want ' + main[0], 'have ' + main[random.randrange(1, 4)]]), 5)
case('old-files', 25, old_files, 5)
case('absent', 9, lambda: fetch(['want ' + absent(), 'done'], refused=True))
case('api-404', 9, lambda: api('commits?rev=' + absent(), ['cat-file', '-e', absent()], statuses=(404,)))
case('old-branch', 3, lambda: fetch(['want ' + main[old + near()], 'have ' + main[0], 'done']), 3)
case('behind', 2, lambda: fetch(['want ' + main[0], 'have ' + main[len(main) // 50 + near()], 'done']), 2)
case('patch', 25, patch)
case('merge', 15, merge)
case('log', 5, lambda: about_a_file('commits?limit=20&path=', ['log', '-20']))
case('blame', 5, lambda: about_a_file('blame?path=', ['blame']))
case('archive', 2, archive)
