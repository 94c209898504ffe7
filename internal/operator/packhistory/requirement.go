package packhistory

import (
	"slices"

	"pollen/internal/operator"
	"pollen/internal/protocol/manifest"
)

// Requirement is what a member needs of one version of a pack, once some files are taken down.
type Requirement struct {
	// FileCount and Bytes describe the files that are not taken down. HasTakedown is set if any other file exists.
	FileCount   int
	Bytes       int64
	HasTakedown bool
	// SufficientVersions has the earlier versions of the pack, ascending, that have each of those files at the same path.
	SufficientVersions []uint64
	// FirstPossibleVersion is the lowest earlier version that, together with those before it, has each of them, or 0. A member keeps a
	// replaced file until it has the new one, so one that has had no higher version may have them all.
	FirstPossibleVersion uint64
	// PackBytes has, by its content ID, the size of the version whose progress counts every required file that a member can have. It may be empty.
	PackBytes map[uint64]int64
}

// FindRequirement describes version without the files of the ascending takenDown. It ignores an earlier version whose record is lost.
func FindRequirement(directory *operator.Directory, version uint64, takenDown []manifest.Digest) (*Requirement, error) {
	record, table, err := readTable(directory, version)
	if err != nil {
		return nil, err
	}
	required := slices.DeleteFunc(slices.Clone(table.Files), func(file manifest.File) bool { return file.IsListedIn(takenDown) })
	requirement := &Requirement{FileCount: len(required), HasTakedown: len(required) < len(table.Files), PackBytes: map[uint64]int64{record.Header.ContentID(): record.Header.TotalSize}}
	for _, file := range required {
		requirement.Bytes += file.Size
	}
	unpublished := required
	for _, earlier := range directory.State().ListPackVersions() { // The numbers have a gap after each recovery.
		if earlier >= version {
			break
		}
		earlierRecord, earlierTable, err := readTable(directory, earlier)
		if err != nil || earlierRecord.PackName != record.PackName {
			continue
		}
		isIncluded := func(file manifest.File) bool { return file.HasSameDigest(FindFileAt(earlierTable, file.Path)) }
		isSufficient := !slices.ContainsFunc(required, func(file manifest.File) bool { return !isIncluded(file) })
		if isSufficient {
			requirement.SufficientVersions = append(requirement.SufficientVersions, earlier)
		}
		if unpublished = slices.DeleteFunc(slices.Clone(unpublished), isIncluded); len(unpublished) == 0 && requirement.FirstPossibleVersion == 0 {
			if requirement.FirstPossibleVersion, requirement.PackBytes = earlier, nil; isSufficient {
				requirement.PackBytes = map[uint64]int64{earlierRecord.Header.ContentID(): earlierRecord.Header.TotalSize}
			}
		}
	}
	return requirement, nil
}

func readTable(directory *operator.Directory, version uint64) (operator.PackRecord, *manifest.Table, error) {
	record, err := directory.ReadPackRecord(version)
	if err != nil {
		return record, nil, err
	}
	table, err := manifest.DecodeTable(record.Header, record.Table)
	return record, table, err
}
