package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// ErrNoPack reports a directory that is not the state directory of a store.
var ErrNoPack = errors.New("no pack has been joined there")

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
	// EmbargoedCount counts those whose ciphertext is right, and whose key has not arrived.
	EmbargoedCount int `json:"embargoed_files,omitempty"`
}

// Problem says why one file failed verification.
type Problem struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// The values of Problem.Reason.
const (
	reasonNoTable      = "the download of this pack has not begun"
	reasonNoHeader     = "the stored manifest of this pack is damaged"
	reasonMissing      = "missing"
	reasonSkipped      = "skipped or removed"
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
	report := Report{OutputDirectory: versions[0].outputDirectory, Problems: []Problem{}}
	for _, version := range versions {
		report.Version, report.FileCount = max(report.Version, version.header.Version), report.FileCount+version.header.FileCount
		if err := report.addPack(ctx, version); errors.Is(err, errNoTable) && len(versions) > 1 {
			report.Problems = append(report.Problems, Problem{cmp.Or(version.packName, "."), reasonNoTable})
		} else if err != nil {
			return Report{}, err
		}
	}
	if err := report.addDamagedPacks(versions[0].location); err != nil {
		return Report{}, err
	}
	report.Verified = len(report.Problems) == 0
	return report, nil
}

// addDamagedPacks adds a problem for each pack whose newest version is unknown.
func (r *Report) addDamagedPacks(root location) error {
	packs, err := root.listPacks()
	for _, pack := range packs {
		_, isDamaged, readErr := pack.readVersions()
		if err = errors.Join(err, readErr); isDamaged && !pack.isInactive() && !pack.isEdition() {
			r.Problems = append(r.Problems, Problem{cmp.Or(pack.packName, "."), reasonNoHeader})
		}
	}
	return err
}

func (r *Report) addPack(ctx context.Context, version *version) error {
	layout, err := version.readLayout()
	if err != nil {
		return fmt.Errorf("read %s: %w", version.stateDirectory, err)
	}
	reasons, err := layout.findProblems(ctx)
	if err != nil {
		return err
	}
	for index, file := range layout.table.Files {
		r.ByteCount += file.Size
		if reasons[index] == reasonSkipped {
			r.SkippedCount++
		}
		if reasons[index] == reasonEmbargoed {
			r.EmbargoedCount++
		}
		if reasons[index] != "" {
			r.Problems = append(r.Problems, Problem{file.Path, reasons[index]})
		}
	}
	for _, directory := range layout.table.Directories {
		if layout.checkDirectory(directory) != nil {
			r.Problems = append(r.Problems, Problem{directory, reasonMissing})
		}
	}
	return nil
}

// findProblems returns a reason for each file, empty if the file is right.
func (l *layout) findProblems(ctx context.Context) ([]string, error) {
	rules, err := l.readRules()
	if err != nil {
		return nil, err
	}
	preferences := newRuleSet(rules).listPreferences(l.table.Files)
	reasons := make([]string, len(l.table.Files))
	var pieces []int
	for index, file := range l.table.Files {
		switch info, err := l.Lstat(l.getFinalPath(index)); {
		case errors.Is(err, fs.ErrNotExist) && preferences[index].IsSkipped():
			reasons[index] = reasonSkipped
		case file.IsEmbargoed():
			reasons[index], pieces = reasonEmbargoed, l.appendPieces(pieces, index)
		case errors.Is(err, fs.ErrNotExist):
			reasons[index] = reasonMissing
		case err != nil:
			return nil, err
		case !info.Type.IsRegular() || info.Size != file.Size:
			reasons[index] = reasonWrongSize
		default:
			pieces = l.appendPieces(pieces, index)
		}
	}
	isFinal := func(fileIndex int) bool {
		return reasons[fileIndex] != reasonSkipped && reasons[fileIndex] != reasonEmbargoed && reasons[fileIndex] != reasonMissing
	}
	damaged, err := l.hashStoredPieces(ctx, sortUnique(pieces), isFinal, func(fileIndex int) (disk.File, error) {
		if !isFinal(fileIndex) { // A skipped or unfinished file has its part of the pieces that it shares.
			return l.OpenFile(l.getPartialPath(fileIndex), os.O_RDONLY, 0)
		}
		if reasons[fileIndex] != "" {
			return nil, fs.ErrNotExist
		}
		return l.OpenFile(l.getFinalPath(fileIndex), os.O_RDONLY, 0)
	})
	for _, piece := range l.excludeSpooledPieces(damaged, isFinal) {
		files := l.listFiles([]int{piece})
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

// excludeSpooledPieces returns those of damaged that do not verify with the partial files' bytes from the spool.
func (l *layout) excludeSpooledPieces(damaged []int, isFinal func(fileIndex int) bool) []int {
	_ = l.useFileAt(l.getStatePath(spoolFileName), os.O_RDONLY, 0, func(file disk.File) error { // An error excludes none.
		stored, buffer := newSpool(l.version, file), make([]byte, l.header.PieceSize)
		err := stored.scanSlots()
		damaged = slices.DeleteFunc(damaged, func(piece int) bool {
			if !stored.held.Has(piece) {
				return false
			}
			_, err := l.assemblePiece(piece, buffer[:l.header.PieceLength(piece)], func(extent manifest.Extent, data []byte) error {
				if !isFinal(extent.FileIndex) {
					return stored.readExtent(piece, extent, data)
				}
				err := l.useFileAt(l.getFinalPath(extent.FileIndex), os.O_RDONLY, 0, readInto(data, extent.FileOffset))
				l.restoreCiphertext(extent, data, true)
				return err
			})
			return err == nil
		})
		return err
	})
	return damaged
}
