package changelog_test

import (
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/changelog/storagetest"
)

func TestDirectoryKeepsContract(t *testing.T) {
	storagetest.RunContract(t, func(t *testing.T) func() changelog.Storage {
		path := t.TempDir()
		return func() changelog.Storage { return changelog.Directory{FS: disk.OS{}, Path: path} }
	})
}
