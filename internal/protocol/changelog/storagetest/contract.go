// Package storagetest is the contract of every changelog.Storage.
package storagetest

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"testing"

	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

const writerCount = 8

// RunContract tests a kind of storage. newLocation returns a function that opens a new client of one empty location.
func RunContract(t *testing.T, newLocation func(testing.TB) func() changelog.Storage) {
	t.Helper()
	t.Run("Objects", func(t *testing.T) { testObjects(t, newLocation(t)()) })
	t.Run("ListAfter", func(t *testing.T) { testListAfter(t, newLocation(t)()) })
	t.Run("OneCreatorWins", func(t *testing.T) { testOneCreatorWins(t, newLocation(t)) })
	t.Run("ConcurrentAppends", func(t *testing.T) { testConcurrentAppends(t, newLocation(t)) })
}

func checkError(t *testing.T, operation string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("%s: error is %v, expected %v", operation, actual, expected)
	}
}

func checkNames(t *testing.T, storage changelog.Storage, expected ...string) {
	t.Helper()
	if actual, err := storage.List(t.Context(), "a"); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("List returned %q, %v, expected %q", actual, err, expected)
	}
}

func testObjects(t *testing.T, storage changelog.Storage) {
	ctx, data := t.Context(), make([]byte, 9<<20)
	_, _ = rand.Read(data) // It never fails.
	checkNames(t, storage)
	_, err := storage.Read(ctx, "a/2", 1)
	checkError(t, "read an absent object", err, fs.ErrNotExist)
	checkError(t, "delete an absent object", storage.Delete(ctx, "a/2"), nil)
	for _, name := range []string{"a/1", "ab/1"} {
		checkError(t, "create", storage.Create(ctx, name, []byte(name)), nil)
	}
	checkError(t, "create a large object", storage.Create(ctx, "a/2", data), nil)
	checkError(t, "create it again", storage.Create(ctx, "a/2", []byte("other")), fs.ErrExist)
	if actual, err := storage.Read(ctx, "a/2", int64(len(data))); err != nil || !bytes.Equal(actual, data) {
		t.Errorf("Read returned %d bytes, %v, expected the %d that were created first", len(actual), err, len(data))
	}
	if _, err := storage.Read(ctx, "a/2", int64(len(data))-1); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("read over the size limit: error is %v, expected a refusal", err)
	}
	checkNames(t, storage, "a/1", "a/2")
	checkError(t, "delete", storage.Delete(ctx, "a/2"), nil)
	checkNames(t, storage, "a/1")
	_, err = storage.Read(ctx, "a/2", 1)
	checkError(t, "read a deleted object", err, fs.ErrNotExist)
}

func testListAfter(t *testing.T, storage changelog.Storage) {
	names := []string{"a/00/01", "a/00/03", "a/01/00", "a/03/02"}
	for _, name := range append([]string{"ab/00/00", "b/00/00"}, names...) {
		checkError(t, "create", storage.Create(t.Context(), name, []byte(name)), nil)
	}
	for previousName, skippedCount := range map[string]int{"a/00/00": 0, "a/00/01": 1, "a/00/02": 1, "a/00/03": 2, "a/02/05": 3, "a/03/02": 4} {
		if actual, err := storage.ListAfter(t.Context(), "a", previousName); err != nil || !slices.Equal(actual, names[skippedCount:]) {
			t.Errorf("ListAfter %s returned %q, %v, expected %q", previousName, actual, err, names[skippedCount:])
		}
	}
}

func testOneCreatorWins(t *testing.T, open func() changelog.Storage) {
	var writers sync.WaitGroup
	results := make([]error, writerCount)
	for index := range results {
		storage := open()
		writers.Go(func() { results[index] = storage.Create(t.Context(), "a/1", []byte{byte(index)}) })
	}
	writers.Wait()
	stored, err := open().Read(t.Context(), "a/1", 1)
	if err != nil {
		t.Fatal(err, results)
	}
	for index, err := range results {
		if isWinner := index == int(stored[0]); !errors.Is(err, changelog.ErrUnknownOutcome) && isWinner != (err == nil) {
			t.Errorf("writer %d returned %v, but the object is that of writer %d", index, err, stored[0])
		}
	}
}

// testConcurrentAppends has each entry repeat the names of all before it, so that a lost or repeated one shows in the last.
func testConcurrentAppends(t *testing.T, open func() changelog.Storage) {
	const appendCount = 3
	authority, err := identity.NewAuthority(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	readNames := func(storage changelog.Storage) (*changelog.Chain, []byte, error) {
		chain, err := changelog.Load(t.Context(), storage, authority.PublicKey(), nil)
		if chain == nil {
			return nil, nil, err
		}
		records, err := chain.ReadRecords(changelog.NewOperatorKeys(authority), nil)
		if err != nil {
			return nil, nil, err
		}
		return chain, records[len(records)-1].Payload.Personal, nil
	}
	var writers sync.WaitGroup
	for writerIndex := range writerCount {
		storage := open()
		writers.Go(func() {
			for index := 0; index < appendCount; {
				chain, names, err := readNames(storage)
				if err == nil {
					draft := chain.NewDraft()
					draft.Payload.Personal, draft.IsSnapshot = fmt.Appendf(names, "%d.%d ", writerIndex, index), draft.Position.Index%3 == 0
					_, err = changelog.Append(t.Context(), storage, changelog.NewOperatorKeys(authority), draft)
				}
				if err == nil {
					index++
				} else if !errors.Is(err, changelog.ErrConflict) {
					t.Errorf("writer %d: %v", writerIndex, err)
					return
				}
			}
		})
	}
	writers.Wait()
	_, names, err := readNames(open())
	fields := bytes.Fields(names)
	slices.SortFunc(fields, bytes.Compare)
	if len(fields) != writerCount*appendCount || len(slices.CompactFunc(fields, bytes.Equal)) != len(fields) {
		t.Errorf("the log has %q, %v, expected each of %d appends once", names, err, writerCount*appendCount)
	}
}
