package coordinator

import (
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
)

// sharedDirectoryFS fails its test if the root is listed, which any number of other programs' files can fill.
type sharedDirectoryFS struct {
	*disktest.FS
	t *testing.T
}

func (f sharedDirectoryFS) ListDirectory(path string) ([]string, error) {
	if path == "/" {
		f.t.Error("the shared volatile directory was listed, expected only the coordinator's own")
	}
	return f.FS.ListDirectory(path)
}

func TestRegistrationLogListsNoSharedDirectory(t *testing.T) {
	machine := host.Host{FileSystem: disktest.New(), VolatileFileSystem: sharedDirectoryFS{disktest.New(), t}}
	if _, err := OpenRegistrationLog(machine, "/", "first", true); err != nil {
		t.Fatal(err)
	}
}
