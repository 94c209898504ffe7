package page

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// IsFromAnotherUser reports whether the client's socket is known to belong to a user other than
// this process's or root. Only Linux tells. Root relays the connections of a host to WSL.
func IsFromAnotherUser(request *http.Request) bool {
	client, err := netip.ParseAddrPort(request.RemoteAddr)
	server, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if runtime.GOOS != "linux" || err != nil || !isTCP {
		return false
	}
	userID, isFound := findSocketOwner(client, server.AddrPort())
	return isFound && userID != 0 && userID != os.Geteuid()
}

// findSocketOwner also searches the IPv6 sockets, which can connect to a mapped IPv4 address.
func findSocketOwner(local, remote netip.AddrPort) (userID int, isFound bool) {
	const localColumn, remoteColumn, userColumn = 1, 2, 7
	for tablePath, addressSize := range map[string]int{"/proc/net/tcp": net.IPv4len, "/proc/net/tcp6": net.IPv6len} {
		table, _ := os.ReadFile(tablePath) // It is empty after a failure.
		localText, remoteText := formatSocketAddress(local, addressSize), formatSocketAddress(remote, addressSize)
		for line := range strings.Lines(string(table)) {
			if fields := strings.Fields(line); len(fields) > userColumn && fields[localColumn] == localText && fields[remoteColumn] == remoteText {
				userID, err := strconv.Atoi(fields[userColumn])
				return userID, err == nil
			}
		}
	}
	return 0, false
}

// formatSocketAddress formats the port and the last addressSize bytes of the address as /proc/net/tcp does.
func formatSocketAddress(address netip.AddrPort, addressSize int) string {
	var text []byte
	mapped := address.Addr().As16()
	for word := range slices.Chunk(mapped[net.IPv6len-addressSize:], 4) {
		text = fmt.Appendf(text, "%08X", binary.NativeEndian.Uint32(word))
	}
	return fmt.Sprintf("%s:%04X", text, address.Port())
}
