package transport

import "golang.org/x/sys/windows"

const (
	// userMTUOption is IP_USER_MTU and IPV6_USER_MTU. Windows lets no program set TCP_MAXSEG.
	userMTUOption = 76
	// unspecifiedMTU is IP_UNSPECIFIED_USER_MTU.
	unspecifiedMTU = -1
	smallMTU       = 1280
)

// setSystemSegments bounds a socket's packets. An error, such as that of the other address
// family or of an earlier version, leaves the system's own detection of black holes.
func setSystemSegments(descriptor uintptr, isSmall bool) {
	mtu := unspecifiedMTU
	if isSmall {
		mtu = smallMTU
	}
	_ = windows.SetsockoptInt(windows.Handle(descriptor), windows.IPPROTO_IP, userMTUOption, mtu)
	_ = windows.SetsockoptInt(windows.Handle(descriptor), windows.IPPROTO_IPV6, userMTUOption, mtu)
}
