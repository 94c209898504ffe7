package disk

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAllocationUnitIsThatOfASmallFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "marker")
	if actual := (OS{}).AllocationUnit(path); actual != 1 {
		t.Errorf("actual unit %d without the file, expected 1", actual)
	}
	if err := os.WriteFile(path, make([]byte, 100), 0o600); err != nil {
		t.Fatal(err)
	}
	allocatedBytes, _ := OS{}.AllocatedSize(path)
	if actual := (OS{}).AllocationUnit(path); actual < min(allocatedBytes, 512) || actual > 1<<20 {
		t.Errorf("actual unit %d for a file that occupies %d bytes", actual, allocatedBytes)
	}
}
