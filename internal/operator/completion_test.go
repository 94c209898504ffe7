package operator_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/platform/disk"
)

func openWithFailingStorage(t *testing.T, path string, writeCount int64, storesLastWrite bool) *operator.Directory {
	t.Helper()
	directory, err := operator.OpenWithStorage(path, newFailingStorage(filepath.Join(path, operator.LogDirectoryName), writeCount, storesLastWrite))
	operatortest.RequireNoError(t, err)
	return directory
}

func TestNextCommandCompletesAnErasure(t *testing.T) {
	const writesBeforeDeletion = 2
	path := operatortest.InitWithTwoMembers(t).Path
	_, err := operatortest.ChangeAddress(openWithFailingStorage(t, path, writesBeforeDeletion, false), "a@example.org", "")
	operatortest.AssertErrorContains(t, err, "stay readable")
	_, err = operatortest.ChangeAddress(openWithFailingStorage(t, path, 0, false), "#1", "")
	if !errors.Is(err, errStorageFault) {
		t.Errorf("a repetition that cannot delete either returned %v, expected that failure", err)
	}
	directory := openWithFailingStorage(t, path, unlimitedWriteCount, false)
	if operatortest.RequireNoError(t, directory.Apply()); bytes.Contains(readPersonalData(t, directory), []byte("a@example.org")) {
		t.Error("the erased address can still be decrypted")
	}
}

func TestRevertedEditOfAnInterruptedCommandIsSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, isStored := range []bool{true, false} {
			directory := applyEdit(t, operatortest.InitDirectory(t), operator.DefaultBudget, "8MB/s")
			editConfig(t, directory, "8MB/s", "800MB/s")
			operatortest.AssertErrorContains(t, openWithFailingStorage(t, directory.Path, 0, isStored).Apply(), "may be in force")
			reverted := editConfig(t, directory, "800MB/s", "8MB/s")
			if err := reverted.CheckApplied(); (err != nil) != isStored {
				t.Errorf("isStored %t: CheckApplied returned %v", isStored, err)
			}
			if operatortest.RequireNoError(t, reverted.Apply()); reverted.Catalog().Budget != 8e6 {
				t.Errorf("isStored %t: actual budget %d, expected 8000000", isStored, reverted.Catalog().Budget)
			}
			expectSameConfigFile(t, reverted, directory)
		}
	})
}

func TestCommandWaitsForASuspendedOneOnlyUntilItsTimeout(t *testing.T) {
	for _, lockPath := range []string{filepath.Join(operator.PrivateDirectoryName, "lock"), filepath.Join(operator.LogDirectoryName, "lock")} {
		synctest.Test(t, func(t *testing.T) {
			directory := operatortest.InitDirectory(t)
			lock, err := disk.OS{}.LockFile(filepath.Join(directory.Path, lockPath), false)
			operatortest.RequireNoError(t, err)
			defer lock.Close()
			if err := operatortest.TryInvite(t, directory, "email\na@example.org\n"); !errors.Is(err, disk.ErrLocked) {
				t.Errorf("%s: actual error %v, expected %v", lockPath, err, disk.ErrLocked)
			}
		})
	}
}

func TestWaitForOtherCommandsLastsWhileTheyProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, interrupted := operatortest.InitDirectory(t), make(chan struct{})
		lockPath := filepath.Join(directory.Path, operator.PrivateDirectoryName, "lock")
		lock, err := disk.OS{}.LockFile(lockPath, false)
		operatortest.RequireNoError(t, err)
		defer lock.Close()
		go func() {
			defer close(interrupted)
			for range 6 { // Each further holder sets the time.
				time.Sleep(disk.LockTimeout / 2)
				_ = os.Chtimes(lockPath, time.Time{}, time.Now()) // The command's error shows a failure.
			}
		}()
		if directory.Interrupted = interrupted; !errors.Is(directory.Apply(), context.Canceled) {
			t.Error("the command has not waited for its interruption")
		}
	})
}
