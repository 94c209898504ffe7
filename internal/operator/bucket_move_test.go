package operator_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/changelog/bucket/buckettest"
)

func openDirectory(t *testing.T, path string) *operator.Directory {
	t.Helper()
	directory, err := operator.Open(path)
	operatortest.RequireNoError(t, err)
	return directory
}

// The move takes no turn, because its directory has not read the shop's key. A busy shop likewise writes without one.
func TestMoveToABucketKeepsEveryConfirmedSale(t *testing.T) {
	mock, directory := buckettest.StartMock(t, map[string]string{}), operatortest.InitDirectory(t)
	shop, location := openTestShop(t, openDirectory(t, directory.Path)), bucket.Config{URL: mock.URL + "/log"}
	var wasLocked atomic.Bool
	var transferCount atomic.Int64
	mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, key string, serve func(http.ResponseWriter)) {
		switch {
		case request.Method != http.MethodPut || !strings.HasSuffix(key, "entries/000000/0000"):
		case transferCount.Add(1) > 1:
			wasLocked.Store(disk.IsDirectoryLocked(disk.OS{}, filepath.Join(directory.Path, operator.LogDirectoryName)))
		default:
			if _, err := shop.trySale("a@example.org"); err != nil {
				t.Error(err)
			}
		}
		serve(writer)
	})
	operatortest.RequireNoError(t, directory.MoveLogToBucket(t.Context(), location))
	if _, err := shop.trySale("b@example.org"); !errors.Is(err, changelog.ErrMoved) || !wasLocked.Load() {
		t.Errorf("a later sale returned %v, expected %v; the last transfer held the log's lock: %t", err, changelog.ErrMoved, wasLocked.Load())
	}
	_, err := roster.FindMembers(openDirectory(t, directory.Path), roster.Reference("a@example.org"))
	operatortest.RequireNoError(t, err)
}

func TestRecoveryJoinsTheLocalLogOfAnInterruptedMove(t *testing.T) {
	mock, directory := buckettest.StartMock(t, map[string]string{}), operatortest.InitDirectory(t)
	left, location := operatortest.RecoverCopy(t, directory, 0), bucket.Config{URL: mock.URL + "/log"}
	operatortest.RequireNoError(t, operatortest.TryInvite(t, left, "email\na@example.org\n"))
	operatortest.RequireNoError(t, directory.MoveLogToBucket(t.Context(), location))
	operatortest.RequireNoError(t, os.Rename(filepath.Join(left.Path, operator.LogDirectoryName), filepath.Join(directory.Path, operator.LogDirectoryName)))
	operatortest.AssertErrorContains(t, openDirectory(t, directory.Path).MoveLogToBucket(t.Context(), location), "pollen recover")
	recovered, err := operator.OpenForRecovery(directory.Path)
	operatortest.RequireNoError(t, err)
	operatortest.RecoverWithLog(t, recovered, recovered)
	operatortest.RequireNoError(t, recovered.MoveLogToBucket(t.Context(), location))
	_, err = roster.FindMembers(openDirectory(t, directory.Path), roster.Reference("a@example.org"))
	operatortest.RequireNoError(t, err)
}

func TestMovedImageStartsAnEpochAndARange(t *testing.T) {
	mock, original := buckettest.StartMock(t, map[string]string{}), operatortest.InitDirectory(t)
	image := operatortest.CopyDirectory(t, original)
	operatortest.ExpectMembers(t, 1)(roster.AddMembers(original, 1))
	makeOriginal(t, image)
	image.Machine().VolatileFileSystem = disktest.New()
	operatortest.RequireNoError(t, image.MoveLogToBucket(t.Context(), bucket.Config{URL: mock.URL + "/log"}))
	moved := openDirectory(t, image.Path)
	members, err := roster.AddMembers(moved, 1)
	if operatortest.RequireNoError(t, err); members[0] == 1 || moved.OwnChain().Head().Position.Epoch == original.OwnChain().Head().Position.Epoch {
		t.Errorf("actual member %d in entry %v, expected another number and epoch than the lost entry's", members[0], moved.OwnChain().Head().Position)
	}
}

func TestCommandRefusesWhileAServerHasAnEntryThatItCannotSend(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	directory.UncopiedHeads = []changelog.Stamp{directory.OwnChain().Head().Stamp()}
	operatortest.RequireNoError(t, directory.Apply())
	directory.UncopiedHeads = []changelog.Stamp{directory.OwnChain().NewDraft().Stamp()}
	if err := directory.Apply(); !errors.Is(err, operator.ErrOutdated) {
		t.Errorf("actual error %v, expected %v", err, operator.ErrOutdated)
	}
}
