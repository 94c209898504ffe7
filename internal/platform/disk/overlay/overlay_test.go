package overlay

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

var testPaths = []string{"/a", "/b", "/d/a", "/d/b"}

// drawChange returns a change that does the same to each file system.
func drawChange(t *rapid.T) func(disk.FS) error {
	path, otherPath := rapid.SampledFrom(testPaths).Draw(t, "path"), rapid.SampledFrom(testPaths).Draw(t, "otherPath")
	offset := rapid.Int64Range(0, 3*blockSize).Draw(t, "offset")
	data := bytes.Repeat([]byte{rapid.Byte().Draw(t, "value")}, rapid.IntRange(1, 2*blockSize).Draw(t, "length"))
	flag := os.O_RDWR | rapid.SampledFrom([]int{0, os.O_CREATE, os.O_CREATE | os.O_EXCL, os.O_CREATE | os.O_TRUNC}).Draw(t, "flag")
	changeFile := func(change func(disk.File) error) func(disk.FS) error {
		return func(fileSystem disk.FS) error {
			file, err := fileSystem.OpenFile(path, flag, 0o600)
			if err != nil {
				return err
			}
			return errors.Join(change(file), file.Close())
		}
	}
	changes := []func(disk.FS) error{
		changeFile(func(file disk.File) error { return disk.WriteAndSync(file, data, offset) }),
		changeFile(func(file disk.File) error { return file.Truncate(offset) }),
		func(fileSystem disk.FS) error { return fileSystem.Rename(path, otherPath) },
		func(fileSystem disk.FS) error { return fileSystem.RenameExclusive(path, otherPath) },
		func(fileSystem disk.FS) error { return fileSystem.Remove(path) },
		func(fileSystem disk.FS) error { return fileSystem.Remove("/d") },
		func(fileSystem disk.FS) error { return fileSystem.MakeDirectory("/d", 0o700) },
	}
	return changes[rapid.IntRange(0, len(changes)-1).Draw(t, "change")]
}

func readTree(fileSystem disk.FS, directory string) map[string]any {
	tree := map[string]any{}
	names, _ := fileSystem.ListDirectory(directory)
	for _, name := range names {
		path := filepath.Join(directory, name)
		if data, err := disk.ReadFile(fileSystem, path, 1<<20); err == nil {
			tree[name] = string(data)
		} else {
			tree[name] = readTree(fileSystem, path)
		}
	}
	return tree
}

func TestBehavesLikeACopyAndNeverWritesToItsBase(t *testing.T) {
	if !filepath.IsAbs("/") {
		t.Skip("the paths of disktest have no drive letter")
	}
	rapid.Check(t, func(t *rapid.T) {
		base := disktest.New()
		for range 15 {
			_ = drawChange(t)(base)
		}
		reference, overlay, writeCount := base.Clone(), New(base, 1<<30), base.Counters().WriteCount
		for range 25 {
			change := drawChange(t)
			if actual, expected := change(overlay), change(reference); (actual == nil) != (expected == nil) {
				t.Fatalf("error: actual %v, expected %v", actual, expected)
			}
		}
		if difference := cmp.Diff(readTree(reference, "/"), readTree(overlay, "/")); difference != "" {
			t.Fatalf("files (-expected +actual):\n%s", difference)
		}
		if actual := base.Counters(); actual.WriteCount != writeCount || actual.OpenFileCount != 0 {
			t.Fatalf("base: actual %+v, expected %d writes and no open file", actual, writeCount)
		}
	})
}

func TestRenamedDirectoryKeepsItsFiles(t *testing.T) {
	root := t.TempDir()
	overlay, source, target := New(disk.OS{}, 0), filepath.Join(root, "source"), filepath.Join(root, "target")
	if err := errors.Join(os.Mkdir(source, 0o700), os.WriteFile(filepath.Join(source, "file"), []byte("data"), 0o600), overlay.Rename(source, target)); err != nil {
		t.Fatal(err)
	}
	for name, fileSystem := range map[string]disk.FS{"source": disk.OS{}, "target": overlay} {
		if difference := cmp.Diff(map[string]any{name: map[string]any{"file": "data"}}, readTree(fileSystem, root)); difference != "" {
			t.Errorf("%T (-expected +actual):\n%s", fileSystem, difference)
		}
	}
}

func TestMemoryLimitIsAFullDisk(t *testing.T) {
	overlay := New(disk.OS{}, 2*blockSize)
	if err := disk.ReplaceFile(overlay, filepath.Join(t.TempDir(), "file"), make([]byte, 2*blockSize+1), 0o600); !disk.IsFull(err) {
		t.Errorf("actual %v, expected a full disk", err)
	}
}
