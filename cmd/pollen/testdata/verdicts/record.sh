#!/bin/bash
# Writes NAME/release.tar.gz beside this script: a release of 5 members whose deadline has passed. Members 1 and 2 were
# on time, member 3 late, and member 4 never joined. A correction and member 5 followed, and only member 1 has the correction.
# NAME/summary.json is the last answer of that program's dashboard. The keys exist only for tests.
# Usage: unshare -rn ./record.sh POLLEN_BINARY NAME
set -euo pipefail
pollen=$(realpath "$1") output=$(realpath "$(dirname "$0")")/$2
mkdir -p "$output"
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT
ip link set lo up
export XDG_CONFIG_HOME=$PWD/.profile

download_pack() {
	"$pollen" join "member-$1.invitation" --output "member-$1" --listen "127.0.0.1:750$1" --no-port-mapping --exit-on-complete
}

mkdir source
seq 20 | xargs printf '%-999s\n' >source/film.mp4
"$pollen" init operator --budget 1MB/s
for member in {1..4}; do "$pollen" invite operator --count 1 >"member-$member.invitation"; done
"$pollen" publish operator /proc/self/cwd/source --deadline 15s
"$pollen" serve operator --dashboard 127.0.0.1:7480 &
server=$!
download_pack 1
download_pack 2
sleep 17
download_pack 3
sleep 3
echo correction >source/notes.txt
"$pollen" publish operator /proc/self/cwd/source --yes
"$pollen" invite operator --count 1 >member-5.invitation
sleep 3
download_pack 1
sleep 3
curl --silent --noproxy '*' http://127.0.0.1:7480/api/summary |
	python3 -c 'import json, sys; print(json.dumps({k: v for k, v in json.load(sys.stdin).items() if "verdict" in k or k.endswith("_count")}))' >"$output/summary.json"
kill $server && wait $server
tar -czf "$output/release.tar.gz" --sort=name --owner=0 --group=0 --numeric-owner -- *
