package transport

import (
	"math"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyADistantPathWithASmallWindowIsLimitedByLoss(t *testing.T) {
	for name, test := range map[string]struct {
		info     unix.TCPInfo
		expected bool
	}{
		"lossy":        {unix.TCPInfo{Total_retrans: 5, Min_rtt: 40_000, Snd_ssthresh: 10}, true},
		"local":        {unix.TCPInfo{Total_retrans: 5, Min_rtt: 200, Snd_ssthresh: 10}, false},
		"large window": {unix.TCPInfo{Total_retrans: 5, Min_rtt: 40_000, Snd_ssthresh: 300}, false},
		"lossless":     {unix.TCPInfo{Min_rtt: 150_000, Snd_ssthresh: math.MaxInt32}, false},
	} {
		if actual := isLimitedByLoss(&test.info); actual != test.expected {
			t.Errorf("%s: actual %t, expected %t", name, actual, test.expected)
		}
	}
}
