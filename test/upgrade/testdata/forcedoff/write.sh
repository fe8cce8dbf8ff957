#!/usr/bin/env bash
# Has a released binary force a commit off a branch and then turn landing on, and archives the cluster with a bundle of that commit.
# Usage: write.sh BINARY ARCHIVE.tar.xz [PORT], where PORT ends in 00. The keys in the archive protect nothing else.
set -euo pipefail
binary=$(realpath "$1") archive=$(realpath "$2") port=${3:-23400} top=$(mktemp -d)
cd "$top"
q() { "$binary" "$@" --dir "$top/cluster" >/dev/null; }
trap 'q down; rm -rf "$top"' EXIT
export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=Test GIT_{AUTHOR,COMMITTER}_EMAIL=test@example.com

"$binary" up --dir cluster --nodes 3 --gateways 1 --controls 1 --groups 1 --port "$port" --detach >/dev/null
q repo create app
git init -qb release work && cd work
git remote add origin "http://git:$(jq -r .token ../cluster/cluster.json)@127.0.0.1:$port/app.git"
for file in first secret; do echo $file >$file && git add . && git commit -qm $file; done
git push -q origin release release~:refs/heads/main
git bundle create -q ../secret.bundle release
git push -qf origin release~:release
q repo settings app --landing
q down
cd "$top"
sed -i "s#$top/##" cluster/cluster.json
tar -cS --owner=0 --group=0 --exclude='cluster/logs/*' cluster secret.bundle | xz -9 >"$archive"
