package operator

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/manifest"

	"pollen/internal/operator/roster"
)

func copyDirectory(t *testing.T, original *Directory) *Directory {
	t.Helper()
	path := t.TempDir()
	requireNoError(t, os.CopyFS(path, os.DirFS(original.Path)))
	copied, err := Open(path)
	requireNoError(t, err)
	return copied
}

// overwriteFile copies one file and keeps the target's inode, as cp does.
func overwriteFile(t *testing.T, source, target *Directory, elements ...string) {
	t.Helper()
	data, err := os.ReadFile(source.getPath(elements...))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(target.getPath(elements...), data, 0o600))
}

// forkDirectory returns a directory at version 2 with 3 members, of which the
// first is revoked, and its backup at version 1 with 2 members.
func forkDirectory(t *testing.T) (original, backup *Directory) {
	t.Helper()
	original = initDirectory(t)
	_, err := original.AddMembers(2)
	requireNoError(t, err)
	publishText(t, original, "a")
	backup = copyDirectory(t, original)
	publishText(t, original, "b")
	_, err = original.AddMembers(1)
	requireNoError(t, err)
	_, err = original.Revoke("1")
	requireNoError(t, err)
	return original, backup
}

func assertRefusesToSign(t *testing.T, directory *Directory, expected error) {
	t.Helper()
	failures := map[string]error{"apply": directory.Apply()}
	_, failures["invite by count"] = directory.AddMembers(1)
	_, failures["invite by label"] = directory.RegisterLabels([]string{"a@example.org"})
	_, failures["revoke"] = directory.Revoke("2")
	_, failures["publish"] = directory.Publish(t.Context(), filepath.Dir(writeTemporaryFile(t, "film", "c")), manifest.BuildOptions{})
	for command, err := range failures {
		if !errors.Is(err, expected) || !strings.Contains(err.Error(), "pollen recover") {
			t.Errorf("%s: actual %v, expected %v with the remedy", command, err, expected)
		}
	}
}

func TestRestoredDirectoryRefusesToSign(t *testing.T) {
	original, backup := forkDirectory(t)
	assertRefusesToSign(t, backup, ErrCopied)

	backup.Catalogs.Add(original.Catalog())
	assertRefusesToSign(t, backup, ErrOutdated)
	assertErrorContains(t, backup.ConfirmMove(), ErrOutdated.Error())

	overwriteFile(t, backup, original, PrivateDirectoryName, checkpointFileName)
	overwritten, err := Open(original.Path)
	requireNoError(t, err)
	assertRefusesToSign(t, overwritten, ErrCopied)
}

func TestOriginalFollowsItsCopyUntilBothHaveSigned(t *testing.T) {
	original := initDirectory(t)
	moved := copyDirectory(t, original)
	requireNoError(t, moved.ConfirmMove())
	if members, err := moved.AddMembers(1); err != nil || members[0] != 1 {
		t.Errorf("actual %v, %v, expected member 1", members, err)
	}
	addServerCopy(t, original, moved)
	expectMembers(t, 2)(original.AddMembers(1))
	_, err := moved.AddMembers(1)
	requireNoError(t, err)
	addServerCopy(t, original, moved)
	assertRefusesToSign(t, original, ErrOutdated)
}

func TestRenamedDirectorySigns(t *testing.T) {
	directory, path := initDirectory(t), filepath.Join(t.TempDir(), "renamed")
	requireNoError(t, os.Chmod(directory.getPath(PrivateDirectoryName, checkpointFileName), 0o640))
	requireNoError(t, os.Rename(directory.Path, path))
	renamed, err := Open(path)
	requireNoError(t, err)
	requireNoError(t, renamed.Apply())
}

func TestRecoveryWithoutAnyServerReusesNoNumber(t *testing.T) {
	original, backup := forkDirectory(t)
	forks := []*Directory{original}
	for attempt := range 2 {
		restored := copyDirectory(t, backup)
		requireNoError(t, restored.recoverAt(time.Unix(1_800_000_000+int64(attempt), 0)))
		members, err := restored.RegisterLabels([]string{"new@example.org"})
		requireNoError(t, err)
		version := publishText(t, restored, "c").Header().Version
		for _, fork := range forks {
			if other := fork.Catalog(); other.HasMember(members[0]) || version <= other.PackVersion() {
				t.Errorf("member %d or version %d is not new to %s", members[0], version, other.Describe())
			}
		}
		for _, reference := range []string{"#3", "#" + strconv.Itoa(int(members[0])), "new@example.org"} {
			_, err = restored.Revoke(reference)
			requireNoError(t, err)
		}
		forks = append(forks, restored)
	}

	last := forks[2]
	for _, fork := range forks[:2] {
		last.Catalogs.Add(fork.Catalog())
	}
	assertRefusesToSign(t, last, ErrOutdated)
	requireNoError(t, last.recoverAt(time.Unix(1_800_000_002, 0)))
	requireNoError(t, last.CheckCurrent())
	if actual := last.Catalog(); actual.MemberCount != 5 || len(actual.Revoked) != 4 {
		t.Errorf("actual %s, expected 5 members and 4 revoked", actual.Describe())
	}
}

func TestMailedInvitationsRestoreLostLabels(t *testing.T) {
	inviteList := func(directory *Directory, text string) (InviteResult, string) {
		list, err := roster.LoadMemberList(writeTemporaryFile(t, "members.csv", text), "")
		requireNoError(t, err)
		var output strings.Builder
		result, err := directory.InviteList(list, false, &output)
		requireNoError(t, err)
		return result, output.String()
	}
	const members = "email\na@example.org\nb@example.org\n"
	original, backup := forkDirectory(t)
	_, mailed := inviteList(original, members)
	_, err := original.Revoke("b@example.org")
	requireNoError(t, err)
	backup.Catalogs.Add(original.Catalog())
	requireNoError(t, backup.recoverAt(time.Now()))
	for _, text := range []string{mailed, members} {
		if actual, _ := inviteList(backup, text); actual != (InviteResult{ExistingCount: 1, RevokedCount: 1}) {
			t.Errorf("actual %+v, expected 1 existing and 1 revoked member", actual)
		}
	}
}

func TestWatchCatalogIgnoresADamagedEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := initDirectory(t)
		server := copyDirectory(t, original)
		go server.WatchCatalog(t.Context(), slog.New(slog.DiscardHandler))
		expectMembers(t, 1)(original.AddMembers(1))
		name := filepath.Join(logDirectoryName, "entries", "000000", "0001")
		entry, err := os.ReadFile(original.getPath(name))
		requireNoError(t, err)
		for expected, content := range [][]byte{entry[:100], entry} {
			requireNoError(t, os.WriteFile(server.getPath(name), content, 0o644))
			time.Sleep(watchInterval)
			synctest.Wait()
			if actual := server.Catalog().MemberCount; actual != expected {
				t.Errorf("actual member count %d, expected %d", actual, expected)
			}
		}
	})
}
