package inventory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/manifest"
)

// Report is the result of Verify.
type Report struct {
	OutputDirectory string `json:"output_directory"`
	Version         uint64 `json:"version"`
	FileCount       int    `json:"files"`
	ByteCount       int64  `json:"bytes"`
	// Verified means that every byte of every file is right.
	Verified bool      `json:"verified"`
	Problems []Problem `json:"problems"`
	// SkippedCount counts the Problems that are files which the member skips or has removed.
	SkippedCount int `json:"skipped_files"`
	// TakenDownCount counts those that the operator has taken down.
	TakenDownCount int `json:"taken_down_files,omitempty"`
	// EmbargoedCount counts those whose ciphertext is right, and whose key has not arrived.
	EmbargoedCount int `json:"embargoed_files,omitempty"`

	versions map[string]uint64 // the newest stored one of each pack, by name
}

// Problem says why one file failed verification.
type Problem struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// The values of Problem.Reason.
const (
	reasonNoTable      = "the download of this pack has not begun"
	ReasonNoHeader     = "the stored manifest of this pack is damaged"
	ReasonMissing      = "missing"
	ReasonSkipped      = "skipped or removed"
	ReasonTakenDown    = "taken down by the organizer"
	reasonEmbargoed    = "under embargo"
	reasonWrongSize    = "wrong size or type"
	reasonWrongContent = "wrong content"
	reasonUnconfirmed  = "shares an invalid piece with another file"
)

// Verify hashes the files at their final paths against the newest version of each pack
// that stateDirectory knows. It trusts no record and writes nothing, so it can
// run beside a peer. An empty outputDirectory stands for the store's own.
func Verify(ctx context.Context, fileSystem disk.FS, stateDirectory, outputDirectory string) (Report, error) {
	versions, err := listFullVersions(fileSystem, stateDirectory, outputDirectory)
	if err != nil {
		return Report{}, err
	}
	report := Report{OutputDirectory: versions[0].OutputDirectory, Problems: []Problem{}, versions: map[string]uint64{}}
	for _, version := range versions {
		report.versions[version.PackName] = version.Header.Version
		report.Version, report.FileCount = max(report.Version, version.Header.Version), report.FileCount+version.Header.FileCount
		if err := report.addPack(ctx, version); errors.Is(err, layout.ErrNoTable) && len(versions) > 1 {
			report.Problems = append(report.Problems, Problem{cmp.Or(version.PackName, "."), reasonNoTable})
		} else if err != nil {
			return Report{}, err
		}
	}
	if err := report.addDamagedPacks(versions[0].Location); err != nil {
		return Report{}, err
	}
	report.Verified = len(report.Problems) == 0
	return report, nil
}

// AddUnstoredPacks adds a problem for each of published, the versions by pack name, that is newer than the verified one.
func (r *Report) AddUnstoredPacks(published map[string]uint64) {
	for _, name := range slices.Sorted(maps.Keys(published)) {
		hasProblem := slices.ContainsFunc(r.Problems, func(problem Problem) bool { return problem.Path == cmp.Or(name, ".") })
		if r.versions[name] < published[name] && !hasProblem {
			r.Problems, r.Verified = append(r.Problems, Problem{cmp.Or(name, "."), fmt.Sprintf("the download of version %d has not begun", published[name])}), false
		}
	}
}

// addDamagedPacks adds a problem for each pack whose newest version is unknown.
func (r *Report) addDamagedPacks(root layout.Location) error {
	packs, err := root.ListPacks()
	for _, pack := range packs {
		_, isDamaged, readErr := pack.ReadVersions()
		if err = errors.Join(err, readErr); isDamaged && !pack.IsInactive() && !pack.IsEdition() {
			r.Problems = append(r.Problems, Problem{cmp.Or(pack.PackName, "."), ReasonNoHeader})
		}
	}
	return err
}

func (r *Report) addPack(ctx context.Context, version *layout.Version) error {
	packLayout, err := version.ReadLayout()
	if err != nil {
		return fmt.Errorf("read %s: %w", version.StateDirectory, err)
	}
	takedowns, takedownsErr := takedown.Load(version.Location)
	reasons, err := findProblems(ctx, packLayout)
	if err := cmp.Or(takedownsErr, err); err != nil {
		return err
	}
	for index, file := range packLayout.Table.Files {
		r.ByteCount += file.Size
		switch {
		case reasons[index] == ReasonSkipped && takedowns.Contains(file):
			reasons[index] = ReasonTakenDown
			r.TakenDownCount++
		case reasons[index] == ReasonSkipped:
			r.SkippedCount++
		case reasons[index] == reasonEmbargoed:
			r.EmbargoedCount++
		}
		if reasons[index] != "" {
			r.Problems = append(r.Problems, Problem{file.Path, reasons[index]})
		}
	}
	for _, directory := range packLayout.Table.Directories {
		if packLayout.CheckDirectory(directory) != nil {
			r.Problems = append(r.Problems, Problem{directory, ReasonMissing})
		}
	}
	return nil
}

