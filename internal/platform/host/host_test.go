package host

import (
	"runtime"
	"testing"
)

func TestBootIDIsAStableUUIDExceptOnWindows(t *testing.T) {
	expectedLength := 36
	if runtime.GOOS == "windows" {
		expectedLength = 0
	}
	var machine Host
	if first, second := machine.ReadBootID(), machine.ReadBootID(); len(first) != expectedLength || first != second {
		t.Errorf("boot IDs %q and %q, expected equal ones of length %d", first, second, expectedLength)
	}
}
