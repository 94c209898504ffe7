#!/bin/bash
# Writes member-VERSION.zip beside this script: a complete member, as the released program of VERSION has stored it.
# The member had "own.mp4" before it joined, and downloaded the rest. With "move", it then moved from the read-only
# directory "former" to "output", so that it has leftovers. Stored absolute paths start with /proc/self/cwd.
# Usage: unshare -rnm ./record_member.sh POLLEN_BINARY VERSION [move]
set -euo pipefail
pollen=$(realpath "$1") archive=$(realpath "$(dirname "$0")")/member-$2${3:+-$3}.zip
root=/proc/self/cwd work_directory=$(mktemp -d) output=output
trap 'umount -q "$work_directory/former" || true; rm -r "$work_directory"' EXIT
cd "$work_directory"
ip link set lo up

join() { timeout 60 "$pollen" join invitation --state $root/state --output "$root/$1" --no-port-mapping --exit-on-complete; }

[[ -z ${3:-} ]] || output=former
mkdir -p source/films "$output"
for name in own.mp4 films/downloaded.mp4 notes.txt; do seq -f "$name-%g" 900 >"source/$name"; done
cp source/own.mp4 "$output"
"$pollen" init operator --budget 2MB/s
"$pollen" invite operator --count 1 >invitation
"$pollen" publish operator $root/source --piece-size 4KiB --deadline 87600h
"$pollen" serve operator --dashboard off &
server=$!
join "$output"
if [[ -n ${3:-} ]]; then
	mount --bind -o ro former former
	join output
fi
kill $server && wait $server
rm -f "$archive"
python3 -m zipfile -c "$archive" source state output ${3:+former}
