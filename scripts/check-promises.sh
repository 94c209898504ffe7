#!/usr/bin/env bash
# Builds this tree and each earlier release, and runs every independent check on real processes (docs/testing/promises.md).
#
# Usage, as root: scripts/check-promises.sh WORK_DIRECTORY SEED
set -euo pipefail
work_directory=$(realpath "${1:?usage: $0 WORK_DIRECTORY SEED}")
readonly work_directory seed=${2:?SEED is missing}
declare -rA release_commits=([0.1.0]=b943de2 [0.2.0]=e5322c3 [0.3.0]=9608cf5 [0.4.0]=bf0ac614)
cd "$(dirname "$0")/.."
mkdir "$work_directory"

go build -o "$work_directory/bin/pollen" ./cmd/pollen
for release in "${!release_commits[@]}"; do
	mkdir "$work_directory/source"
	git archive "${release_commits[$release]}" | tar -x -C "$work_directory/source"
	go build -C "$work_directory/source" -o "$work_directory/bin/pollen-$release" ./cmd/pollen
	rm -r "$work_directory/source"
done

# run_check NAME SCRIPT ARGUMENT... leaves the script's output in NAME.json.
run_check() {
	local verdict=PASS
	python3 -B "scripts/$2" "${@:3}" >"$work_directory/$1.json" || verdict=FAIL
	echo "$verdict $1" | tee -a "$work_directory/verdicts"
}

# run_program_check NAME SCRIPT [OLDER_POLLEN] is for the scripts that take a built program.
run_program_check() {
	run_check "$1" "$2" "$work_directory/bin/pollen" "$work_directory/$1" "$seed" "${@:3}"
}

run_check together exercise_together.py "$work_directory/together" "$seed" &
for release in "${!release_commits[@]}"; do
	run_program_check "upgrade-from-$release" exercise_upgrade.py "$work_directory/bin/pollen-$release"
done
run_program_check damage exercise.py "$work_directory/bin/pollen-0.4.0"
run_program_check embargo exercise_embargo.py
wait
! grep -q FAIL "$work_directory/verdicts"
