package operator_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/recovery"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
)

// remoteStorage is a storage that a Directory treats as a bucket.
type remoteStorage struct{ changelog.Directory }

func openWithRemoteStorage(t *testing.T, path, storagePath string) *operator.Directory {
	t.Helper()
	directory, err := operator.OpenWithStorage(path, remoteStorage{changelog.Directory{FS: disk.OS{}, Path: storagePath}})
	operatortest.RequireNoError(t, err)
	return directory
}

// rollBackBucket invites member 1 from the directory at path. It returns a copy of that directory, and of the storage, from before.
func rollBackBucket(t *testing.T) (path, otherPath, storagePath string) {
	t.Helper()
	original := operatortest.InitDirectory(t)
	other := operatortest.CopyDirectory(t, original)
	operatortest.ExpectMembers(t, 1)(roster.AddMembers(openWithRemoteStorage(t, original.Path, filepath.Join(original.Path, operator.LogDirectoryName)), 1))
	return original.Path, other.Path, filepath.Join(other.Path, operator.LogDirectoryName)
}

func TestRolledBackBucketRefusesToSign(t *testing.T) {
	path, _, storagePath := rollBackBucket(t)
	directory := openWithRemoteStorage(t, path, storagePath)
	_, err := roster.AddMembers(directory, 1)
	operatortest.AssertErrorContains(t, err, "pollen recover")
	_, err = recovery.Run(directory, time.Now())
	operatortest.RequireNoError(t, err)
	members, err := roster.AddMembers(directory, 1)
	if operatortest.RequireNoError(t, err); members[0] <= state.MaxMemberCount {
		t.Errorf("actual member %d, expected one that no lost entry can have issued", members[0])
	}
}

func TestRolledBackBucketWithoutAWitnessReusesNoMemberNumber(t *testing.T) {
	_, otherPath, storagePath := rollBackBucket(t)
	members, err := roster.AddMembers(openWithRemoteStorage(t, otherPath, storagePath), 1)
	if operatortest.RequireNoError(t, err); members[0] == 1 {
		t.Error("actual member 1, which the lost entry has issued")
	}
}

func TestInvitationsAfterRebootsNeverRunOutOfNumbers(t *testing.T) {
	const rebootCount = 10_000
	t.Parallel()
	directory := operatortest.InitDirectory(t)
	operatortest.RequireNoError(t, directory.UpdateCatalog(func(next *catalog.Catalog) (err error) {
		for ; next.MemberCount < rebootCount && err == nil; next.AddMember() {
			_, err = roster.StartRange(next, false)
		}
		return err
	}))
	members, err := roster.AddMembers(directory, 1)
	operatortest.RequireNoError(t, err)
	previous := directory.Catalog().Published()
	operatortest.ExpectMembers(t, members...)(roster.Revoke(directory, fmt.Sprint("#", members[0])))
	operatortest.RequireNoError(t, operatortest.RecoverAt(directory, time.Now()))
	reopened, err := operator.Open(directory.Path)
	operatortest.RequireNoError(t, err)
	current := reopened.Catalog()
	if issued := catalog.UniteMembers(slices.Collect(current.Members()), nil); len(issued) != rebootCount+1 || !issued.Contains(members[0]) {
		t.Errorf("actual %d different members, expected %d with %d", len(issued), rebootCount+1, members[0])
	}
	if published := current.Published(); len(published.Signed()) > 2000 || published.MemberCount != rebootCount+1 || !published.Supersedes(previous) {
		t.Errorf("actual %s of %d bytes, expected a small one that supersedes %s", published.Describe(), len(published.Signed()), previous.Describe())
	}
}

type fixedClock struct {
	wallTime time.Time
	uptime   time.Duration
}

func (c fixedClock) WallTime() time.Time      { return c.wallTime }
func (c fixedClock) LocalTime() time.Duration { return c.uptime }

// An image has the markers if it includes the machine's memory or, on macOS and Windows, its system volume.
func TestImageWithItsMarkersReusesNoMemberNumber(t *testing.T) {
	imageTime := time.Now()
	for name, test := range map[string]struct {
		bootID      string
		clock       fixedClock
		isContinued bool
	}{
		"no restore":                   {"", fixedClock{imageTime.Add(time.Hour), 2 * time.Hour}, true},
		"reboot without a boot ID":     {"", fixedClock{imageTime.Add(time.Hour), time.Minute}, false},
		"reboot with a stopped clock":  {"second", fixedClock{imageTime, time.Hour}, false},
		"memory with a corrected time": {"", fixedClock{imageTime.Add(time.Minute), time.Hour}, false},
	} {
		original := operatortest.InitDirectory(t)
		image := operatortest.CopyDirectory(t, original)
		operatortest.ExpectMembers(t, 1)(roster.AddMembers(original, 1))
		makeOriginal(t, image)
		image.Machine().Clock = fixedClock{imageTime, time.Hour}
		image.MarkNewest()
		image.Machine().BootID, image.Machine().Clock = test.bootID, test.clock
		members, err := roster.AddMembers(image, 1)
		if operatortest.RequireNoError(t, err); (members[0] == 1) != test.isContinued {
			t.Errorf("%s: actual member %d, expected that it is 1: %t", name, members[0], test.isContinued)
		}
	}
}

func TestInvitationSendsMembersNoCatalogUntilTheirCountDoubles(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	for _, step := range []struct{ addedCount, publishedCount int }{{1, 1}, {1, 1}, {998, 1}, {1, 1001}, {1000, 1001}, {1, 2002}, {1, 2002}} {
		previous := directory.Catalog()
		_, err := roster.AddMembers(directory, step.addedCount)
		operatortest.RequireNoError(t, err)
		reopened, err := operator.Open(directory.Path)
		operatortest.RequireNoError(t, err)
		current := reopened.Catalog()
		if current.Published().MemberCount != step.publishedCount || current.MemberCount != previous.MemberCount+step.addedCount || current.Sequence <= previous.Sequence {
			t.Fatalf("%+v: actual %s after %s, and %s for members", step, current.Describe(), previous.Describe(), current.Published().Describe())
		}
	}
	if operatortest.RequireNoError(t, directory.Apply()); directory.Catalog().Published().MemberCount != 2003 {
		t.Errorf("actual %s after Apply, expected 2003 members", directory.Catalog().Published().Describe())
	}
}