// findProblems returns a reason for each file, empty if the file is right.
func findProblems(ctx context.Context, l *layout.Layout) ([]string, error) {
	choices, err := selection.ReadChoices(l)
	if err != nil {
		return nil, err
	}
	reasons := make([]string, len(l.Table.Files))
	var pieceIndexes []int
	for index, file := range l.Table.Files {
		switch info, err := l.Lstat(l.GetFinalPath(index)); {
		case errors.Is(err, fs.ErrNotExist) && choices[index].Effective.IsSkipped():
			reasons[index] = ReasonSkipped
		case file.IsEmbargoed():
			reasons[index], pieceIndexes = reasonEmbargoed, l.AppendPieces(pieceIndexes, index)
		case errors.Is(err, fs.ErrNotExist):
			reasons[index] = ReasonMissing
		case err != nil:
			return nil, err
		case !info.Type.IsRegular() || info.Size != file.Size:
			reasons[index] = reasonWrongSize
		default:
			pieceIndexes = l.AppendPieces(pieceIndexes, index)
		}
	}
	isFinal := func(fileIndex int) bool {
		return reasons[fileIndex] != ReasonSkipped && reasons[fileIndex] != reasonEmbargoed && reasons[fileIndex] != ReasonMissing
	}
	damaged, err := pieces.HashStoredPieces(ctx, l, sorted.Unique(pieceIndexes), isFinal, func(fileIndex int) (disk.File, error) {
		if !isFinal(fileIndex) { // A skipped or unfinished file has its part of the pieces that it shares.
			return l.OpenFile(l.GetPartialPath(fileIndex), os.O_RDONLY, 0)
		}
		if reasons[fileIndex] != "" {
			return nil, fs.ErrNotExist
		}
		return l.OpenFile(l.GetFinalPath(fileIndex), os.O_RDONLY, 0)
	}, retryWithoutProbe)
	for _, piece := range excludeSpooledPieces(l, damaged, isFinal) {
		files := l.ListFiles([]int{piece})
		for _, index := range files {
			if len(files) == 1 {
				reasons[index] = reasonWrongContent
			} else if reasons[index] == "" || reasons[index] == reasonEmbargoed {
				reasons[index] = reasonUnconfirmed
			}
		}
	}
	return reasons, err
}

// retryWithoutProbe replaces layout.Location.RetryRead, which writes. Verify stores nothing that a wrong fileio.ErrBadSector could change.
func retryWithoutProbe(read func() error) error {
	if err := read(); !disk.IsMediumError(err) {
		return err
	}
	return fileio.ErrBadSector
}

// excludeSpooledPieces returns those of damaged that do not verify with the partial files' bytes from the spool.
func excludeSpooledPieces(l *layout.Layout, damaged []int, isFinal func(fileIndex int) bool) []int {
	_ = fileio.UseFile(l.FS, l.GetStatePath(layout.SpoolFileName), os.O_RDONLY, 0, func(file disk.File) error { // An error excludes none.
		stored, buffer := pieces.NewSpool(l.Version, file), make([]byte, l.Header.PieceSize)
		err := stored.ScanSlots()
		damaged = slices.DeleteFunc(damaged, func(piece int) bool {
			if !stored.Held.Has(piece) {
				return false
			}
			_, err := pieces.AssemblePiece(l, piece, buffer[:l.Header.PieceLength(piece)], func(extent manifest.Extent, data []byte) error {
				if !isFinal(extent.FileIndex) {
					return stored.ReadExtent(piece, extent, data)
				}
				err := fileio.UseFile(l.FS, l.GetFinalPath(extent.FileIndex), os.O_RDONLY, 0, fileio.ReadInto(data, extent.FileOffset))
				pieces.RestoreCiphertext(l, extent, data, true)
				return err
			})
			return err == nil
		})
		return err
	})
	return damaged
}

// listFullVersions is layout.ListNewestVersions without the editions.
func listFullVersions(fileSystem disk.FS, stateDirectory, outputDirectory string) ([]*layout.Version, error) {
	versions, err := layout.ListNewestVersions(fileSystem, stateDirectory, outputDirectory)
	if versions = slices.DeleteFunc(versions, (*layout.Version).IsEdition); err == nil && len(versions) == 0 {
		err = fmt.Errorf("read %s: %w", stateDirectory, layout.ErrNoPack)
	}
	return versions, err
}
