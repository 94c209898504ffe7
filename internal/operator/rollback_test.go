package operator

import (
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

// exhaustRanges starts the ranges of up to 1,000 invitations that each follow a reboot. It returns the refusal of the next invitation.
func exhaustRanges(t *testing.T, directory *Directory) error {
	t.Helper()
	requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error {
		for range 1000 {
			if roster.StartRange(next, true) != nil {
				break
			}
			next.AddMember()
		}
		return nil
	}))
	_, err := directory.AddMembers(1)
	return err
}

func TestKnownIssueInvitationsAfterRebootsExhaustTheRanges(t *testing.T) {
	assertErrorContains(t, exhaustRanges(t, initDirectory(t)), "no member numbers are left")
}

func TestInvitationsAfterRebootsLeaveRangesForRecoveries(t *testing.T) {
	directory := initDirectory(t)
	_ = exhaustRanges(t, directory)
	for range 30 {
		_, err := directory.Recover(time.Now())
		requireNoError(t, err)
	}
}

// On macOS and Windows the markers are on the system volume, so its image has them.
func TestKnownIssueDiskImageWithItsMarkersReusesAMemberNumber(t *testing.T) {
	original := initDirectory(t)
	image := copyDirectory(t, original)
	expectMembers(t, 1)(original.AddMembers(1))
	makeOriginal(t, image)
	image.markNewest()
	members, err := image.AddMembers(1)
	if requireNoError(t, err); members[0] != 1 {
		t.Errorf("actual member %d, expected the known reuse of 1; remove this issue from the README", members[0])
	}
}
