//go:build unix

package page

import (
	"net"
	"net/http"
	"syscall"
	"testing"
)

func TestConnectionsLeaveMostOfALowDescriptorLimit(t *testing.T) {
	var original syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original); err != nil {
		t.Fatal(err)
	}
	setLimit := func(limit syscall.Rlimit) {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
			t.Fatal(err)
		}
	}
	setLimit(syscall.Rlimit{Cur: 128, Max: original.Max})
	defer setLimit(original)
	limit := newConnectionLimit()
	for range 128 {
		conn, _ := net.Pipe()
		limit.recordState(conn, http.StateNew)
	}
	if actual := len(limit.conns); actual > 16 {
		t.Errorf("actual %d open connections, expected at most 16", actual)
	}
}
