//go:build unix

package main

import (
	"strings"
	"syscall"
	"testing"
)

func TestOnlyAnInterruptOfTheBroadcasterEndsTheStream(t *testing.T) {
	t.Parallel()
	const endLog = "ended=true"
	s := startTestSwarm(t, 1e5, 1)
	for _, stopSignal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT} {
		broadcaster := s.startBroadcaster(stopSignal.String(), s.Operator.Path, "--test-pattern", "1h", "--pre-roll", "1s")
		s.waitForLog(broadcaster, "published a segment")
		if strings.Contains(s.Server.ReadLog(), endLog) {
			t.Fatal("the stream ended before SIGINT")
		}
		requireNoError(t, broadcaster.SendSignal(stopSignal))
		s.waitUntil("the broadcaster exits", broadcaster.HasExited)
	}
	s.waitForLog(s.Server, endLog)
}
