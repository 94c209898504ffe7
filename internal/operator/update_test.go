package operator_test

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

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/operator/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// sharedStorage stands for a bucket: its writers share no lock or checkpoint.
type sharedStorage struct{ changelog.Directory }

// openWriter returns a directory that has only the operator key of original, and shares its log.
func openWriter(t *testing.T, original *operator.Directory) *operator.Directory {
	t.Helper()
	path := t.TempDir()
	operatortest.RequireNoError(t, os.Mkdir(filepath.Join(path, operator.PrivateDirectoryName), 0o700))
	overwriteFile(t, original, &operator.Directory{Path: path}, operator.PrivateDirectoryName, operator.AuthorityFileName)
	writer, err := operator.OpenWithStorage(path, sharedStorage{changelog.Directory{FS: disk.OS{}, Path: filepath.Join(original.Path, operator.LogDirectoryName)}})
	operatortest.RequireNoError(t, err)
	return writer
}

func TestConcurrentCommandsAllSucceed(t *testing.T) {
	const commandCount = 30
	t.Parallel()
	for _, sharesLock := range []bool{true, false} {
		original := operatortest.InitDirectory(t)
		members, errs := make([]identity.MemberID, commandCount), make([]error, commandCount)
		var commands sync.WaitGroup
		for index := range commandCount {
			directory, err := operator.Open(original.Path)
			if operatortest.RequireNoError(t, err); !sharesLock {
				directory = openWriter(t, original)
			}
			commands.Go(func() {
				var added []identity.MemberID
				if added, errs[index] = operatortest.RegisterLabels(directory, []string{fmt.Sprintf("m%d@example.org", index)}); errs[index] == nil {
					members[index] = added[0]
				}
			})
		}
		commands.Wait()
		operatortest.RequireNoError(t, errors.Join(errs...))
		original.RefreshCatalog()
		for index, member := range members {
			operatortest.ExpectMembers(t, member)(roster.FindMembers(original, roster.Reference(fmt.Sprintf("m%d@example.org", index))))
		}
		issued := catalog.UniteMembers(slices.Collect(original.Catalog().Members()), nil)
		if slices.Sort(members); len(issued) != commandCount || !slices.Equal(members, issued) || sharesLock && slices.Max(members) != commandCount {
			t.Errorf("sharesLock %t: actual members %v, expected the %d of the catalog, %v, and with one lock no gap", sharesLock, members, commandCount, issued)
		}
	}
}

func TestOperatorNeedsOnlyTheKeyAndTheStorage(t *testing.T) {
	original := applyEdit(t, operatortest.InitWithTwoMembers(t), operator.DefaultBudget, "1kB/s")
	operatortest.PublishFiles(t, original, publish.PackOptions{Embargoes: []string{"film"}}, operatortest.SourceFiles{"film": "A", "notes": "B"})
	writer := openWriter(t, original)
	operatortest.ExpectMembers(t, 3)(operatortest.ReplaceMembers(writer, roster.Reference("a@example.org"), false))
	operatortest.TakeDown(t, writer, "notes", time.Time{})
	operatortest.RequireNoError(t, keyrelease.EndEmbargo(writer, 1))
	expectSameConfigFile(t, writer, original)
	if _, err := writer.LoadIdentity(identity.RoleCoordinator); err != nil || writer.Catalog().Budget != 1000 {
		t.Errorf("actual budget %d and error %v, expected 1000 and a coordinator's key", writer.Catalog().Budget, err)
	}
}

