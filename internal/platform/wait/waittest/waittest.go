// Package waittest lets a test wait for a condition, on the real clock or under synctest.
package waittest

import (
	"testing"
	"time"
)

const (
	defaultTimeout = time.Minute
	pollInterval   = 2 * time.Millisecond
)

// Until is Within with defaultTimeout.
func Until(t testing.TB, description string, condition func() bool) {
	t.Helper()
	Within(t, defaultTimeout, description, condition)
}

// Within polls condition until it is true, and fails the test after timeout.
func Within(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", timeout, description)
		}
	}
}
