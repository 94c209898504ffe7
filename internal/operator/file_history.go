package operator

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// fileHistory is one file of a pack, through its renames and corrections.
type fileHistory struct {
	revisions []fileRevision // oldest first
	isCurrent bool           // the last revision is published
	// replacementVersion is the last version with this file that replaced a version without a record, or 0.
	replacementVersion uint64
	// possibleSuccessors has the files that were added across a lost version in which this one left its pack.
	possibleSuccessors []*fileHistory
}

// fileRevision has the path, size and digest that a file had from version to lastVersion.
type fileRevision struct {
	manifest.File
	packName     string
	publicDigest manifest.Digest
	version      uint64
	lastVersion  uint64
	published    time.Time
	// maxSharedSize is manifest.Table.MeasureSharedSize in the last version that has the revision.
	maxSharedSize int64
	// followsLostVersion means that the file may have had any path and contents just before version.
	followsLostVersion bool
	// hasUnmovedOriginal is set only with followsLostVersion. It means that a file with these contents kept its recorded path, in any pack.
	hasUnmovedOriginal bool
	// followsVersionGap means that a version number since the pack's previous record has no record, so a missed catalog may have used it.
	followsVersionGap bool
	priorTakedownIDs  []uint32 // packRecord.PriorTakedownIDs of version
	// duplicates is nil unless the file was moved, and may have been any of them.
	duplicates *duplicateSet
}

// duplicateSet has the histories until then of files with equal contents that all left their paths in one version.
type duplicateSet struct{ histories []fileHistory }

func (h *fileHistory) getLastFile() manifest.File { return h.revisions[len(h.revisions)-1].File }

// packHistory is the last version of a pack that has been read.
type packHistory struct {
	header    manifest.Header
	table     *manifest.Table
	histories []*fileHistory // by index in table.Files
}

// loadFileHistories reads every stored version, and then unstored. It leaves out those that are damaged, and
// returns their errors with the rest. lostVersions are the versions of current that it has not read.
func (d *Directory) loadFileHistories(authority *identity.Authority, current *catalog.Catalog, unstored ...packRecord) (all []*fileHistory, lostVersions []uint64, err error) {
	packs, keys := map[string]packHistory{}, deriveEmbargoKeys(authority, current).Keys()
	var lastVersion, lastMissingVersion uint64
	addVersion := func(record packRecord) error {
		header, previous := record.Header, packs[record.PackName]
		table, err := manifest.DecodeTable(header, record.Table, keys...)
		if err != nil {
			return fmt.Errorf("record of pack version %d: %w", header.Version, err)
		}
		if header.Version > lastVersion+1 {
			lastMissingVersion = header.Version - 1
		}
		followsVersionGap := lastMissingVersion > previous.header.Version
		followsLostVersion := followsVersionGap
		if record.PreviousVersion != nil {
			followsLostVersion = *record.PreviousVersion != previous.header.Version
		}
		var isUnmoved map[manifest.Digest]bool
		if followsLostVersion {
			isUnmoved = findUnmovedDigests(packs, record.PackName, table)
		}
		published := time.Unix(cmp.Or(record.FirstPublished, header.Published.Unix()), 0)
		histories, duplicates := previous.continueHistories(table)
		markReplacement(histories, record, previous.header.Version)
		if followsLostVersion {
			previous.linkPossibleSuccessors(histories)
		}
		_, isCurrent := current.FindContent(header.ContentID())
		for index, history := range histories {
			file := manifest.File{Path: path.Join(record.PackName, table.Files[index].Path), Size: table.Files[index].Size, Digest: table.Files[index].Digest}
			publicDigest := table.Files[index].PublicDigest()
			if history.revisions == nil {
				all = append(all, history)
			}
			if history.isCurrent = isCurrent; history.revisions == nil || history.getLastFile() != file || history.revisions[len(history.revisions)-1].publicDigest != publicDigest {
				history.revisions = append(history.revisions, fileRevision{
					File: file, packName: record.PackName, publicDigest: publicDigest, version: header.Version, published: published, duplicates: duplicates[index],
					followsLostVersion: followsLostVersion, followsVersionGap: followsVersionGap, priorTakedownIDs: record.PriorTakedownIDs,
					hasUnmovedOriginal: isUnmoved[file.Digest],
				})
			}
			last := &history.revisions[len(history.revisions)-1]
			last.lastVersion, last.maxSharedSize = header.Version, table.MeasureSharedSize(header, index)
		}
		packs[record.PackName], lastVersion = packHistory{header, table, histories}, header.Version
		return nil
	}
	versions := d.listStoredVersions()
	for _, record := range unstored {
		versions = append(versions, record.Header.Version)
	}
	slices.Sort(versions)
	for _, version := range slices.Compact(versions) {
		var record packRecord
		var versionErr error
		if index := slices.IndexFunc(unstored, func(record packRecord) bool { return record.Header.Version == version }); index >= 0 {
			record = unstored[index]
		} else if version > d.Catalog().NewestVersion() { // An interrupted command never signed it.
			continue
		} else {
			record, versionErr = d.readPackRecord(version)
		}
		if versionErr == nil {
			versionErr = addVersion(record)
		}
		err = errors.Join(err, versionErr)
	}
	for _, pack := range current.ListPacks() {
		if packs[pack.Name].header.ContentID() != pack.Manifest.ContentID() {
			lostVersions = append(lostVersions, pack.Manifest.Version)
		}
	}
	return all, lostVersions, err
}

