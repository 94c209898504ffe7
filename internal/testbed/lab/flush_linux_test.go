package lab

import (
	"errors"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestEachFlushIsDelayed(t *testing.T) {
	const delay = 200 * time.Millisecond
	command := exec.Command("sh", "-ec", `echo text >"$0/file"; sync "$0/file"; sync --data "$0/file"`, t.TempDir())
	command.SysProcAttr = new(syscall.SysProcAttr)
	start := time.Now()
	if err := startWithFlushDelay(command, delay); errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EBUSY) {
		t.Skip(err) // an old kernel, or a container that has a listener of its own
	} else if err != nil {
		t.Fatal(err)
	}
	err := command.Wait()
	if elapsed := time.Since(start); err != nil || elapsed < 2*delay {
		t.Errorf("fsync and fdatasync took %v, %v, expected at least %v", elapsed, err, 2*delay)
	}
}
