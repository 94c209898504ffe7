package store

import (
	"errors"
	"io/fs"
	"slices"
	"sync"

	"pollen/internal/peer/store/filestate"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/parallel"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/bitmap"
)

// A whole file is read back before it is finished. Files at their final paths, which are usable meanwhile and can be
// the whole pack after a restart, are hashed only while no other file awaits that.

const (
	// busyByteCount is the work for which more cores are worth their start.
	busyByteCount = 64 << 20
	// FileCost is the number of bytes whose download takes as much CPU time as that of one empty file.
	FileCost = 64 << 10
	// prefetchedStepCount is the number of steps in a batch that is prefetched. Only its first waits for the disk.
	prefetchedStepCount = 16
)

// hashBatch is a set of files that are hashed together, so that a piece which they share is hashed once.
type hashBatch struct {
	files  *bitmap.Bitmap // A file leaves it when its state changes.
	pieces []int          // ascending, and not yet hashed
}

func (b *hashBatch) addPieces(first, end int) {
	if count := len(b.pieces); count > 0 {
		first = max(first, b.pieces[count-1]+1)
	}
	for piece := first; piece < end; piece++ {
		b.pieces = append(b.pieces, piece)
	}
}

func (p *pack) isHashing(fileIndex int) bool {
	return p.partialBatch.files.Has(fileIndex) || p.finalBatch.files.Has(fileIndex)
}

func (p *pack) stopHashing(fileIndex int) {
	p.partialBatch.files.Clear(fileIndex)
	p.finalBatch.files.Clear(fileIndex)
}

// needsHashing reports whether verifyBatch or importBatch has work. A nil pack has none.
func (p *pack) needsHashing() bool {
	return p != nil && (p.queued.Count()+p.partialBatch.files.Count()+p.finalBatch.files.Count()+len(p.suspectPieces)+p.countImportPieces() > 0 || p.deltas.hasWork())
}

// hasUnhashedPartialFile reports whether a whole file that lacks its final path awaits its decryption or hashing.
func (p *pack) hasUnhashedPartialFile() bool {
	return p.partialBatch.files.Count() > 0 || p.queued.Difference(p.finalized).Count() > 0
}

// isBusy returns Status.IsBusy. A nil pack is not.
func (p *pack) isBusy() bool {
	if p == nil {
		return false
	}
	var byteCount int64
	for _, batch := range []hashBatch{p.partialBatch, p.finalBatch} {
		if batch.files.Count() > 0 {
			byteCount += p.Header.PieceOffset(len(batch.pieces))
		}
	}
	for index := range p.queued.All() {
		if byteCount += p.Table.Files[index].Size + FileCost; byteCount >= busyByteCount {
			break
		}
	}
	return byteCount >= busyByteCount
}

// verifyBatch reads back the next part of the whole files, and returns the
// damaged pieces. Files finish only in a call that found no damage, so the
// caller has withdrawn every damaged piece by then.
func (p *pack) verifyBatch() (damaged []int, err error) {
	batch := &p.finalBatch
	if p.hasUnhashedPartialFile() {
		batch = &p.partialBatch
	} else if len(p.suspectPieces) > 0 {
		return p.verifySuspectPieces()
	}
	if batch.files.Count() == 0 {
		if damaged, err = p.startHashing(batch); len(damaged) > 0 || err != nil {
			return damaged, err
		}
	}
	count := min(len(batch.pieces), p.countBatchPieces())
	var prefetcher sync.WaitGroup
	if workerCount := p.countPrefetchWorkers(batch); workerCount > 0 {
		prefetcher.Go(func() { p.prefetchPieces(batch.pieces[count:min(2*count, len(batch.pieces))], workerCount) })
	}
	damaged, err = p.findDamage(batch.pieces[:count])
	prefetcher.Wait()
	if batch.pieces = batch.pieces[count:]; len(batch.pieces) > 0 {
		p.addSuspectPieces(p.ListFiles(damaged), batch.pieces[0])
	}
	if len(damaged)+len(batch.pieces) > 0 || err != nil {
		return damaged, err
	}
	files := slices.Collect(batch.files.All())
	for _, index := range files {
		if p.applyEvent(index, filestate.EventHashed); p.embargoed.Has(index) {
			p.hashedFiles[p.Table.Files[index].Path] = hashedFile{}
		}
	}
	return nil, p.recordFinishedFiles(slices.DeleteFunc(files, func(index int) bool { return !p.finished.Has(index) })...)
}

