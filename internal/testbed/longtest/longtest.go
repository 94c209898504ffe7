// Package longtest separates the tests that only "go test -tags long" runs: those that take over half a minute
// or much CPU time. They are compiled, listed and checked without the tag too.
package longtest

import "testing"

// Require skips the test unless the build tag "long" is set.
func Require(t testing.TB) {
	t.Helper()
	if !IsEnabled {
		t.Skip("needs -tags long")
	}
}
