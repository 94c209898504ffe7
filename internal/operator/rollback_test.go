package operator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
)

// remoteStorage is a storage that a Directory treats as a bucket.
type remoteStorage struct{ changelog.Directory }

func openWithRemoteStorage(t *testing.T, path, storagePath string) *Directory {
	t.Helper()
	directory, err := openWithStorage(path, remoteStorage{changelog.Directory{FS: disk.OS{}, Path: storagePath}})
	requireNoError(t, err)
	return directory
}

// rollBackBucket invites member 1 from the directory at path. It returns a copy of that directory, and of the storage, from before.
func rollBackBucket(t *testing.T) (path, otherPath, storagePath string) {
	t.Helper()
	original := initDirectory(t)
	other := copyDirectory(t, original)
	expectMembers(t, 1)(openWithRemoteStorage(t, original.Path, original.getPath(logDirectoryName)).AddMembers(1))
	return original.Path, other.Path, other.getPath(logDirectoryName)
}

func TestRolledBackBucketRefusesToSign(t *testing.T) {
	path, _, storagePath := rollBackBucket(t)
	directory := openWithRemoteStorage(t, path, storagePath)
	_, err := directory.AddMembers(1)
	assertErrorContains(t, err, "pollen recover")
	_, err = directory.Recover(time.Now())
	requireNoError(t, err)
	members, err := directory.AddMembers(1)
	if requireNoError(t, err); members[0] <= MaxMemberCount {
		t.Errorf("actual member %d, expected one that no lost entry can have issued", members[0])
	}
}

func TestLimitRolledBackBucketWithoutAWitnessReusesAMemberNumber(t *testing.T) {
	_, otherPath, storagePath := rollBackBucket(t)
	expectMembers(t, 1)(openWithRemoteStorage(t, otherPath, storagePath).AddMembers(1))
}

func TestInvitationsAfterRebootsNeverRunOutOfNumbers(t *testing.T) {
	const rebootCount = 10_000
	directory := initDirectory(t)
	requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) (err error) {
		for ; next.MemberCount < rebootCount && err == nil; next.AddMember() {
			_, err = roster.StartRange(next, false)
		}
		return err
	}))
	members, err := directory.AddMembers(1)
	requireNoError(t, err)
	previous := directory.Catalog().Published()
	expectMembers(t, members...)(directory.Revoke(fmt.Sprint("#", members[0])))
	requireNoError(t, directory.recoverAt(time.Now()))
	reopened, err := Open(directory.Path)
	requireNoError(t, err)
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
		original := initDirectory(t)
		image := copyDirectory(t, original)
		expectMembers(t, 1)(original.AddMembers(1))
		makeOriginal(t, image)
		image.machine.Clock = fixedClock{imageTime, time.Hour}
		image.markNewest()
		image.machine.BootID, image.machine.Clock = test.bootID, test.clock
		members, err := image.AddMembers(1)
		if requireNoError(t, err); (members[0] == 1) != test.isContinued {
			t.Errorf("%s: actual member %d, expected that it is 1: %t", name, members[0], test.isContinued)
		}
	}
}

func TestInvitationSendsMembersNoCatalogUntilTheirCountDoubles(t *testing.T) {
	directory := initDirectory(t)
	for _, step := range []struct{ addedCount, publishedCount int }{{1, 1}, {1, 1}, {998, 1}, {1, 1001}, {1000, 1001}, {1, 2002}, {1, 2002}} {
		previous := directory.Catalog()
		_, err := directory.AddMembers(step.addedCount)
		requireNoError(t, err)
		reopened, err := Open(directory.Path)
		requireNoError(t, err)
		current := reopened.Catalog()
		if current.Published().MemberCount != step.publishedCount || current.MemberCount != previous.MemberCount+step.addedCount || current.Sequence <= previous.Sequence {
			t.Fatalf("%+v: actual %s after %s, and %s for members", step, current.Describe(), previous.Describe(), current.Published().Describe())
		}
	}
	if requireNoError(t, directory.Apply()); directory.Catalog().Published().MemberCount != 2003 {
		t.Errorf("actual %s after Apply, expected 2003 members", directory.Catalog().Published().Describe())
	}
}
