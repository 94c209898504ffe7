#!/bin/bash
# Writes release.tar.gz beside this script: a release with an egress total of 3 MB, in which
# member 1 was killed halfway and member 4 is revoked. Its keys exist only for tests.
# Usage: unshare -rn ./record.sh POLLEN_BINARY
set -euo pipefail
pollen=$(realpath "$1") archive=$(realpath "$(dirname "$0")")/release.tar.gz
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT
ip link set lo up

mkdir source
seq 1000 | xargs printf '%-999s\n' >source/film.mp4
"$pollen" init operator --budget 300kB/s
sed -i '1i egress_limit = "3MB"' operator/pollen.toml
for member in {1..4}; do "$pollen" invite operator --count 1 >"member-$member.invitation"; done
"$pollen" apply operator
"$pollen" revoke operator 4
"$pollen" publish operator /proc/self/cwd/source --deadline 87600h
"$pollen" serve operator --dashboard off &
server=$!
timeout -s KILL 3 "$pollen" join member-1.invitation --output member-1 --listen 127.0.0.1:7501 --no-port-mapping || true
kill $server && wait $server
tar -czf "$archive" --sort=name --owner=0 --group=0 --numeric-owner -- *
