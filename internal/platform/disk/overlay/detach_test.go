package overlay

import (
	"testing"

	"pollen/internal/platform/disk"
)

func TestDetachedOverlayDoesNotCallItsBase(t *testing.T) {
	fileSystem := New(nil, 0)
	fileSystem.Detach()
	if _, err := fileSystem.Lstat(t.TempDir()); !disk.IsMediumError(err) {
		t.Errorf("actual error %v, expected that of an unplugged drive", err)
	}
}
