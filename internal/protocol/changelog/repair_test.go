package changelog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// writeLog stores a snapshot at snapshotIndex among entryCount entries, and returns the chain after each.
func writeLog(t *testing.T, storage Storage, keys *Keys, snapshotIndex, entryCount int) (chains []*Chain) {
	var chain *Chain
	for index := range entryCount {
		chain = appendText(t, storage, keys, chain, fmt.Sprint(index), func(draft *Draft) { draft.IsSnapshot = draft.IsSnapshot || index == snapshotIndex })
		chains = append(chains, chain)
	}
	return chains
}

func TestMissingOrDamagedObjectIsAnErrorUntilItsRepair(t *testing.T) {
	const snapshotIndex, entryCount = 2, 2*maxReadCount + 6
	t.Parallel()
	storage, keys := newDirectory(t), newKeys(t)
	whole := writeLog(t, storage, keys, snapshotIndex, entryCount)[entryCount-1]
	losses := [][]string{{formatSnapshotName(whole.entries[0])}, {formatEntryName(0), formatEntryName(snapshotIndex)}}
	var run []string
	for index := uint32(entryCount - 2); index >= snapshotIndex; index-- {
		run = append(run, formatEntryName(index))
		losses = append(losses, []string{formatEntryName(index)})
	}
	for _, names := range append(losses, run) {
		for kind, damage := range map[string]func(string) error{"delete": os.Remove, "truncate": func(path string) error { return os.WriteFile(path, nil, 0o600) }} {
			if kind == "truncate" && len(names) > 1 {
				continue
			}
			for _, name := range names {
				if err := damage(storage.getPath(name)); err != nil {
					t.Fatal(err)
				}
			}
			if chain, err := Load(t.Context(), storage, keys.operatorKey, nil); !errors.Is(err, ErrInvalid) {
				t.Errorf("%s %q: Load returned entry %v and %v, expected ErrInvalid", kind, names, chain.Head().Position, err)
			}
			if err := Repair(t.Context(), storage, whole); err != nil || !loadChain(t, storage, keys, nil).Includes(whole) {
				t.Fatalf("%s %q: Repair returned %v, expected the whole log", kind, names, err)
			}
		}
	}
}

func TestReloadNoticesLostAndReplacedEntries(t *testing.T) {
	t.Parallel()
	storage, keys := newDirectory(t), newKeys(t)
	chains := writeLog(t, storage, keys, 0, 6)
	expectReload := func(known, expected *Chain, expectedErr error, deletedIndexes ...uint32) {
		t.Helper()
		for _, index := range deletedIndexes {
			if err := storage.Delete(t.Context(), formatEntryName(index)); err != nil {
				t.Fatal(err)
			}
		}
		if actual, err := Reload(t.Context(), storage, keys.operatorKey, known); !errors.Is(err, expectedErr) || actual.Head().ID != expected.Head().ID {
			t.Errorf("Reload returned entry %v and %v, expected %v and %v", actual.Head().Position, err, expected.Head().Position, expectedErr)
		}
	}
	if err := os.WriteFile(filepath.Join(storage.Path, entryDirectory, "desktop.ini"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	expectReload(chains[2], chains[5], nil)
	expectReload(chains[2], nil, ErrInvalid, 3)
	expectReload(chains[5], chains[2], nil, 4, 5)
	other := appendText(t, storage, keys, chains[2], "other")
	expectReload(chains[3], other, nil)
	if err := Repair(t.Context(), storage, chains[5]); !errors.Is(err, ErrConflict) {
		t.Errorf("Repair with another branch returned %v, expected ErrConflict", err)
	}
	expectReload(nil, other, nil)
}
