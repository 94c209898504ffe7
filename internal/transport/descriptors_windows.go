package transport

import (
	"math"
	"net"
)

// Windows has no limit on handles that Limits could reach.

func getDescriptorLimit() int { return math.MaxInt32 }

func countLowerDescriptors(net.Conn) int { return 0 }
