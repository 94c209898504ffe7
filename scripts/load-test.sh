#!/usr/bin/env bash
# Runs one server on two cores under "pollen-lab load", and prints the load
# generator's JSON and the server's CPU time and peak memory. Linux only;
# pollen and pollen-lab must be on PATH.
#
# Usage: scripts/load-test.sh coordinator|origin [flags of pollen-lab load]
# Environment: MEMBERS, PACK_SIZE (a sparse file), PIECE_SIZE, BUDGET, CORES,
# PORT, and KILL_AFTER, the seconds after which the server is killed and restarted.
set -euo pipefail

role=${1:?expected coordinator or origin}
shift
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$work"' EXIT

mkdir "$work/source"
truncate --size "${PACK_SIZE:-48GB}" "$work/source/film"
{
	pollen init "$work/operator" --address "127.0.0.1:${PORT:-17400}" --budget "${BUDGET:-20MB/s}"
	pollen invite "$work/operator" --count "${MEMBERS:-120000}"
	pollen publish "$work/operator" "$work/source" --piece-size "${PIECE_SIZE:-0}"
} >/dev/null

start_server() {
	taskset --cpu-list "${CORES:-0,1}" pollen "$role" "$work/operator" &
	server=$!
}

# The other role lends its part of the budget.
pollen "$([[ $role == origin ]] && echo coordinator || echo origin)" "$work/operator" 2>/dev/null &
start_server
sleep 2
# Frequent garbage collection in the generator would count as latency.
GOGC=800 pollen-lab load "$role" "$work/operator" "$@" &
generator=$!
if [[ -n ${KILL_AFTER:-} ]]; then
	sleep "$KILL_AFTER"
	kill -KILL "$server"
	wait "$server" || true
	start_server
fi
wait "$generator"
awk -v hertz="$(getconf CLK_TCK)" '{ print "server CPU seconds:", ($14 + $15) / hertz }' "/proc/$server/stat"
awk '/^VmHWM/ { print "server peak memory (MiB):", int($2 / 1024) }' "/proc/$server/status"
