package store

import (
	"errors"
	"slices"
	"strconv"
	"sync"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
)

// FileProgress is the durable state of one file.
type FileProgress struct {
	Path      string `json:"path"`
	Size      int64  `json:"bytes"`
	HeldBytes int64  `json:"held_bytes"`
	// IsReady means that the file was verified and given its final path, and is not known to be damaged.
	IsReady     bool       `json:"ready"`
	Preference  Preference `json:"preference"`
	Change      Change     `json:"change,omitempty"`
	IsTakenDown bool       `json:"taken_down,omitempty"`
	// IsEmbargoed means that Path is a placeholder until the key arrives.
	IsEmbargoed bool `json:"embargoed,omitempty"`
	// IsEdition marks a file of a smaller edition. Original is the Path of the file that it stands for, or empty while that is unknown.
	IsEdition bool   `json:"edition,omitempty"`
	Original  string `json:"original,omitempty"`
}

// ListFiles returns the files of each pack in stateDirectory, ascending by path: those of the
// previous version while the file table of a correction is arriving. It writes nothing, so
// it can run beside a peer.
func ListFiles(fileSystem disk.FS, stateDirectory string) (all []FileProgress, err error) {
	layouts, err := readActiveLayouts(fileSystem, stateDirectory)
	filesByPack := map[string][]FileProgress{}
	for _, layout := range layouts {
		files, readErr := layout.readFileProgress()
		filesByPack[layout.packName], err = files, errors.Join(err, ignoreNotExist(readErr))
	}
	for _, layout := range layouts {
		if fullName, isEdition := layout.readFullName(); isEdition {
			LinkOriginals(filesByPack[layout.packName], layout.packName, filesByPack[fullName], fullName)
		}
		all = append(all, filesByPack[layout.packName]...)
	}
	return all, err
}

// ListFiles is the function ListFiles without the cost of reading the file table. The list
// is empty until the first one is whole.
func (s *Store) ListFiles() ([]FileProgress, error) {
	layout := s.listedLayout.Load()
	if layout == nil {
		return nil, nil
	}
	return layout.readFileProgress()
}

func (l *layout) readFileProgress() ([]FileProgress, error) {
	rules, err := l.readRules()
	if err != nil {
		return nil, err
	}
	stored, _, err := l.decodeRecordFile()
	if err != nil {
		return nil, err
	}
	matched, changes, takedowns := newRuleSet(rules), l.readChanges(), l.readTakedowns()
	partialNames, _ := l.ListDirectory(l.partialDirectory) // absent for a complete pack
	readMetadata := sync.OnceValue(l.readMetadata)
	list := make([]FileProgress, len(l.table.Files))
	for index, file := range l.table.Files {
		heldBytes := file.Size
		if first, end := l.header.PieceRange(file); first < end {
			heldBytes = int64(float64(file.Size) * (float64(stored.held.CountRange(first, end)) / float64(end-first)))
		}
		if heldBytes < file.Size && stored.owned.Has(index) && l.lacksOnlyOthersBytes(index, stored.held, readMetadata()[index]) {
			heldBytes = file.Size
		}
		isReady, chosen := stored.owned.Has(index) && heldBytes == file.Size, matched.findRule(file.Path)
		if _, isPartial := slices.BinarySearch(partialNames, strconv.Itoa(index)); isPartial {
			isReady = false
		}
		if !isReady {
			chosen.Preference = chosen.getPreference(file)
		}
		if !isReady && chosen.Preference == PreferRemove {
			heldBytes = 0 // What remains is kept for other files or for partners.
		}
		list[index] = FileProgress{file.Path, file.Size, heldBytes, isReady, chosen.Preference, changes.Files[index], takedowns.contains(file), file.IsEmbargoed(), false, ""}
	}
	return list, nil
}

// lacksOnlyOthersBytes reports whether a file is as it was when it was verified, and every piece of it
// that held lacks is shared with another file, as when that one has been deleted.
func (l *layout) lacksOnlyOthersBytes(fileIndex int, held *bitmap.Bitmap, metadata verifiedMetadata) bool {
	first, end := l.header.PieceRange(l.table.Files[fileIndex])
	for piece := first; piece < end; piece++ {
		if !held.Has(piece) && len(l.listFiles([]int{piece})) == 1 {
			return false
		}
	}
	return l.isUnmodified(fileIndex, metadata) && l.hasVerifiedEdges(fileIndex, metadata)
}
