package operator

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// releasedKeysFileName has the keys that a command has released.
const releasedKeysFileName = "released.keys"

// HasEmbargoEnded reports whether the key is known to be released, or was due by now and no server says
// otherwise. This machine's clock may be wrong, and a server may withhold an overdue key.
func (d *Directory) HasEmbargoEnded(entry catalog.Embargo, now time.Time) bool {
	return d.AreServersSilent && entry.IsDue(now) || d.Catalogs.ReleasedKeys().Contains(entry.ID)
}

// SaveReleasedKeys durably stores Catalogs.ReleasedKeys. It signs nothing.
func (d *Directory) SaveReleasedKeys() error {
	lock, err := d.lockReleasedKeys()
	if err != nil {
		return err
	}
	_ = d.loadReleasedKeys() // Another command may have added a key. A damaged file is replaced.
	return errors.Join(disk.WriteFile(d.getPath(releasedKeysFileName), d.Catalogs.ReleasedKeys().Signed(), 0o644), lock.Close())
}

// putReleaseRecords adds every key that is known to be released to t.
func (d *Directory) putReleaseRecords(t *Transaction) {
	released := d.Catalogs.ReleasedKeys()
	for _, key := range released.Keys() {
		t.PutRecord(formatReleaseRecord(key.ID()), released.Select(key.ID()).Signed())
	}
}

// acceptReleaseRecords adds the keys that the entries of current have released to Catalogs.
func (d *Directory) acceptReleaseRecords(current *state.State) {
	for _, entry := range current.Catalog.Embargoes {
		if signed := current.Records[formatReleaseRecord(entry.ID)]; signed != nil && !d.Catalogs.ReleasedKeys().Contains(entry.ID) {
			_ = d.Catalogs.AcceptReleasedKeys(signed) // The entry's signer has verified it.
		}
	}
}

func formatReleaseRecord(id embargo.ID) string {
	return fmt.Sprintf("%s%x", state.ReleaseRecordPrefix, uint64(id))
}

// lockReleasedKeys has a lock of its own, because a release needs no private subdirectory and must not wait for a publication.
func (d *Directory) lockReleasedKeys() (io.Closer, error) {
	path := d.getPath(releasedKeysFileName + ".lock")
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o644) // Unlike with LockFile's mode, every user can then lock it.
	if err == nil {
		err = file.Close()
	}
	if err != nil {
		return nil, err
	}
	return d.WaitForLock(path)
}

// ReleaseKeys adds the keys of entries to Catalogs, in memory and all at once. It passes schedule to catalog.Holder.ReleaseKeys.
func (d *Directory) ReleaseKeys(schedule *catalog.Catalog, entries ...catalog.Embargo) (err error) {
	var selected []embargo.KeySet
	loadKeys := sync.OnceValue(d.LoadEmbargoKeys)
	for _, entry := range entries {
		if d.Catalogs.ReleasedKeys().Contains(entry.ID) {
			continue
		}
		if selected = append(selected, loadKeys().Select(entry.ID)); !loadKeys().Contains(entry.ID) {
			err = d.newMissingKeyError()
		}
	}
	if len(selected) > 0 {
		d.Catalogs.ReleaseKeys(embargo.KeySet{}.Union(selected...), schedule)
	}
	return err
}

// LoadEmbargoKeys returns the keys of all embargoes from the change log, released or not. The set is empty if that record is absent.
func (d *Directory) LoadEmbargoKeys() embargo.KeySet {
	keys, _ := embargo.KeySet{}.Merge(d.Catalogs.OperatorKey(), d.State().Records[state.EmbargoKeysRecord])
	return keys
}

func (d *Directory) newMissingKeyError() error {
	return fmt.Errorf("the change log in %v lacks the key of an embargo; run \"pollen apply\" on the machine that has the operator key, and copy the log to the servers", d.storage)
}

// DeriveEmbargoKeys returns the signed key of each embargo of current that is not retired.
func DeriveEmbargoKeys(authority *identity.Authority, current *catalog.Catalog) embargo.KeySet {
	var keys []embargo.KeySet
	for _, entry := range current.Embargoes {
		if !entry.IsRetired {
			keys = append(keys, embargo.SignKey(authority, authority.DeriveEmbargoKey(entry.Salt)))
		}
	}
	return embargo.KeySet{}.Union(keys...)
}

func (d *Directory) loadReleasedKeys() error {
	if current := d.Catalog(); current == nil || len(current.Embargoes) == 0 {
		return nil
	}
	path := d.getPath(releasedKeysFileName)
	signed, err := disk.ReadFile(disk.OS{}, path, embargo.MaxKeySetSize)
	if err == nil {
		err = d.Catalogs.AcceptReleasedKeys(signed)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load %s: %w; repeat \"pollen release\" for each embargo that it had ended", path, err)
	}
	return nil
}

// checkOrderHidesNames refuses an order pattern, which every member can read, that selects only files under
// embargo. It leaves out a pack whose files and order are already signed. unstored is that of the Transaction.
func (d *Directory) checkOrderHidesNames(next *catalog.Catalog, unstored *manifest.Source) error {
	isPending := map[embargo.ID]bool{}
	for _, entry := range next.Embargoes {
		isPending[entry.ID] = !d.HasEmbargoEnded(entry, time.Now())
	}
	for _, pack := range next.ListPacks() {
		if len(isPending) == 0 || len(pack.Order) == 0 {
			continue
		}
		if signed, isSigned := d.Catalog().FindContent(pack.Manifest.ContentID()); isSigned && slices.Equal(signed.Order, pack.Order) {
			continue
		}
		if full, _ := next.FindPack(cmp.Or(pack.Edition, new(catalog.Edition)).FullName); pack.IsEdition() && slices.Equal(full.Order, pack.Order) {
			continue
		}
		source := unstored
		if source == nil || source.Header().Version != pack.Manifest.Version {
			if source, _ = d.OpenSource(&pack.Manifest); source == nil { // A lost record must not block other commands.
				continue
			}
		}
		var hidden, visible []manifest.File
		for _, file := range source.Table().Files {
			if file.Encryption != nil && isPending[file.Encryption.Embargo] {
				hidden = append(hidden, file)
			} else {
				visible = append(visible, file)
			}
		}
		for _, pattern := range pack.Order {
			findSelected := func(files []manifest.File) int { return slices.Index(manifest.RankFiles(files, []string{pattern}), 0) }
			if index := findSelected(hidden); index >= 0 && findSelected(visible) < 0 {
				return fmt.Errorf("members can read the order pattern %q, which names only files under embargo such as %q; remove it from %s", pattern, hidden[index].Path, ConfigFileName)
			}
		}
	}
	return nil
}
