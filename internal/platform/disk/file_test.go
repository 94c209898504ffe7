package disk

import (
	"os"
	"path/filepath"
	"testing"
)

// replacingFS replaces a file after each Lstat of it.
type replacingFS struct {
	OS
	contents string
}

func (f replacingFS) Lstat(path string) (Info, error) {
	info, _ := f.OS.Lstat(path)
	return info, WriteFile(path, []byte(f.contents), 0o600)
}

func TestReadFileReturnsAConcurrentReplacementWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte("first"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"longer than the first", "short"} {
		if actual, err := ReadFile(replacingFS{contents: expected}, path, 100); err != nil || string(actual) != expected {
			t.Errorf("ReadFile = %q, %v, expected %q", actual, err, expected)
		}
	}
}
