package store

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
)

func (m *member) saveIdentity(authority *identity.Authority, number identity.MemberID) {
	m.settings.Member = number
	requireSuccess(m.t, disk.MakeDirectories(m.settings.FS(), m.settings.StateDirectory, 0o700))
	requireSuccess(m.t, identitytest.NewMember(m.t, authority, number).Save(m.settings.FS(), filepath.Join(m.settings.StateDirectory, identity.FileName)))
}

func TestFailedReadOfTheIdentityDisownsNoDownload(t *testing.T) {
	for _, fault := range []error{syscall.ESTALE, syscall.ENOTCONN, fs.ErrPermission} {
		isFailing := false
		m := newMember(t, refusingDisk{disktest.New(), func(operation, path, _ string) error {
			if isFailing && operation == "open" && filepath.Base(path) == identity.FileName {
				return fault
			}
			return nil
		}}, publishDefaultPack(t))
		m.saveIdentity(identitytest.NewAuthority(t), 1)
		m.completeVersion(m.source)
		isFailing = true
		if list, err := ownership.ReadWrittenList(m.version.Location); !errors.Is(err, fault) {
			t.Errorf("actual %d entries and error %v, expected %v", len(list), err, fault)
		}
	}
}

func TestMoveLeavesTheFilesOfAnotherOperator(t *testing.T) {
	for _, otherNumber := range []identity.MemberID{1, 2} {
		m := newMember(t, disk.OS{}, publishDefaultPack(t))
		m.saveIdentity(identitytest.NewAuthority(t), 1)
		m.completeVersion(m.source)
		m.closeStore()
		other := m.newOtherMember()
		other.saveIdentity(identitytest.NewAuthority(t), otherNumber)
		other.completeVersion(other.source)
		other.closeStore()
		requireSuccess(t, other.moveOutput(t.TempDir()))
		m.expectOutput(m.source.files)
	}
}

func TestTakedownKeepsAFileOfALostPackThatAnotherMemberHasListed(t *testing.T) {
	m, authority := newMember(t, disk.OS{}, publishDefaultPack(t)), identitytest.NewAuthority(t)
	m.settings.PackName = "jury"
	m.saveIdentity(authority, 1)
	m.reopenStore()
	m.fetchSelection()
	m.closeStore()
	requireSuccess(t, os.RemoveAll(m.settings.StateDirectory))
	m.saveIdentity(authority, 2)
	if actual, expected := m.takeDownFilm(""), []string{path.Join("jury", filmPath)}; !slices.Equal(actual, expected) {
		t.Errorf("copies: actual %q, expected %q", actual, expected)
	}
}

func TestListOfAReplacedInvitationStaysTheMembers(t *testing.T) {
	original, authority := publishDefaultPack(t), identitytest.NewAuthority(t)
	m := newMember(t, disktest.New(), original)
	m.saveIdentity(authority, 1)
	m.reopenStore()
	m.loseState()
	m.saveIdentity(authority, 1)
	m.completeVersion(original.publishChange(t, filmPath, nil))
	identityPath := filepath.Join(m.settings.StateDirectory, identity.FileName)
	requireSuccess(t, m.version.Rename(identityPath, identityPath+"-1"))
	m.saveIdentity(authority, 2)
	m.takeDown(original.getDigest(filmPath))
	m.completeVersion(m.source)
	m.expectTakedown(true, true)
}

func TestMoveLeavesAnEditAtThePathOfAKeptFile(t *testing.T) {
	m := newImportingMember(t, disktest.New(), publishDefaultPack(t))
	edit := changeFourBytes(m.source.files[filmPath])
	m.expectWithdrawal(filmPath, true)
	m.closeStore()
	m.saveFile(filmPath, edit)
	requireSuccess(t, m.moveOutput(m.settings.OutputDirectory+"-moved"))
	m.expectOutput(m.source.files)
}

func TestDownloadOfAnotherMemberIsDeletedOnlyIfThatIsAPredecessor(t *testing.T) {
	t.Parallel()
	original, authority := publishDefaultPack(t), identitytest.NewAuthority(t)
	withdrawal := original.publishChange(t, filmPath, nil)
	for index, first := range []*testPack{original, withdrawal, original, withdrawal} {
		isPredecessor := index < 2
		m := newMember(t, disktest.New(), original)
		m.saveIdentity(authority, 1)
		m.reopenStore()
		m.loseState()
		m.saveIdentity(authority, 2)
		requireSuccess(t, m.version.Remove(filepath.Join(m.version.StateDirectory, layout.OutputFileName)))
		if isPredecessor {
			requireSuccess(t, ownership.AddPredecessors(m.settings.FS(), m.settings.StateDirectory, []identity.MemberID{1}))
		}
		m.completeVersion(first)
		m.completeVersion(withdrawal)
		m.expectOutput(map[bool]*testPack{false: original, true: withdrawal}[isPredecessor].files)
		m.expectKeptFilmAfterTakedown(!isPredecessor)
	}
}
