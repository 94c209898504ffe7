package changelog

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestStorageHasNoPlaintext(t *testing.T) {
	storage, keys := newDirectory(t), newKeys(t)
	chain := appendText(t, storage, keys, appendText(t, storage, keys, nil, "0"), "1")
	var contents []byte
	err := filepath.WalkDir(storage.Path, func(path string, found fs.DirEntry, err error) error {
		if err != nil || found.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		contents = append(contents, data...)
		return err
	})
	for text, expectedCount := range map[string]int{"public ": 2, "private ": 0, "personal ": 0} {
		if count := bytes.Count(contents, []byte(text)); err != nil || count != expectedCount {
			t.Errorf("the storage has %q %d times, %v, expected %d", text, count, err, expectedCount)
		}
	}
	records, err := chain.ReadRecords(nil, nil)
	if err != nil || records[1].Payload.computeSize() != len("public 1") {
		t.Errorf("without keys the records are %v, %v, expected only the public part", records, err)
	}
}

func TestSnapshotErasesEarlierPersonalParts(t *testing.T) {
	storage, keys := newDirectory(t), newKeys(t)
	former := appendText(t, storage, keys, appendText(t, storage, keys, nil, "0"), "erased")
	abandoned := signText(t, keys, former, "erased", setSnapshot) // Its writer was killed before it created the entry.
	if err := storage.Create(t.Context(), formatSnapshotName(abandoned.entries[0]), abandoned.snapshot.encoded); err != nil {
		t.Fatal(err)
	}
	chain := appendText(t, storage, keys, loadChain(t, storage, keys, nil), "2", setSnapshot)
	if names, err := storage.List(t.Context(), snapshotDirectory); err != nil || len(names) != 1 || names[0] != formatSnapshotName(chain.entries[0]) {
		t.Fatalf("snapshots are %q, %v, expected only the newest", names, err)
	}
	erased := former.getHeadEntry()
	for _, salt := range [][]byte{nil, chain.snapshot.Salt} {
		if payload, err := keys.openPayload(erased.Sealed, salt, erased.Header.ID); err == nil {
			t.Errorf("what is left in the storage decrypts %q", payload.Personal)
		}
	}
}

func TestDelegateSignsOnlyChangesWhileListed(t *testing.T) {
	keys := newKeys(t)
	publicKey, privateKey, _ := ed25519.GenerateKey(nil) // crypto/rand never fails.
	delegate := NewDelegateKeys(keys.operatorKey, privateKey, keys.personal)
	sell := func(chain *Chain, edit func(*Draft)) (*Chain, error) {
		draft := chain.NewDraft()
		draft.Payload.Personal = []byte("sale")
		edit(draft)
		return draft.Sign(delegate)
	}
	keepDraft := func(*Draft) {}
	unlisted := signText(t, keys, nil, "0")
	listed := signText(t, keys, unlisted, "1", func(draft *Draft) { draft.SetDelegates([]ed25519.PublicKey{publicKey}) })
	revoked := signText(t, keys, listed, "2", func(draft *Draft) { draft.SetDelegates(nil) })
	for name, chain := range map[string]*Chain{"unlisted": unlisted, "revoked": revoked} {
		if _, err := sell(chain, keepDraft); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s key: error is %v, expected ErrInvalid", name, err)
		}
	}
	for name, edit := range map[string]func(*Draft){
		"snapshot": setSnapshot, "epoch": func(draft *Draft) { draft.StartEpoch(0) }, "private part": func(draft *Draft) { draft.Payload.Private = []byte("a") },
		"delegates": func(draft *Draft) { draft.SetDelegates([]ed25519.PublicKey{publicKey, keys.operatorKey}) },
	} {
		if _, err := sell(listed, edit); err == nil {
			t.Errorf("a delegate has signed an entry with its own %s", name)
		}
	}
	branch, err := sell(listed, func(draft *Draft) { draft.ID = revoked.Head().ID })
	if err == nil {
		branch, err = sell(branch, keepDraft)
	}
	if err != nil {
		t.Fatal(err)
	}
	if records, err := branch.ReadRecords(delegate, nil); err != nil || records[0].Payload.Private != nil || !publicKey.Equal(records[2].Delegate) || string(records[2].Payload.Personal) != "sale" {
		t.Errorf("the delegate reads %v, %v, expected its sale and no private part", records, err)
	}
	if branch.Compare(revoked) >= 0 || branch.Includes(revoked) {
		t.Error("a longer branch of a revoked key outranks or includes its revocation")
	}
}
