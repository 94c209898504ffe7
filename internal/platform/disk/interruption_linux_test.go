package disk

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The test runs itself again under strace, which fails every second call with EINTR.
func TestInterruptedSystemCallsAreRepeated(t *testing.T) {
	const pathVariable, idVariable, calls = "POLLEN_TEST_PATH", "POLLEN_TEST_FILE_ID", "statfs,statx,renameat2,name_to_handle_at"
	const mountedIDVariable = "POLLEN_TEST_MOUNTED_FILE_ID"
	if path := os.Getenv(pathVariable); path != "" {
		if actual, err := ReadFileID(path); err != nil || actual != os.Getenv(idVariable) {
			t.Errorf("actual ReadFileID %q and error %v, expected %q and nil", actual, err, os.Getenv(idVariable))
		}
		if actual, expected := ReadMountedFileID(path), os.Getenv(mountedIDVariable); actual != expected {
			t.Errorf("actual ReadMountedFileID %q, expected %q", actual, expected)
		}
		hasID, idErr := HasFileID(path, os.Getenv(idVariable))
		_, spaceErr := OS{}.FreeSpace(path)
		if err := errors.Join(idErr, spaceErr, OS{}.RenameExclusive(path, path+".new")); err != nil || !hasID {
			t.Errorf("actual HasFileID %t and error %v, expected true and nil", hasID, err)
		}
		return
	}
	if testing.Short() {
		t.Skip("under emulation, strace would interrupt the emulator")
	}
	if err := exec.Command("strace", os.Args[0], "-test.list=^$").Run(); err != nil {
		t.Skipf("strace cannot run this program: %v", err)
	}
	path := filepath.Join(t.TempDir(), "file")
	writeErr := os.WriteFile(path, nil, 0o600)
	id, err := ReadFileID(path)
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	command := exec.Command("strace", "-f", "-e", "trace="+calls, "-e", "inject="+calls+":error=EINTR:when=1+2", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), pathVariable+"="+path, idVariable+"="+id, mountedIDVariable+"="+ReadMountedFileID(path))
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}
