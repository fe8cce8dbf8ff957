#!/usr/bin/env bash
# Has a released binary write a cluster's folder, a backup and tokens, and archives them with the answers that it gave.
# It uses what the newest release added, so an older archive can only be written again by the script of its own time.
# Usage: write.sh BINARY ARCHIVE.tar.xz [PORT], where PORT ends in 00. The keys in the archive protect nothing else.
set -euo pipefail
binary=$(realpath "$1") archive=$(realpath "$2") port=${3:-23400} top=$(mktemp -d)
cd "$top"
q() { "$binary" "$@" --dir cluster; }
up() { q up --nodes 3 --gateways 1 --controls 1 --groups 16 --port $port --detach >/dev/null; }
trap 'q down >/dev/null; rm -rf "$top"' EXIT
export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=Test GIT_{AUTHOR,COMMITTER}_EMAIL=test@example.com

# Events and deleted repositories must outlast the test.
up
q down
sed -i "s/^# history = .*/history = '876000h'/" cluster/config/node*/config.toml
up
admin=$(jq -r .token cluster/cluster.json)
url="http://git:$admin@127.0.0.1:$port"
api() { curl -sS --fail-with-body "$url/api/v1/$1" "${@:2}"; }
pid() { jq ".processes[] | select(.name == \"$1\").pid" "$top/cluster/cluster.json"; }
commit() { echo "$2" >"$1" && git add . && git commit -qm "$2"; }
begin() {
	cd "$top" && q repo create "$@" >/dev/null
	git init -qb main --object-format="$(q repo show "$1" --json | jq -r .object_format)" "work/$1"
	cd "work/$1" && git remote add origin "$url/$1.git"
	commit first "first of $1" && git push -q origin main
}

begin wide --object-format sha256
git tag -am v1 v1 && git push -q origin v1
begin gone
begin purged
begin team/app --landing
mkdir many && for i in $(seq 2100); do echo "$i" >"many/$i"; done
seq 20 >lines
commit file "enough objects to be folded into a pack" && git push -q origin main
git tag -am v1 v1 && git tag light && git tag blob HEAD:file && git push -q origin --tags
(cd "$top" && q backup backup >/dev/null)
git checkout -qb large && head -c 530000 /dev/urandom >noise && commit file "a staged pack" && git push -q origin large
git checkout -qb side main && commit side "forced away" && git push -q origin side
git reset -q --hard main && commit side "forced in" && git push -qf origin side
git checkout -qb private main && commit private "hidden from readers" && git push -q origin private
(cd "$top" && q repo settings team/app --hidden-from-fetch refs/heads/private --quota 1GiB --stale-reads >/dev/null)
(cd "$top" && q repo fork team/app team/app~ada >/dev/null)
git checkout -qb forked main && commit forked "only in the fork" && git push -q "$url/team/app~ada.git" forked
cursor=$(api 'events?cursor=now' | jq -r .cursor)

# Node3 misses what follows, so a later version must run these entries again.
sleep 3 && kill "$(pid node3)"
git checkout -q main && sed -i 1s/1/first/ lines && commit ahead "moves main" && git push -q origin main
git checkout -q side && sed -i 20s/20/last/ lines && commit side "needs its lines merged"
git push -q origin side && git push -q origin side:refs/land/main
cd "$top"
q repo fork team/app team/app~late --refs default >/dev/null
q repo update team/app refs/pull/2/head --from team/app~ada --old '' --new "$(git -C work/team/app rev-parse forked)" >/dev/null
keyed='{"updates": [{"ref": "refs/pull/1/head", "old": "", "new": "'$(git -C work/team/app rev-parse side)'"}]}'
jq -n --arg request "$keyed" --argjson answer "$(api repos/team/app/-/refs -H 'Idempotency-Key: once' -d "$keyed")" '{$request, $answer}' >keyed.json
q repo protect team/app refs/heads/main --no-force --no-delete >/dev/null
QUORATE_WEBHOOK_SECRET=secret q repo settings wide --hidden refs/pull/ --read-only --pre-receive https://hooks.invalid/pre >/dev/null
q repo create empty --default-branch dev >/dev/null

# A repository with a file of Git LFS and a lock goes to a tenant, and another customer forks it.
begin first/art
file=$(printf %s "a large file" | sha256sum | head -c 64)
curl -sS --fail-with-body -X PUT -d "a large file" "$url/first/art.git/info/lfs/objects/$file"
curl -sS --fail-with-body -o /dev/null -d '{"path": "cover.psd"}' "$url/first/art.git/info/lfs/locks"
printf 'version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize 12\n' "$file" >cover.psd
commit file "a pointer" && git push -q origin main
cd "$top"
q tenant set studio/ --max-repos 1 >/dev/null
q repo rename first/art studio/art >/dev/null
q repo fork studio/art fan/art >/dev/null
q backup backup >/dev/null
api repos/gone/-/refs | jq .refs >gone.json
q repo delete gone && q repo purge purged --yes && q backup backup

# A backup would complete this repository's thin pack, so it comes after the last.
begin thin
mkdir many && for i in $(seq 1100); do echo "$i" >"many/$i"; done
commit file "enough objects to be folded" && git push -q origin main
cd "$top"
timeout 60 sh -c 'until ls cluster/node1/packs/"$1"/*.thin >/dev/null 2>&1; do sleep 0.2; done' - "$(printf %s thin | sha256sum | head -c 32)"
(cd work/thin && commit file "a delta over the thin pack" && git push -q origin main)
QUORATE_WEBHOOK_SECRET=secret q webhooks --post-receive https://hooks.invalid/post >/dev/null

token() { q token create --repo 'team/*' --scope write --subject "$1" --ttl 87000h "${@:2}"; }
writer=$(token writer) revoked=$(token revoked) limited=$(token limited --ref refs/heads/bot/)
q token revoke "$revoked"
ssh-keygen -qt ed25519 -N '' -C '' -f work/key && q ssh-key add work/key.pub --repo 'team/*' --scope read --subject reader
rotated=$(QUORATE_URL=http://127.0.0.1:$port QUORATE_TOKEN=$admin "$binary" token rotate)
jq -n --arg writer "$writer" --arg revoked "$revoked" --arg rotated "$rotated" '$ARGS.named' >tokens.json

for path in repos 'repos?deleted=true' ssh-keys signing-keys webhooks \
	repos/{team/app{,~ada,~late},wide,empty,thin,studio/art,fan/art}/-/{refs,'events?all=true','description?secrets=true'}; do
	api "$path" | jq --arg path "$path" '{($path): .}'
done | jq -s add >answers.json
jq -n --arg cursor "$cursor" --arg limited "$limited" --arg landed "$(api repos/team/app/-/refs?prefix=refs/heads/main | jq -r '.refs[0].id')" \
	--arg hidden "$(git -C work/team/app rev-parse private)" '$ARGS.named' >second.json

# Node2 crashes, so that its log is replayed.
kill -9 "$(pid node2)" && q down
sed -i "s#$top/##" cluster/cluster.json
tar -cS --owner=0 --group=0 --exclude='cluster/logs/*' cluster backup ./*.json | xz -9 >"$archive"