// addSuspectPieces schedules the hashing of the pieces of files from firstPiece on. Those files have damage or
// an edit and are not whole, so no batch would find their other damaged pieces before the repair ends.
func (p *pack) addSuspectPieces(files []int, firstPiece int) {
	if len(files) == 0 {
		return
	}
	var added []int
	for _, index := range files {
		added = p.AppendPieces(added, index)
	}
	p.suspectPieces = sorted.Unique(append(p.suspectPieces, slices.DeleteFunc(added, func(piece int) bool { return piece < firstPiece })...))
}

// verifySuspectPieces returns the damaged ones among the next suspectPieces. It skips those whose files are whole again.
func (p *pack) verifySuspectPieces() (damaged []int, err error) {
	count := min(len(p.suspectPieces), p.countBatchPieces())
	next := slices.DeleteFunc(slices.Clone(p.suspectPieces[:count]), func(piece int) bool {
		return !p.record.Held.Has(piece) || !slices.ContainsFunc(p.ListFiles([]int{piece}), func(index int) bool { return !p.isWhole(index) })
	})
	p.suspectPieces = p.suspectPieces[count:]
	return p.findDamage(next)
}

// countPrefetchWorkers is zero for new files, which are still in the page cache.
func (p *pack) countPrefetchWorkers(batch *hashBatch) int {
	if !disk.SupportsPrefetch || batch != &p.finalBatch {
		return 0
	}
	return p.countHashWorkers() / 2
}

func (p *pack) prefetchPieces(pieces []int, workerCount int) {
	extents := p.ListExtents(pieces...)
	_ = parallel.Run(disk.LimitOpenFiles(workerCount), len(extents), func(_, position int) error { // The hashing meets any error again.
		extent := extents[position]
		return p.useFile(extent.FileIndex, 0, func(file disk.File) error {
			disk.Prefetch(file, extent.FileOffset, int64(extent.Length))
			return nil
		})
	})
}

// startHashing fills batch with queued files. It returns the pieces of files that are gone.
func (p *pack) startHashing(batch *hashBatch) (lost []int, err error) {
	batch.pieces = nil
	hasUnlockingFile := slices.ContainsFunc(p.encryptedFiles, func(index int) bool { return p.queued.Has(index) && p.isUnlocking(index) })
	candidates := p.queued.Clone()
	if batch == &p.partialBatch {
		candidates = p.queued.Difference(p.finalized)
	}
	pieceLimit := p.countBatchPieces()
	if p.countPrefetchWorkers(batch) > 0 {
		pieceLimit *= prefetchedStepCount
	}
	for index := range candidates.All() {
		if len(batch.pieces) >= pieceLimit {
			break
		}
		if p.mayHaveCiphertext(index) || hasUnlockingFile && !p.isUnlocking(index) { // Decrypted files of a released embargo are hashed before all others.
			continue
		}
		err := p.prepareFile(index)
		p.queued.Clear(index)
		batch.files.Set(index)
		p.files[index].hasHashedChecksum = false
		switch {
		case err == nil && p.isAlreadyHashed(index):
		case err == nil:
			batch.addPieces(p.Header.PieceRange(p.Table.Files[index]))
		case errors.Is(err, fs.ErrNotExist) && p.Table.Files[index].Size > 0:
			lost = p.AppendPieces(lost, index)
		case disk.IsInaccessible(err):
			p.blockFile(index)
		default:
			return nil, err
		}
	}
	return lost, nil
}
