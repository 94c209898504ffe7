#!/usr/bin/env bash
# Fuzzes every target, or those whose "PACKAGE TARGET" matches PATTERN, at the lowest
# CPU priority. Go saves a failing input under the package's testdata/fuzz, where
# "go test" replays it; commit it with the fix.
#
# Usage: scripts/fuzz.sh [PATTERN]
# Environment: DURATION for each target (2m), and JOBS, the targets that run at once (10).
set -euo pipefail
cd "$(dirname "$0")/.."

list_targets() {
	go test -list '^Fuzz' ./... | awk '
		/^Fuzz/ { targets[count++] = $1 }
		/^ok/ { while (count > 0) print $2, targets[--count] }'
}

fuzz_target() {
	local package=$1 target=$2 output
	if output=$(go test "$package" -run '^$' -fuzz "^$target\$" -fuzztime "${DURATION:-2m}" -fuzzminimizetime 200x -parallel 1 2>&1); then
		echo "ok   $package $target $(grep -o 'execs: [0-9]*' <<<"$output" | tail -n 1)"
	else
		printf 'FAIL %s %s\n%s\n' "$package" "$target" "$(grep -v '^fuzz: elapsed' <<<"$output")"
		return 1
	fi
}
export -f fuzz_target

targets=$(list_targets | grep -E "${1:-.}")
nice -n 19 xargs -P "${JOBS:-10}" -L 1 bash -c 'fuzz_target "$@"' fuzz <<<"$targets"