// markReplacement sets replacementVersion in histories if record replaced a version other than recordedVersion.
func markReplacement(histories []*fileHistory, record packRecord, recordedVersion uint64) {
	if record.PreviousVersion != nil && *record.PreviousVersion != recordedVersion {
		for _, history := range histories {
			history.replacementVersion = record.Header.Version
		}
	}
}

// linkPossibleSuccessors sets possibleSuccessors of each file of p that is not in next, the result of continueHistories.
func (p packHistory) linkPossibleSuccessors(next []*fileHistory) {
	added := slices.DeleteFunc(slices.Clone(next), func(history *fileHistory) bool { return history.revisions != nil })
	for _, history := range p.histories {
		history.possibleSuccessors = added
	}
	for _, history := range next {
		history.possibleSuccessors = nil
	}
}

// findUnmovedDigests returns the digests of the files of packs that keep their paths when table becomes the pack with packName.
func findUnmovedDigests(packs map[string]packHistory, packName string, table *manifest.Table) map[manifest.Digest]bool {
	isUnmoved := map[manifest.Digest]bool{}
	for name, pack := range packs {
		for _, file := range pack.table.Files {
			if name != packName || file.HasSameDigest(findFileAt(table, file.Path)) {
				isUnmoved[file.Digest] = true
			}
		}
	}
	return isUnmoved
}

// continueHistories returns, for each file of table, the history of the file in p with the same contents
// or path, or else an empty one, and the value of fileRevision.duplicates. p may be zero.
func (p packHistory) continueHistories(table *manifest.Table) (histories []*fileHistory, duplicates []*duplicateSet) {
	previous := p.table
	if previous == nil {
		previous = new(manifest.Table)
	}
	departed := map[manifest.Digest]*duplicateSet{}
	for index, former := range previous.Files {
		if former.Digest != 0 && !former.HasSameDigest(findFileAt(table, former.Path)) {
			if departed[former.Digest] == nil {
				departed[former.Digest] = new(duplicateSet)
			}
			departed[former.Digest].histories = append(departed[former.Digest].histories, *p.histories[index])
		}
	}
	histories, duplicates = make([]*fileHistory, len(table.Files)), make([]*duplicateSet, len(table.Files))
	for index, oldIndex := range table.MatchFiles(previous) {
		file := table.Files[index]
		if oldIndex < 0 || file.Path != previous.Files[oldIndex].Path && !file.HasSameDigest(previous.Files[oldIndex]) {
			histories[index] = new(fileHistory)
			continue
		}
		histories[index] = p.histories[oldIndex]
		if set := departed[file.Digest]; file.Path != previous.Files[oldIndex].Path && len(set.histories) > 1 {
			duplicates[index] = set
		}
	}
	return histories, duplicates
}
