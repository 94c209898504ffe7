package transport

import "net"

// countLowerDescriptors returns 0, because Windows has no limit on handles that Limits could reach.
func countLowerDescriptors(net.Conn) int { return 0 }
