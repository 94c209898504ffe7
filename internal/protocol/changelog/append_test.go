package changelog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"pollen/internal/platform/disk/disktest"
)

// faultyStorage passes each Create of an entry to createEntry.
type faultyStorage struct {
	Storage
	createEntry func(create func() error) error
}

func (s faultyStorage) Create(ctx context.Context, name string, data []byte) error {
	create := func() error { return s.Storage.Create(ctx, name, data) }
	if strings.HasPrefix(name, snapshotDirectory) {
		return create()
	}
	return s.createEntry(create)
}

func TestLostAnswerIsResolvedByReading(t *testing.T) {
	errRefused := errors.New("connection refused")
	tests := map[string]struct {
		// runAttempt may call create, and compete to let another writer append.
		runAttempt    func(attempt int, create func() error, compete func()) error
		expectedError error
		expectedTexts []string
	}{
		"answer lost": {func(attempt int, create func() error, _ func()) error {
			if err := create(); attempt > 1 {
				return err
			}
			return ErrUnknownOutcome
		}, nil, []string{"0", "own"}},
		"request lost": {func(attempt int, create func() error, _ func()) error {
			if attempt == 1 {
				return ErrUnknownOutcome
			}
			return create()
		}, nil, []string{"0", "own"}},
		"another writer wins": {func(_ int, _ func() error, compete func()) error {
			compete()
			return ErrUnknownOutcome
		}, ErrConflict, []string{"0", "other"}},
		"refused after a lost request": {func(attempt int, _ func() error, _ func()) error {
			if attempt == 1 {
				return ErrUnknownOutcome
			}
			return errRefused
		}, ErrUnknownOutcome, []string{"0"}},
		"refused": {func(int, func() error, func()) error { return errRefused }, errRefused, []string{"0"}},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				storage, keys, attempt := Directory{FS: disktest.New(), Path: "/log"}, newKeys(t), 0
				first := appendText(t, storage, keys, nil, "0")
				draft := first.NewDraft()
				draft.Payload = newPayload("own")
				_, err := Append(t.Context(), faultyStorage{storage, func(create func() error) error {
					attempt++
					return test.runAttempt(attempt, create, func() { appendText(t, storage, keys, first, "other") })
				}}, keys, draft)
				if !errors.Is(err, test.expectedError) || errors.Is(err, ErrUnknownOutcome) != errors.Is(test.expectedError, ErrUnknownOutcome) {
					t.Errorf("error is %v, expected %v", err, test.expectedError)
				}
				checkTexts(t, loadChain(t, storage, keys, nil), keys, nil, test.expectedTexts...)
			})
		})
	}
}

func TestAppendSurvivesPowerLossAtEveryWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := newKeys(t)
		for writeNumber, isComplete := 1, false; !isComplete; writeNumber++ {
			for seed := range uint64(8) {
				fileSystem := disktest.New()
				storage := Directory{FS: fileSystem, Path: "/log"}
				fileSystem.CrashAt(writeNumber)
				var confirmed *Chain
				var err error
				for index := 0; index < 4 && err == nil; index++ {
					draft := confirmed.NewDraft()
					draft.IsSnapshot = index%2 == 0
					var next *Chain
					if next, err = Append(t.Context(), storage, keys, draft); err == nil {
						confirmed = next
					}
				}
				isComplete = err == nil && fileSystem.Counters().WriteCount < writeNumber
				fileSystem.LosePower(rand.New(rand.NewPCG(seed, 0)))
				fileSystem.CrashAt(0)
				loaded := loadChain(t, storage, keys, nil)
				if !loaded.Includes(confirmed) || !errors.Is(err, ErrUnknownOutcome) && !confirmed.Includes(loaded) {
					t.Fatalf("write %d, seed %d: loaded %v after %v was confirmed and the error %v", writeNumber, seed, loaded.Head(), confirmed.Head(), err)
				}
				appendText(t, storage, keys, loaded, "after the restart")
			}
		}
	})
}

func TestDamagedStorageIsAnErrorAndNotAShorterLog(t *testing.T) {
	keys := newKeys(t)
	for name, damage := range map[string]func(Directory, *Chain) error{
		"truncated entry": func(storage Directory, _ *Chain) error { return os.Truncate(storage.getPath(formatEntryName(3)), 100) },
		"missing entry":   func(storage Directory, _ *Chain) error { return os.Remove(storage.getPath(formatEntryName(3))) },
		"missing snapshot": func(storage Directory, chain *Chain) error {
			return os.Remove(storage.getPath(formatSnapshotName(chain.entries[0])))
		},
		"missing snapshot entry": func(storage Directory, _ *Chain) error { return os.Remove(storage.getPath(formatEntryName(2))) },
		"truncated snapshot": func(storage Directory, chain *Chain) error {
			return os.Truncate(storage.getPath(formatSnapshotName(chain.entries[0])), 10)
		},
	} {
		storage := newDirectory(t)
		var chain *Chain
		for index := range 5 {
			chain = appendText(t, storage, keys, chain, fmt.Sprint(index), func(draft *Draft) { draft.IsSnapshot = index == 0 || index == 2 })
		}
		if err := damage(storage, chain); err != nil {
			t.Fatal(err)
		}
		if loaded, err := Load(t.Context(), storage, keys.operatorKey, nil); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: loaded %v, %v, expected ErrInvalid", name, loaded.Head().Position, err)
		}
	}
}

func TestOversizedChangeIsRefused(t *testing.T) {
	keys := newKeys(t)
	draft := signText(t, keys, nil, "0").NewDraft()
	draft.Payload.Personal = make([]byte, MaxEntrySize)
	if _, err := draft.Sign(keys); !errors.Is(err, ErrInvalid) || !draft.parent.NeedsSnapshot(draft.Payload) {
		t.Errorf("error is %v, expected ErrInvalid and the advice to write a snapshot", err)
	}
}
