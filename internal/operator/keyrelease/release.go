// Package keyrelease ends embargoes, by a command or at their signed times, and changes those times.
//
// A released key cannot be recalled. So a server withholds a key whenever it may have missed a hold.
package keyrelease

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"pollen/internal/operator"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// EndEmbargo durably adds an embargo's key to Catalogs.ReleasedKeys, and signs nothing. number counts from 1.
func EndEmbargo(directory *operator.Directory, number int) error {
	entry, err := FindEmbargo(directory.Catalog(), number)
	if err == nil {
		err = directory.ReleaseKeys(nil, entry)
	}
	if err != nil {
		return err
	}
	return directory.SaveReleasedKeys()
}

// RecordReleases appends the released keys that the log lacks. It does nothing in a directory without the
// operator key, or whose pollen.toml has changes that an entry would sign too; the next entry then has them.
func RecordReleases(directory *operator.Directory) error {
	if _, err := directory.LoadAuthority(); err != nil || directory.CheckApplied() != nil {
		return nil
	}
	return directory.Apply()
}

// ScheduleRelease signs the time at which the servers end an embargo. With the zero time, only EndEmbargo does.
func ScheduleRelease(directory *operator.Directory, number int, at time.Time) error {
	return directory.UpdateCatalog(func(next *catalog.Catalog) error {
		entry, err := FindEmbargo(next, number)
		if err != nil {
			return err
		}
		if directory.Catalogs.ReleasedKeys().Contains(entry.ID) {
			return fmt.Errorf("embargo %d has ended, and a key cannot be recalled; \"pollen takedown\" deletes the files", number)
		}
		if directory.HasEmbargoEnded(entry, time.Now()) {
			return fmt.Errorf("embargo %d is overdue, and a key cannot be recalled; start a server, which says whether it is released, and repeat the command at once", number)
		}
		SetTime(next, number-1, at)
		return nil
	})
}

// SetTime sets the time of the embargo at index in next, without any check. The zero time holds it.
func SetTime(next *catalog.Catalog, index int, at time.Time) {
	next.Embargoes = slices.Clone(next.Embargoes)
	next.Embargoes[index].Time = max(at.Unix(), 0)
}

// FindEmbargo returns the embargo with number, which counts from 1.
func FindEmbargo(current *catalog.Catalog, number int) (catalog.Embargo, error) {
	if number < 1 || number > len(current.Embargoes) {
		return catalog.Embargo{}, fmt.Errorf("there is no embargo %d; there are %d", number, len(current.Embargoes))
	}
	if current.Embargoes[number-1].IsRetired {
		return catalog.Embargo{}, fmt.Errorf(`two catalogs gave the number %d to different embargoes; "pollen release" lists their new numbers`, number)
	}
	return current.Embargoes[number-1], nil
}

// ListEncryptedFiles returns the current files of each embargo, with the paths of a member's output directory.
func ListEncryptedFiles(directory *operator.Directory) (files map[embargo.ID][]manifest.File, err error) {
	files = map[embargo.ID][]manifest.File{}
	for _, pack := range directory.Catalog().ListPacks() {
		source, openErr := directory.OpenSource(&pack.Manifest)
		if err = errors.Join(err, openErr); openErr != nil {
			continue
		}
		for _, file := range source.Table().Files {
			if file.Encryption != nil {
				file.Path = path.Join(pack.Name, file.Path)
				files[file.Encryption.Embargo] = append(files[file.Encryption.Embargo], file)
			}
		}
	}
	return files, err
}
