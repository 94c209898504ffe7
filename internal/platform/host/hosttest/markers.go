package hosttest

import (
	"fmt"
	"os"
	"testing"

	"pollen/internal/platform/host"
)

// PrivateMarkers wraps the argument of TestMain. The tests and their child processes then keep their markers in a
// directory that Run removes. Otherwise each state directory of a test leaves one until the machine restarts.
type PrivateMarkers struct{ M *testing.M }

// Run runs the tests, and returns their exit code.
func (p PrivateMarkers) Run() int {
	if os.Getenv(host.MarkerDirectoryVariable) != "" { // A test has started this process.
		return p.M.Run()
	}
	_, parent := host.Host{}.VolatileDirectory()
	directory, err := os.MkdirTemp(parent, "pollen-test-")
	if err == nil {
		defer os.RemoveAll(directory)
		err = os.Chmod(directory, 0o777|os.ModeSticky) // Some tests run programs as other users.
	}
	if err == nil {
		err = os.Setenv(host.MarkerDirectoryVariable, directory)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "the tests leave their markers on this machine:", err)
	}
	return p.M.Run()
}
