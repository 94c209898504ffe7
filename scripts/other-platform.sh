#!/usr/bin/env bash
# Runs the storage and transport tests, and one member against a native server, on another platform.
# Usage: scripts/other-platform.sh windows    Needs: wine64, binutils-mingw-w64-x86-64
#        scripts/other-platform.sh arm64      Needs: qemu-user
#        scripts/other-platform.sh arm        Needs: qemu-user
set -euo pipefail
cd "$(dirname "$0")/.."

readonly packages=(./internal/platform/{disk,power,sendqueue} ./internal/peer/{autostart,blocklist,blocktag,store/...,urlscheme} ./internal/protocol/{changelog,ledger} ./internal/transport/...)
work_directory=$(mktemp -d)
server_id=

clean_up() {
	[[ -z $server_id ]] || { kill "$server_id" && wait "$server_id"; } || true
	[[ ! -d $work_directory/wine ]] || wineserver --kill || true # only that of WINEPREFIX
	rm -rf "$work_directory"
}
trap clean_up EXIT

# Wine 8 lacks one DLL and two calls that Go needs.
prepare_wine() {
	local source
	source=$(go env GOROOT)/src
	export WINEPREFIX=$work_directory/wine WINEDEBUG=-all LC_ALL=C.UTF-8
	PATH=/usr/lib/wine:$PATH
	mkdir "$WINEPREFIX"
	# Wine's services must not start later, when they would inherit a test's output.
	{ wineserver --persistent && wine64 wineboot --init; } &>/dev/null
	printf 'EXPORTS\nProcessPrng = advapi32.SystemFunction036\n' >"$work_directory/random.def"
	x86_64-w64-mingw32-ld --shared --entry 0 -o "$WINEPREFIX/drive_c/windows/system32/bcryptprimitives.dll" "$work_directory/random.def"
	sed 's/SIO_UDP_NETRESET/SIO_UDP_CONNRESET/; s/windows\.SIO_UDP_CONNRESET/syscall.SIO_UDP_CONNRESET/' "$source/net/fd_windows.go" >"$work_directory/socket.go"
	sed 's/case STATUS_INVALID_INFO_CLASS,/& NTStatus(0xC0000002),/' "$source/internal/syscall/windows/at_windows.go" >"$work_directory/delete.go"
	printf '{"Replace": {"%s": "%s", "%s": "%s"}}' "$source/net/fd_windows.go" "$work_directory/socket.go" \
		"$source/internal/syscall/windows/at_windows.go" "$work_directory/delete.go" >"$work_directory/overlay.json"
}

run_member() {
	local port=$((20000 + RANDOM % 10000))
	go build -o "$work_directory/pollen" ./cmd/pollen
	env "${target[@]}" go build -o "$work_directory/member.exe" ./cmd/pollen
	cd "$work_directory"
	mkdir -p pack/Łódź
	head -c 5000000 /dev/urandom >"pack/Łódź/Opening Night.mkv"
	echo subtitles >pack/Amélie.srt
	./pollen init operator --address "127.0.0.1:$port" --budget 20MB/s >/dev/null
	./pollen invite operator --count 1 >invitation
	./pollen publish operator pack >/dev/null
	./pollen serve operator --dashboard off 2>server.log &
	server_id=$!
	XDG_CONFIG_HOME=$PWD timeout 300 "$emulator" ./member.exe join invitation --output output --listen 127.0.0.1:0 --no-port-mapping --exit-on-complete
	"$emulator" ./member.exe verify output
	diff --recursive --exclude .pollen pack output
}

case ${1:-} in
windows)
	prepare_wine
	emulator=wine64 target=(GOOS=windows GOARCH=amd64 "GOFLAGS=-overlay=$work_directory/overlay.json")
	;;
arm64) emulator=qemu-aarch64 target=(GOOS=linux GOARCH=arm64) ;;
arm) emulator=qemu-arm target=(GOOS=linux GOARCH=arm GOARM=6) ;;
*)
	echo "usage: scripts/other-platform.sh windows|arm64|arm" >&2
	exit 2
	;;
esac
if [[ $1 == arm && $(go env GOARCH) == amd64 ]]; then
	# These have the same integers and alignment, and run several times as fast.
	GOARCH=386 go test -short -timeout 30m "${packages[@]}"
else
	env "${target[@]}" go test -short -timeout 30m -exec "$emulator" "${packages[@]}"
fi
if [[ $emulator == wine64 ]]; then # A program under qemu cannot start another.
	env "${target[@]}" go test -exec "$emulator" ./internal/peer/install
	env "${target[@]}" go test -exec "$emulator" -run PageURL ./internal/peer/ui
	POLLEN_TEST_WINE_OVERLAY=$work_directory/overlay.json go test -tags long -count 1 -run '^TestMembersUpdateToARealBuild$' ./cmd/pollen
fi
run_member
