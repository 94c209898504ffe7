package operator_test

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

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
)

// overwriteFile copies one file and keeps the target's inode, as cp does.
func overwriteFile(t *testing.T, source, target *operator.Directory, elements ...string) {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(source.Path, filepath.Join(elements...)))
	operatortest.RequireNoError(t, err)
	operatortest.RequireNoError(t, os.WriteFile(filepath.Join(target.Path, filepath.Join(elements...)), data, 0o600))
}

// forkDirectory returns a directory at version 2 with 3 members, of which the
// first is revoked, and its backup at version 1 with 2 members.
func forkDirectory(t *testing.T) (original, backup *operator.Directory) {
	t.Helper()
	original = operatortest.InitDirectory(t)
	_, err := roster.AddMembers(original, 2)
	operatortest.RequireNoError(t, err)
	publishText(t, original, "a")
	backup = operatortest.CopyDirectory(t, original)
	publishText(t, original, "b")
	_, err = roster.AddMembers(original, 1)
	operatortest.RequireNoError(t, err)
	_, err = roster.Revoke(original, "1")
	operatortest.RequireNoError(t, err)
	return original, backup
}

func assertRefusesToSign(t *testing.T, directory *operator.Directory, expected error) {
	t.Helper()
	failures := map[string]error{"apply": directory.Apply()}
	_, failures["invite by count"] = roster.AddMembers(directory, 1)
	_, failures["invite by label"] = operatortest.RegisterLabels(directory, []string{"a@example.org"})
	_, failures["revoke"] = roster.Revoke(directory, "2")
	_, failures["publish"] = publish.DefaultPack(t.Context(), directory, filepath.Dir(operatortest.WriteTemporaryFile(t, "film", "c")), manifest.BuildOptions{})
	for command, err := range failures {
		if !errors.Is(err, expected) || !strings.Contains(err.Error(), "pollen recover") {
			t.Errorf("%s: actual %v, expected %v with the remedy", command, err, expected)
		}
	}
}

func TestRestoredDirectoryRefusesToSign(t *testing.T) {
	original, backup := forkDirectory(t)
	assertRefusesToSign(t, backup, operator.ErrCopied)

	backup.Catalogs.Add(original.Catalog())
	assertRefusesToSign(t, backup, operator.ErrOutdated)
	operatortest.AssertErrorContains(t, backup.ConfirmMove(), operator.ErrOutdated.Error())

	overwriteFile(t, backup, original, operator.PrivateDirectoryName, operator.CheckpointFileName)
	overwritten, err := operator.Open(original.Path)
	operatortest.RequireNoError(t, err)
	assertRefusesToSign(t, overwritten, operator.ErrCopied)
}

func TestOriginalFollowsItsCopyUntilBothHaveSigned(t *testing.T) {
	original := operatortest.InitDirectory(t)
	moved := operatortest.CopyDirectory(t, original)
	operatortest.RequireNoError(t, moved.ConfirmMove())
	if members, err := roster.AddMembers(moved, 1); err != nil || members[0] != 1 {
		t.Errorf("actual %v, %v, expected member 1", members, err)
	}
	operatortest.AddServerCopy(t, original, moved)
	operatortest.ExpectMembers(t, 2)(roster.AddMembers(original, 1))
	_, err := roster.AddMembers(moved, 1)
	operatortest.RequireNoError(t, err)
	operatortest.AddServerCopy(t, original, moved)
	assertRefusesToSign(t, original, operator.ErrOutdated)
}

func TestRenamedDirectorySigns(t *testing.T) {
	directory, path := operatortest.InitDirectory(t), filepath.Join(t.TempDir(), "renamed")
	operatortest.RequireNoError(t, os.Chmod(filepath.Join(directory.Path, operator.PrivateDirectoryName, operator.CheckpointFileName), 0o640))
	operatortest.RequireNoError(t, os.Rename(directory.Path, path))
	renamed, err := operator.Open(path)
	operatortest.RequireNoError(t, err)
	operatortest.RequireNoError(t, renamed.Apply())
}

func TestRecoveryWithoutAnyServerReusesNoNumber(t *testing.T) {
	original, backup := forkDirectory(t)
	forks := []*operator.Directory{original}
	for attempt := range 2 {
		restored := operatortest.CopyDirectory(t, backup)
		operatortest.RequireNoError(t, operatortest.RecoverAt(restored, time.Unix(1_800_000_000+int64(attempt), 0)))
		members, err := operatortest.RegisterLabels(restored, []string{"new@example.org"})
		operatortest.RequireNoError(t, err)
		version := publishText(t, restored, "c").Header().Version
		for _, fork := range forks {
			if other := fork.Catalog(); other.HasMember(members[0]) || version <= other.PackVersion() {
				t.Errorf("member %d or version %d is not new to %s", members[0], version, other.Describe())
			}
		}
		for _, reference := range []string{"#3", "#" + strconv.Itoa(int(members[0])), "new@example.org"} {
			_, err = roster.Revoke(restored, reference)
			operatortest.RequireNoError(t, err)
		}
		forks = append(forks, restored)
	}

	last := forks[2]
	for _, fork := range forks[:2] {
		last.Catalogs.Add(fork.Catalog())
	}
	assertRefusesToSign(t, last, operator.ErrOutdated)
	operatortest.RequireNoError(t, operatortest.RecoverAt(last, time.Unix(1_800_000_002, 0)))
	operatortest.RequireNoError(t, last.CheckCurrent())
	if actual := last.Catalog(); actual.MemberCount != 5 || len(actual.Revoked) != 4 {
		t.Errorf("actual %s, expected 5 members and 4 revoked", actual.Describe())
	}
}

func TestMailedInvitationsRestoreLostLabels(t *testing.T) {
	inviteList := func(directory *operator.Directory, text string) (roster.InviteResult, string) {
		list, err := roster.LoadMemberList(operatortest.WriteTemporaryFile(t, "members.csv", text), "")
		operatortest.RequireNoError(t, err)
		var output strings.Builder
		result, err := roster.InviteList(directory, list, false, &output)
		operatortest.RequireNoError(t, err)
		return result, output.String()
	}
	const members = "email\na@example.org\nb@example.org\n"
	original, backup := forkDirectory(t)
	_, mailed := inviteList(original, members)
	_, err := roster.Revoke(original, "b@example.org")
	operatortest.RequireNoError(t, err)
	backup.Catalogs.Add(original.Catalog())
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	for _, text := range []string{mailed, members} {
		if actual, _ := inviteList(backup, text); actual != (roster.InviteResult{ExistingCount: 1, RevokedCount: 1}) {
			t.Errorf("actual %+v, expected 1 existing and 1 revoked member", actual)
		}
	}
}

func TestWatchCatalogIgnoresADamagedEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := operatortest.InitDirectory(t)
		server := operatortest.CopyDirectory(t, original)
		go server.WatchCatalog(t.Context(), slog.New(slog.DiscardHandler))
		operatortest.ExpectMembers(t, 1)(roster.AddMembers(original, 1))
		name := filepath.Join(operator.LogDirectoryName, "entries", "000000", "0001")
		entry, err := os.ReadFile(filepath.Join(original.Path, name))
		operatortest.RequireNoError(t, err)
		for expected, content := range [][]byte{entry[:100], entry} {
			operatortest.RequireNoError(t, os.WriteFile(filepath.Join(server.Path, name), content, 0o644))
			time.Sleep(operator.WatchInterval)
			synctest.Wait()
			if actual := server.Catalog().MemberCount; actual != expected {
				t.Errorf("actual member count %d, expected %d", actual, expected)
			}
		}
	})
}
