package power

import (
	"errors"
	"testing"
	"unsafe"

	"golang.org/x/sys/windows"
)

func TestPreventSleep(t *testing.T) {
	if context, status := unsafe.Sizeof(reasonContext{}), unsafe.Sizeof(systemPowerStatus{}); context != 32 || status != 12 {
		t.Errorf("actual structure sizes %d and %d, expected 32 and 12", context, status)
	}
	release, err := System{}.PreventSleep("a test")
	if errors.Is(err, windows.ERROR_CALL_NOT_IMPLEMENTED) {
		t.Skip("Wine has no power requests")
	}
	if err != nil {
		t.Fatal(err)
	}
	release()
}
