package changelog_test

import (
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/changelog/storagetest"
)

func newLocation(t testing.TB) func() changelog.Storage {
	path := t.TempDir()
	return func() changelog.Storage { return changelog.Directory{FS: disk.OS{}, Path: path} }
}

func TestDirectoryKeepsContract(t *testing.T) { storagetest.RunContract(t, newLocation) }

func BenchmarkDirectory(b *testing.B) { storagetest.RunBenchmarks(b, newLocation) }