func TestPublicationIsRepeatedOnlyIfMoreThanMembersChanged(t *testing.T) {
	for expectedCount, interfere := range map[int]func(*operator.Directory){
		1: func(other *operator.Directory) {
			operatortest.ExpectMembers(t, 3)(operatortest.ReplaceMembers(other, roster.Reference("a@example.org"), false))
		},
		2: func(other *operator.Directory) {
			operatortest.ExpectMembers(t, 3)(operatortest.ReplaceMembers(other, roster.Reference("a@example.org"), false))
			publishText(t, other, "other")
		},
	} {
		directory, buildCount := operatortest.InitWithTwoMembers(t), 0
		review := func(*manifest.Report) error {
			if buildCount++; buildCount == 1 {
				other, err := operator.Open(directory.Path)
				operatortest.RequireNoError(t, err)
				interfere(other)
			}
			return nil
		}
		source, err := publish.DefaultPack(t.Context(), directory, filepath.Dir(operatortest.WriteTemporaryFile(t, "film", "A")), manifest.BuildOptions{Review: review})
		operatortest.RequireNoError(t, err)
		if current := directory.Catalog(); buildCount != expectedCount || current.PackVersion() != uint64(expectedCount) || current.Manifest.Root != source.Header().Root || !current.IsRevoked(1) {
			t.Errorf("actual %d builds and %s, expected %d builds, that version and the revocation", buildCount, current.Describe(), expectedCount)
		}
	}
}

func TestTakedownCoversAVersionThatFollowedItsPlan(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"film": "A", "notes": "B"})
	plan, err := takedown.NewPlan(directory, []string{"film"})
	operatortest.RequireNoError(t, err)
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"film": "C", "notes": "B"})
	operatortest.RequireNoError(t, takedown.Add(directory, plan, time.Time{}))
	if actual := directory.Catalog().Takedowns[0].Digests; len(actual) != 2 {
		t.Errorf("actual digests %v, expected those of both cuts", actual)
	}
}

// readPersonalData returns all that the operator's key decrypts from any snapshot in the directory, and the entries after it.
func readPersonalData(t *testing.T, directory *operator.Directory) (personal []byte) {
	snapshots, err := directory.Storage().List(t.Context(), "snapshots")
	operatortest.RequireNoError(t, err)
	for _, name := range snapshots {
		chain, err := changelog.Load(t.Context(), snapshotView{directory.Storage(), name}, directory.Catalogs.OperatorKey(), nil)
		operatortest.RequireNoError(t, err)
		records, err := chain.ReadRecords(directory.LogKeys(), nil)
		operatortest.RequireNoError(t, err)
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
	directory := operatortest.InitWithTwoMembers(t)
	if !bytes.Contains(readPersonalData(t, directory), []byte("a@example.org")) {
		t.Fatal("the log lacks the address before the erasure")
	}
	_, err := operatortest.ChangeAddress(directory, "a@example.org", "")
	operatortest.RequireNoError(t, err)
	if personal := readPersonalData(t, directory); bytes.Contains(personal, []byte("a@example.org")) || bytes.Contains(personal, []byte("Öne")) || !bytes.Contains(personal, []byte("b@example.org")) {
		t.Errorf("actual decrypted log %q, expected only the second member", personal)
	}
	operatortest.RequireNoError(t, filepath.WalkDir(directory.Path, func(path string, _ fs.DirEntry, err error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("b@example.org")) {
			t.Errorf("%s has an address in the clear", path)
		}
		return err
	}))
}

// BenchmarkLookupInALongLog opens a log with the state of a million sales, and the most changes that the operator leaves after a snapshot.
func BenchmarkLookupInALongLog(b *testing.B) {
	const memberCount, changeCount = 1_000_000, 255
	directory := operatortest.InitDirectory(b)
	operatortest.RequireNoError(b, directory.Update(func(t *operator.Transaction) error {
		for index := range memberCount {
			t.SetLabel(state.Label{Member: t.Catalog.AddMember(), Text: fmt.Sprintf("member%d@example.org", index), Columns: state.Columns(nil).Set("name", fmt.Sprint("Member ", index))})
		}
		return nil
	}))
	for range changeCount {
		_, err := roster.AddMembers(directory, 1)
		operatortest.RequireNoError(b, err)
	}
	for b.Loop() {
		opened, err := operator.Open(directory.Path)
		operatortest.RequireNoError(b, err)
		if members, err := roster.FindMembers(opened, roster.Reference("member999999@example.org")); err != nil || members[0] != memberCount {
			b.Fatalf("actual members %v, %v, expected %d", members, err, memberCount)
		}
	}
}
