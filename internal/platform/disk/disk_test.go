package disk_test

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

func expectError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error = %v, expected %v", actual, expected)
	}
}

func expectContents(t *testing.T, fileSystem disk.FS, path, expected string) {
	t.Helper()
	if actual, err := disk.ReadFile(fileSystem, path, 100); err != nil || string(actual) != expected {
		t.Fatalf("ReadFile(%s) = %q, %v, expected %q", path, actual, err, expected)
	}
}

// runContract runs test on the real and the fake file system, in a directory
// with the files "a" and "b".
func runContract(t *testing.T, test func(t *testing.T, fileSystem disk.FS, a, b string)) {
	for name, fileSystem := range map[string]disk.FS{"real": disk.OS{}, "fake": disktest.New()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "nested", "directory")
			a, b := filepath.Join(directory, "a"), filepath.Join(directory, "b")
			expectError(t, disk.MakeDirectories(fileSystem, directory, 0o700), nil)
			expectError(t, disk.ReplaceFile(fileSystem, a, []byte("first"), 0o600), nil)
			expectError(t, disk.ReplaceFile(fileSystem, b, []byte("second"), 0o600), nil)
			test(t, fileSystem, a, b)
		})
	}
}

func TestContractReadWriteTruncate(t *testing.T) {
	runContract(t, func(t *testing.T, fileSystem disk.FS, a, _ string) {
		file, err := fileSystem.OpenFile(a, os.O_RDWR, 0)
		expectError(t, err, nil)
		_, err = file.WriteBack()
		expectError(t, err, nil)
		expectError(t, disk.WriteAndSync(file, []byte("xy"), 7), nil)
		expectContents(t, fileSystem, a, "first\x00\x00xy")
		expectError(t, file.Truncate(2), nil)
		if length, err := file.ReadAt(make([]byte, 4), 1); length != 1 || !errors.Is(err, io.EOF) {
			t.Errorf("ReadAt past the end = %d, %v, expected 1, EOF", length, err)
		}
		expectError(t, file.Close(), nil)
		expectError(t, file.Close(), fs.ErrClosed)
		_, err = disk.ReadFile(fileSystem, a, 1)
		expectError(t, err, disk.ErrTooLarge)
	})
}

func TestContractRename(t *testing.T) {
	runContract(t, func(t *testing.T, fileSystem disk.FS, a, b string) {
		expectError(t, fileSystem.RenameExclusive(a, b), fs.ErrExist)
		expectContents(t, fileSystem, b, "second")
		expectError(t, fileSystem.Rename(a, b), nil)
		expectError(t, fileSystem.Rename(a, b), fs.ErrNotExist)
		expectError(t, fileSystem.RenameExclusive(b, a), nil)
		expectContents(t, fileSystem, a, "first")
	})
}

func TestContractNames(t *testing.T) {
	runContract(t, func(t *testing.T, fileSystem disk.FS, a, b string) {
		directory := filepath.Dir(a)
		expectError(t, fileSystem.Remove(directory), fs.ErrExist)
		expectError(t, fileSystem.MakeDirectory(a, 0o700), fs.ErrExist)
		_, err := fileSystem.OpenFile(b, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		expectError(t, err, fs.ErrExist)
		expectError(t, fileSystem.Remove(a), nil)
		_, err = fileSystem.Lstat(a)
		expectError(t, err, fs.ErrNotExist)
		expectError(t, fileSystem.SyncDirectory(a), fs.ErrNotExist)
		if names, err := fileSystem.ListDirectory(directory); err != nil || !slices.Equal(names, []string{"b"}) {
			t.Errorf("ListDirectory = %q, %v, expected only b", names, err)
		}
		if byteCount, err := fileSystem.FreeSpace(directory); err != nil || byteCount <= 0 {
			t.Errorf("FreeSpace = %d, %v, expected a positive count", byteCount, err)
		}
	})
}

func TestPowerLossDropsUnsyncedDataAndNames(t *testing.T) {
	fileSystem := disktest.New()
	expectError(t, disk.ReplaceFile(fileSystem, "/a", []byte("old"), 0o600), nil)
	file, err := fileSystem.OpenFile("/a", os.O_RDWR, 0)
	expectError(t, err, nil)
	_, err = file.WriteAt([]byte("new"), 0)
	expectError(t, errors.Join(err, fileSystem.Rename("/a", "/b")), nil)
	fileSystem.Restart()
	expectContents(t, fileSystem, "/b", "new")
	expectError(t, file.Sync(), disktest.ErrCrashed)
	fileSystem.LosePower(nil)
	expectContents(t, fileSystem, "/a", "old")
}

func TestWriteBackIsDurableOnlyAfterASyncInTheSameDirectory(t *testing.T) {
	for syncedPath, expected := range map[string]string{"/b": "new", "/other/b": "old"} {
		fileSystem := disktest.New()
		expectError(t, disk.MakeDirectories(fileSystem, "/other", 0o700), nil)
		expectError(t, disk.ReplaceFile(fileSystem, "/a", []byte("old"), 0o600), nil)
		file, err := fileSystem.OpenFile("/a", os.O_RDWR, 0)
		expectError(t, err, nil)
		_, writeErr := file.WriteAt([]byte("new"), 0)
		_, writeBackErr := file.WriteBack()
		_, err = file.WriteAt([]byte("newest"), 0)
		expectError(t, errors.Join(writeErr, writeBackErr, err, disk.ReplaceFile(fileSystem, syncedPath, nil, 0o600)), nil)
		fileSystem.LosePower(nil)
		expectContents(t, fileSystem, "/a", expected)
	}
}

func TestReplaceFileIsAtomicAtEveryCrashPoint(t *testing.T) {
	for seed := range 200 {
		fileSystem := disktest.New()
		expectError(t, disk.ReplaceFile(fileSystem, "/a", []byte("old"), 0o600), nil)
		fileSystem.CrashAt(seed%8 + 1)
		err := disk.ReplaceFile(fileSystem, "/a", []byte("newer"), 0o600)
		fileSystem.LosePower(rand.New(rand.NewPCG(uint64(seed), 0)))
		if actual, _ := disk.ReadFile(fileSystem, "/a", 100); err == nil || string(actual) != "old" {
			expectContents(t, fileSystem, "/a", "newer")
		}
	}
}

func TestMakeDirectoriesIsDurableAfterAnInterruptedCall(t *testing.T) {
	for writeNumber := range 5 {
		fileSystem := disktest.New()
		fileSystem.CrashAt(writeNumber)
		_ = disk.MakeDirectories(fileSystem, "/output/state", 0o700)
		fileSystem.Restart()
		expectError(t, disk.MakeDirectories(fileSystem, "/output/state", 0o700), nil)
		expectError(t, disk.ReplaceFile(fileSystem, "/output/state/ledger", []byte("record"), 0o600), nil)
		fileSystem.LosePower(nil)
		expectContents(t, fileSystem, "/output/state/ledger", "record")
	}
}

func TestLockDirectoryIsExclusiveUntilClosed(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "output", "state")
	simulated := disktest.New()
	for _, fileSystem := range []disk.FS{disk.OS{}, disk.OS{}, simulated, simulated} {
		lock, err := disk.LockDirectory(fileSystem, directory)
		expectError(t, err, nil)
		_, err = disk.LockDirectory(fileSystem, directory)
		expectError(t, err, disk.ErrLocked)
		expectError(t, lock.Close(), nil)
	}
}
