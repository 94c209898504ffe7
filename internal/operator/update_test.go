package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// sharedStorage stands for a bucket: its writers share no lock, checkpoint or marker.
type sharedStorage struct{ changelog.Directory }

// openWriter returns a directory that has only the operator key of original, and shares its log.
func openWriter(t *testing.T, original *Directory) *Directory {
	t.Helper()
	path := t.TempDir()
	requireNoError(t, os.Mkdir(filepath.Join(path, PrivateDirectoryName), 0o700))
	overwriteFile(t, original, &Directory{Path: path}, PrivateDirectoryName, authorityFileName)
	writer, err := openWithStorage(path, sharedStorage{changelog.Directory{FS: disk.OS{}, Path: original.getPath(logDirectoryName)}})
	requireNoError(t, err)
	return writer
}

func TestConcurrentCommandsAllSucceed(t *testing.T) {
	const commandCount = 30
	for _, sharesLock := range []bool{true, false} {
		original := initDirectory(t)
		members, errs := make([]identity.MemberID, commandCount), make([]error, commandCount)
		var commands sync.WaitGroup
		for index := range commandCount {
			directory, err := Open(original.Path)
			if requireNoError(t, err); !sharesLock {
				directory = openWriter(t, original)
			}
			commands.Go(func() {
				var added []identity.MemberID
				if added, errs[index] = directory.RegisterLabels([]string{fmt.Sprintf("m%d@example.org", index)}); errs[index] == nil {
					members[index] = added[0]
				}
			})
		}
		commands.Wait()
		requireNoError(t, errors.Join(errs...))
		original.RefreshCatalog()
		for index, member := range members {
			expectMembers(t, member)(original.FindMembers(Reference(fmt.Sprintf("m%d@example.org", index))))
		}
		if slices.Sort(members); len(slices.Compact(members)) != commandCount || slices.Max(members) != commandCount {
			t.Errorf("sharesLock %t: actual members %v, expected 1 to %d", sharesLock, members, commandCount)
		}
	}
}

func TestOperatorNeedsOnlyTheKeyAndTheStorage(t *testing.T) {
	original := applyEdit(t, initWithTwoMembers(t), DefaultBudget, "1kB/s")
	publishFiles(t, original, PackOptions{Embargoes: []string{"film"}}, sourceFiles{"film": "A", "notes": "B"})
	writer := openWriter(t, original)
	expectMembers(t, 3)(writer.ReplaceMembers(Reference("a@example.org"), false))
	takeDown(t, writer, "notes", time.Time{})
	requireNoError(t, writer.ReleaseEmbargo(1))
	expectSameConfigFile(t, writer, original)
	if _, err := writer.LoadIdentity(identity.RoleCoordinator); err != nil || writer.Catalog().Budget != 1000 {
		t.Errorf("actual budget %d and error %v, expected 1000 and a coordinator's key", writer.Catalog().Budget, err)
	}
}

func TestPublicationIsRepeatedOnlyIfMoreThanMembersChanged(t *testing.T) {
	for expectedCount, interfere := range map[int]func(*Directory){
		1: func(other *Directory) {
			expectMembers(t, 3)(other.ReplaceMembers(Reference("a@example.org"), false))
		},
		2: func(other *Directory) {
			expectMembers(t, 3)(other.ReplaceMembers(Reference("a@example.org"), false))
			publishText(t, other, "other")
		},
	} {
		directory, buildCount := initWithTwoMembers(t), 0
		review := func(*manifest.Report) error {
			if buildCount++; buildCount == 1 {
				other, err := Open(directory.Path)
				requireNoError(t, err)
				interfere(other)
			}
			return nil
		}
		source, err := directory.Publish(t.Context(), filepath.Dir(writeTemporaryFile(t, "film", "A")), manifest.BuildOptions{Review: review})
		requireNoError(t, err)
		if current := directory.Catalog(); buildCount != expectedCount || current.PackVersion() != uint64(expectedCount) || current.Manifest.Root != source.Header().Root || !current.IsRevoked(1) {
			t.Errorf("actual %d builds and %s, expected %d builds, that version and the revocation", buildCount, current.Describe(), expectedCount)
		}
	}
}

func TestTakedownCoversAVersionThatFollowedItsPlan(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"film": "A", "notes": "B"})
	plan, err := directory.PlanTakedown([]string{"film"})
	requireNoError(t, err)
	publishFiles(t, directory, PackOptions{}, sourceFiles{"film": "C", "notes": "B"})
	requireNoError(t, directory.AddTakedown(plan, time.Time{}))
	if actual := directory.Catalog().Takedowns[0].Digests; len(actual) != 2 {
		t.Errorf("actual digests %v, expected those of both cuts", actual)
	}
}

// readPersonalData returns all that the operator's key decrypts from any snapshot in the directory, and the entries after it.
func readPersonalData(t *testing.T, directory *Directory) (personal []byte) {
	snapshots, err := directory.storage.List(t.Context(), "snapshots")
	requireNoError(t, err)
	for _, name := range snapshots {
		chain, err := changelog.Load(t.Context(), snapshotView{directory.storage, name}, directory.Catalogs.OperatorKey(), nil)
		requireNoError(t, err)
		records, err := chain.ReadRecords(directory.keys, nil)
		requireNoError(t, err)
		for _, record := range records {
			personal = slices.Concat(personal, record.Payload.Public, record.Payload.Private, record.Payload.Personal)
		}
	}
	return personal
}

// snapshotView is a storage in which only one snapshot is listed.
type snapshotView struct {
	changelog.Storage
	name string
}

func (v snapshotView) List(context.Context, string) ([]string, error) { return []string{v.name}, nil }

func TestErasedAddressCannotBeDecrypted(t *testing.T) {
	directory := initWithTwoMembers(t)
	if !bytes.Contains(readPersonalData(t, directory), []byte("a@example.org")) {
		t.Fatal("the log lacks the address before the erasure")
	}
	_, err := directory.ChangeAddress("a@example.org", "")
	requireNoError(t, err)
	if personal := readPersonalData(t, directory); bytes.Contains(personal, []byte("a@example.org")) || bytes.Contains(personal, []byte("Öne")) || !bytes.Contains(personal, []byte("b@example.org")) {
		t.Errorf("actual decrypted log %q, expected only the second member", personal)
	}
	requireNoError(t, filepath.WalkDir(directory.Path, func(path string, _ fs.DirEntry, err error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("b@example.org")) {
			t.Errorf("%s has an address in the clear", path)
		}
		return err
	}))
}

// BenchmarkLookupInALongLog opens a log with the state of a million sales, and the most changes that the operator leaves after a snapshot.
func BenchmarkLookupInALongLog(b *testing.B) {
	const memberCount, changeCount = 1_000_000, 255
	directory := initDirectory(b)
	requireNoError(b, directory.update(func(t *transaction) error {
		for index := range memberCount {
			t.SetLabel(state.Label{Member: t.Catalog.AddMember(), Text: fmt.Sprintf("member%d@example.org", index), Columns: state.Columns(nil).Set("name", fmt.Sprint("Member ", index))})
		}
		return nil
	}))
	for range changeCount {
		_, err := directory.AddMembers(1)
		requireNoError(b, err)
	}
	for b.Loop() {
		opened, err := Open(directory.Path)
		requireNoError(b, err)
		if members, err := opened.FindMembers(Reference("member999999@example.org")); err != nil || members[0] != memberCount {
			b.Fatalf("actual members %v, %v, expected %d", members, err, memberCount)
		}
	}
}
