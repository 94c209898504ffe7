#!/bin/bash
# Writes release.tar.gz beside this script. README.md describes the result.
# Usage: unshare -rn ./record.sh POLLEN_BINARY
set -euo pipefail
pollen=$(realpath "$1") archive=$(realpath "$(dirname "$0")")/release.tar.gz
root=/proc/self/cwd work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
cd "$work_directory"
ip link set lo up

# write_file NAME SIZE_KIB writes lines that are distinct and compress well.
write_file() { seq -f "$1-%g" "$2" | xargs printf '%-1023s\n' >"source/$1"; }
get_held_bytes() { grep -os '"held_bytes":[0-9]*' "$1/status.json" | cut -d: -f2 | grep . || echo 0; }
call_page() { curl -fsS -H "Authorization: Bearer ${page#*#}" -d "$2" "${page%#*}api/$1"; }

mkdir -p source/films
write_file films/first.mp4 60
write_file notes.txt 30
printf '%s\n' email {command,page,complete,revoked,unused}@example.org >members.csv
"$pollen" init operator --name 'Porthaven Film Week' --budget 2MB/s
"$pollen" invite operator members.csv >invitations.csv
for member in {1..5}; do grep -o ",$member,pollen1[a-z0-9]*" invitations.csv | cut -d, -f3 >"member-$member.invitation"; done
"$pollen" revoke operator revoked@example.org
"$pollen" publish operator $root/source --piece-size 4KiB --deadline 87600h

"$pollen" serve operator --dashboard off &
server=$!
"$pollen" join member-3.invitation --output member-3 --listen 127.0.0.1:7503 --no-port-mapping --exit-on-complete
sleep 3
kill $server && wait $server

write_file films/second.mp4 800
for index in {1..8}; do write_file "subtitle$index.srt" 3; done
"$pollen" publish operator $root/source
"$pollen" serve operator --dashboard off --budget 300kB/s &
server=$!
"$pollen" start --profile profile --no-browser --listen 127.0.0.1:7502 --no-port-mapping >page.log &
second=$!
until page=$(grep -o 'http://.*' page.log); do sleep 0.1; done
call_page preferences '{"upload_limit": 62500}'
call_page join "{\"invitation\": \"$(<member-2.invitation)\", \"output_directory\": \"$root/member-2\"}"
"$pollen" join member-1.invitation --output member-1 --listen 127.0.0.1:7501 --no-port-mapping --upload-limit 50kB/s &
first=$!
until (($(get_held_bytes member-1/.pollen) > 550000)); do sleep 0.1; done
kill -KILL $first $second
kill $server && wait $server

rm page.log
tar -czf "$archive" --sort=name --owner=0 --group=0 --numeric-owner -- *
