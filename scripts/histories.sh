#!/usr/bin/env bash
# Runs simulated histories so that each one replays exactly (docs/testing/histories.md).
#
# Usage: scripts/histories.sh FIRST_SEED LAST_SEED [TEST_FLAG...]
#
# The test binary is built with an overlay that edits a few lines of the Go runtime. Neither the
# Go installation nor the source tree is written, and no other binary is affected.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly first_seed=${1:?usage: $0 FIRST_SEED LAST_SEED [TEST_FLAG...]} last_seed=${2:?LAST_SEED is missing}
shift 2
scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
go_source=$(go env GOROOT)/src
replacements=()

# add_edit FILE SED_EXPRESSION... fails unless each expression changes the file.
add_edit() {
	local file=$1 edited=$scratch_directory/${#replacements[@]}.go expression
	cp "$file" "$edited"
	for expression in "${@:2}"; do
		sed -i.previous "$expression" "$edited"
		if cmp -s "$edited" "$edited.previous"; then
			echo "$file has no match for '$expression'; update $0 for $(go version)" >&2
			exit 1
		fi
	done
	replacements+=("\"$file\": \"$edited\"")
}

# Fixed hash keys, and one splitmix64 sequence for everything that is random in a bubble.
add_edit "$go_source/runtime/rand.go" \
	's/globalRand.state.Init(\*seed)/clear(seed[:]); &/' \
	's/^func rand() uint64 {/& if getg().bubble != nil { bubbleState += 0x9e3779b97f4a7c15; x := bubbleState; x = (x ^ x>>30) * 0xbf58476d1ce4e5b9; x = (x ^ x>>27) * 0x94d049bb133111eb; return x ^ x>>31 }/' \
	's/^var readRandomFailed bool/&; var bubbleState uint64/'
add_edit "$go_source/runtime/select.go" 's/cheaprandn(/randn(/'
add_edit "$go_source/runtime/time.go" 's/t.rand = cheaprand()/t.rand = rand32()/'
# No preemption and no mutex handoff by real time. The global run queue waits until the local one is empty,
# because the tick that normally polls it also counts goroutines outside the bubble.
add_edit "$go_source/runtime/proc.go" 's/^func retake(now int64) uint32 {/& return 0;/' 's/pp.schedtick%61 == 0/false/'
add_edit "$go_source/internal/sync/mutex.go" 's/starvationThresholdNs = 1e6/starvationThresholdNs = 1e18/'
# The clock advances while a goroutine waits for a mutex, so that syncs can take time.
add_edit "$go_source/runtime/runtime2.go" \
	's/^var isIdleInSynctest = .*{/& waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,/'
# A map's order must not depend on addresses, which vary between runs. All keys that are addresses
# therefore collide, which limits their map to seven eighths of one table: 7,168 entries. A larger table overflows its counters.
maps_source=$go_source/internal/runtime/maps
readonly replace_hasher='s/\([a-z.]*typ\)\.Hasher(/hashWithoutAddress(\1, /'
for name in map runtime runtime_fast64; do
	add_edit "$maps_source/$name.go" "$replace_hasher"
done
add_edit "$maps_source/table.go" "$replace_hasher" 's/^const maxTableCapacity = 1024/const maxTableCapacity = 8192/' \
	'$a func hashWithoutAddress(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr { switch typ.Key.Kind() { case abi.Pointer, abi.Chan, abi.Interface: return 0 }; return typ.Hasher(key, seed) }'
# Without garbage collection every allocation touches a new page. Huge pages save a fifth of the CPU time.
add_edit "$go_source/runtime/mem_linux.go" 's/if debug.disablethp != 0 {/sysHugePageOS(v, n); &/'
add_edit "$PWD/internal/testbed/systemsim/machine.go" 's/isRuntimeSeeded = false/isRuntimeSeeded = true/'

(IFS=, && echo "{\"Replace\": {${replacements[*]}}}") >"$scratch_directory/overlay.json"
go test -c -tags long -vet=off -overlay "$scratch_directory/overlay.json" -o bin/histories ./internal/testbed/systemsim
report=$(GOMAXPROCS=1 GOGC=off bin/histories -test.run ^TestSeededRuntime) || { echo "$report" >&2 && exit 1; }

# One process for each seed, on one core and without garbage collection below the memory limit.
seq -f %.0f "$first_seed" "$last_seed" | GOMAXPROCS=1 GOGC=off GOMEMLIMIT=2GiB \
	xargs -r -P "$(nproc)" -I SEED bin/histories -test.v -test.run '^TestPackHistories$' -test.timeout 5m -seed SEED "$@"
