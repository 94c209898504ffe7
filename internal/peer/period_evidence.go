package peer

import (
	"errors"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func (p packProgress) hasFileTable() bool { return p.FileIndexes.Pending.Len() > 0 }

// isFileMissing reports whether the member is known to lack a file. One that has them all may still fetch a piece that a correction has moved.
func (p packProgress) isFileMissing(skipsFile bool) bool {
	return (skipsFile || p.FileIndexes.Pending.Count() > 0) && !p.IsImporting
}

// followMissingFiles updates MissingPaths with observed, the result of classifyProgress for pack, and returns wire.Period.FollowsLoss.
// A lack that is checked after the deadline shows one at the deadline only if the same file was missing then.
func (h *packHistory) followMissingFiles(pack packProgress, observed wire.Period) (followsLoss bool) {
	files := pack.FileIndexes
	if observed.Content != 0 {
		h.MissingPaths = nil
	}
	if observed.Content != 0 || len(files.Files) == 0 || pack.IsImporting {
		return false
	}
	var paths []uint32
	for _, index := range slices.AppendSeq(slices.Clone(files.Omitted), files.Pending.All()) {
		if !containsIndex(h.RemovedIndexes, index) && !containsIndex(files.TakenDown, index) {
			paths = append(paths, crc32.ChecksumIEEE([]byte(files.Files[index].Path)))
		}
	}
	if len(paths) == 0 {
		return false
	}
	slices.Sort(paths)
	kept := slices.DeleteFunc(slices.Clone(paths), func(path uint32) bool { _, isKept := slices.BinarySearch(h.MissingPaths, path); return !isKept })
	if followsLoss = len(kept) == 0 && len(h.MissingPaths) > 0; len(kept) == 0 {
		kept = paths
	}
	h.MissingPaths = kept
	return followsLoss
}

// inspectPacks returns a copy of packs with what decides whether a missing piece shows that the member lacks a file.
//
// mayHaveUnknownFiles is set for a pack that this process has yet to observe, if it has no file table and its directory is not
// empty. takedownSequence is current.Base().Sequence if the pack's store has applied each takedown that is due by its deadline.
// serverTime is a lower bound of the coordinator's clock.
func (p *Peer) inspectPacks(current *catalog.Catalog, packs []packProgress, serverTime time.Time) []packProgress {
	packs, state := slices.Clone(packs), p.takedowns.Load()
	_, takenDown := catalog.FindDueTakedowns(current.Takedowns, serverTime)
	for index, pack := range packs {
		if len(takenDown) > 0 {
			packs[index].omitTakenDownFiles(takenDown)
		}
		if pack.lacksPieces() && !pack.hasFileTable() && !p.receipts.getHistory(pack.Key()).isObserved {
			packs[index].mayHaveUnknownFiles = p.hasVisibleFiles(current, pack.Name)
		}
		_, dueDigests := catalog.FindDueTakedowns(current.Takedowns, pack.Manifest.Deadline)
		isApplied := func(saved takedown.Set) bool {
			return saved.ID == pack.FileIndexes.TakedownsID && saved.Covers(dueDigests)
		}
		if len(dueDigests) == 0 || state != nil && slices.ContainsFunc(state.saved, isApplied) {
			packs[index].takedownSequence = current.Base().Sequence
		}
	}
	return packs
}

// omitTakenDownFiles describes a pack that waits only for files with one of the ascending digests as if its store had taken them down.
// The store does so by the member's own clock, which may be slow.
func (p *packProgress) omitTakenDownFiles(digests []manifest.Digest) {
	files := &p.FileIndexes
	if !p.lacksPieces() || p.StorageError != nil || files.Pending.Count() == 0 || len(files.Files) == 0 {
		return
	}
	for index := range files.Pending.All() {
		if !files.Files[index].IsListedIn(digests) {
			return
		}
	}
	files.TakenDown = sorted.Unique(slices.AppendSeq(slices.Clone(files.TakenDown), files.Pending.All()))
	p.State, p.TakenDownFiles, files.Pending = wire.StatePartial, nil, *bitmap.New(len(files.Files))
	for _, index := range files.TakenDown {
		p.TakenDownFiles = append(p.TakenDownFiles, files.Files[index])
	}
}

// hasVisibleFiles reports whether the directory of the pack called packName may have anything but hidden files, as of Pollen or a file manager, and other packs.
func (p *Peer) hasVisibleFiles(current *catalog.Catalog, packName string) bool {
	names, err := p.config.Host.FS().ListDirectory(filepath.Join(p.config.OutputDirectory, packName))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return slices.ContainsFunc(names, func(name string) bool {
		_, isOtherPack := current.FindPack(name)
		return !strings.HasPrefix(name, ".") && !strings.EqualFold(name, "desktop.ini") && (packName != "" || !isOtherPack)
	})
}
