package inventory

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/edition"
)

// FileProgress is the durable state of one file.
type FileProgress struct {
	Path      string `json:"path"`
	Size      int64  `json:"bytes"`
	HeldBytes int64  `json:"held_bytes"`
	// IsReady means that the file was verified and given its final path, and is not known to be damaged.
	IsReady     bool                 `json:"ready"`
	Preference  selection.Preference `json:"preference"`
	Change      lineage.Change       `json:"change,omitempty"`
	IsTakenDown bool                 `json:"taken_down,omitempty"`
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
	layouts, err := layout.ReadActiveLayouts(fileSystem, stateDirectory)
	filesByPack := map[string][]FileProgress{}
	for _, packLayout := range layouts {
		files, readErr := ReadFileProgress(packLayout)
		filesByPack[packLayout.PackName], err = files, errors.Join(err, fileio.IgnoreNotExist(readErr))
	}
	for _, packLayout := range layouts {
		if fullName, isEdition := packLayout.ReadFullName(); isEdition {
			LinkOriginals(filesByPack[packLayout.PackName], packLayout.PackName, filesByPack[fullName], fullName)
		}
		all = append(all, filesByPack[packLayout.PackName]...)
	}
	return all, err
}

// ListUnlistedPacks returns the names of the packs of which ListFiles has no file, because their file table has not arrived.
func ListUnlistedPacks(fileSystem disk.FS, stateDirectory string) (names []string, err error) {
	versions, err := listFullVersions(fileSystem, stateDirectory, "")
	for _, version := range versions {
		stored, listErr := version.ListVersions()
		if err = errors.Join(err, listErr); !slices.ContainsFunc(stored, func(other *layout.Version) bool { return other.HasMarker(layout.RecordFileName) }) {
			names = append(names, version.PackName)
		}
	}
	return names, err
}

// ReadFileProgress is ListFiles for one version.
func ReadFileProgress(l *layout.Layout) ([]FileProgress, error) {
	choices, err := selection.ReadChoices(l)
	if err != nil {
		return nil, err
	}
	stored, _, err := pieces.DecodeRecordFile(l.Version)
	if err != nil {
		return nil, err
	}
	changes, takedowns := lineage.ReadChanges(l.Version), takedown.Read(l.Location)
	partialNames, _ := l.ListDirectory(l.PartialDirectory) // absent for a complete pack
	readStamps := sync.OnceValue(func() []edits.Stamp { return edits.ReadStamps(l.Version) })
	list, mayBeStale := make([]FileProgress, len(l.Table.Files)), isUnscanned(l)
	for index, file := range l.Table.Files {
		heldBytes := file.Size
		if first, end := l.Header.PieceRange(file); first < end {
			heldBytes = int64(float64(file.Size) * (float64(stored.Held.CountRange(first, end)) / float64(end-first)))
		}
		if heldBytes < file.Size && stored.Owned.Has(index) && lacksOnlyOthersBytes(l, index, stored.Held, readStamps()[index]) {
			heldBytes = file.Size
		}
		isReady, preference := stored.Owned.Has(index) && heldBytes == file.Size, choices[index].Stated
		if _, isPartial := slices.BinarySearch(partialNames, strconv.Itoa(index)); isPartial {
			isReady = false
		}
		if isReady && mayBeStale && !file.IsEmbargoed() {
			if _, err := l.Lstat(l.GetFinalPath(index)); errors.Is(err, fs.ErrNotExist) {
				isReady, heldBytes = false, 0
			}
		}
		if !isReady {
			preference = choices[index].Effective
		}
		if !isReady && preference == selection.PreferRemove {
			heldBytes = 0 // What remains is kept for other files or for partners.
		}
		list[index] = FileProgress{file.Path, file.Size, heldBytes, isReady, preference, changes.Files[index], takedowns.Contains(file), file.IsEmbargoed(), false, ""}
	}
	return list, nil
}

// isUnscanned reports whether a correction has superseded l, so that no scan records a deletion, and its files are all in its output directory.
func isUnscanned(l *layout.Layout) bool {
	if layout.ReadVersion(l.FS, l.StateDirectory, l.PackName) <= l.Header.Version {
		return false
	}
	_, err := l.Lstat(l.GetMoveFilePath())
	return errors.Is(err, fs.ErrNotExist) && l.FindOutput() == nil
}

// lacksOnlyOthersBytes reports whether a file is as it was when it was verified, and every piece of it
// that held lacks is shared with another file, as when that one has been deleted.
func lacksOnlyOthersBytes(l *layout.Layout, fileIndex int, held *bitmap.Bitmap, stamp edits.Stamp) bool {
	first, end := l.Header.PieceRange(l.Table.Files[fileIndex])
	for piece := first; piece < end; piece++ {
		if !held.Has(piece) && len(l.ListFiles([]int{piece})) == 1 {
			return false
		}
	}
	return edits.IsUnmodified(l, fileIndex, stamp) && edits.HasVerifiedEdges(l, fileIndex, stamp)
}

// OmitEmbargoed returns those of files whose names the member knows.
func OmitEmbargoed(files []FileProgress) []FileProgress {
	return slices.DeleteFunc(slices.Clone(files), func(file FileProgress) bool { return file.IsEmbargoed })
}

// LinkOriginals sets IsEdition and Original in files, which are those of the edition called name. fullFiles are those of the pack called fullName.
func LinkOriginals(files []FileProgress, name string, fullFiles []FileProgress, fullName string) {
	var paths []string
	for _, file := range OmitEmbargoed(slices.Clone(fullFiles)) {
		paths = append(paths, strings.TrimPrefix(file.Path, fullName+"/"))
	}
	originals := edition.NewOriginals(paths)
	for index, file := range files {
		files[index].IsEdition = true
		if originalIndex, err := originals.FindOriginal(strings.TrimPrefix(file.Path, name+"/")); err == nil && !file.IsEmbargoed {
			files[index].Original = path.Join(fullName, paths[originalIndex])
		}
	}
}
