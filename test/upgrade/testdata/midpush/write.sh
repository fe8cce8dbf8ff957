#!/usr/bin/env bash
# Kills a released binary's cluster in the middle of pushes and landings, and archives it with a list of what was acknowledged.
# Node3 dies first, and so is behind. Where the others are caught is chance: run it again if the test finds no recorded landing.
# Usage: write.sh BINARY ARCHIVE.tar.xz [PORT], where PORT ends in 00. The keys in the archive protect nothing else.
set -euo pipefail
binary=$(realpath "$1") archive=$(realpath "$2") port=${3:-23400} top=$(mktemp -d)
cd "$top"
q() { "$binary" "$@" --dir "$top/cluster" >/dev/null; }
pid() { jq ".processes[] | select(.name == \"$1\").pid" "$top/cluster/cluster.json"; }
trap 'touch "$top/stop"; q down; rm -rf "$top"' EXIT
export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=Test GIT_{AUTHOR,COMMITTER}_EMAIL=test@example.com

q up --nodes 3 --gateways 1 --controls 1 --groups 4 --port "$port" --detach
url="http://git:$(jq -r .token cluster/cluster.json)@127.0.0.1:$port"
node1=$(pid node1) node2=$(pid node2) gateway=$(pid gateway1)

# client REPO KIND adds one file with each push. A stack never pulls, so each of its landings brings commits that have landed.
client() {
	git clone -q "$url/$1.git" "work/$1-$2" && cd "work/$1-$2"
	for n in $(seq 40); do
		[[ -e $top/stop ]] && return
		[[ $2 == stack ]] || git reset -q --hard origin/main
		echo "$n" >"$2$n" && git add . && git commit -qm "$2$n"
		case $2 in
		forced) branch=$2$n targets=(HEAD:refs/heads/$2$n +HEAD:refs/heads/side) ;;
		*) branch=main targets=(HEAD:refs/land/main) ;;
		esac
		if git push -q origin "${targets[@]}" 2>/dev/null; then echo "$1 $branch $2$n" >>"$top/acknowledged"; fi
	done
}

git init -qb main work/base && git -C work/base commit -q --allow-empty -m base
for repo in app{1..8}; do
	q repo create "$repo" --landing
	git -C work/base push -q "$url/$repo.git" main
done
kill -9 "$(pid node3)"
touch acknowledged
for repo in app{1..8}; do
	for kind in single stack forced; do client "$repo" $kind & done
done
timeout 60 sh -c 'until [ $(wc -l <acknowledged) -ge 100 ]; do sleep 0.05; done'

# The clients queue at the gateway, so that many are in flight when it goes on.
kill -STOP "$gateway" && sleep 1 && touch stop && kill -CONT "$gateway"
read -rt "0.0$((RANDOM % 6 + 1))" <> <(:) || true
kill -9 "$node1" "$node2" "$gateway"
wait
q down
sed -i "s#$top/##" cluster/cluster.json
tar -cS --owner=0 --group=0 --exclude='cluster/logs/*' cluster acknowledged | xz -9 >"$archive"
