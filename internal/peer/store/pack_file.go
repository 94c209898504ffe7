package store

import (
	"slices"
	"sync/atomic"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
)

const maxRecentFiles = 10

// packFile is one file of the current version.
type packFile struct {
	// state is a fileState. Piece I/O reads it, so a change of isFinalized requires renameLock.
	state         atomic.Uint32
	decryptedSize atomic.Int64 // the length of the prefix that has no ciphertext
	missingCount  int32        // pieces
	preference    Preference
	mustStay      bool // It has PreferRemove, but is the member's own.
	metadata      verifiedMetadata
	info          disk.Info        // from before it was hashed
	dataVersion   disk.DataVersion // as of info
	importInfo    disk.Info        // of the final path, when an import from it was last planned
	duplicateInfo disk.Info        // of the final path, before it was compared with the partial file
	editInfo      disk.Info        // of the final path, when a removal last found it edited
}

func (f *packFile) getState() fileState { return fileState(f.state.Load()) }

func (f *packFile) isFinalized() bool { return f.getState().isFinalized() }

func (f *packFile) isOmitted() bool { return f.getState() == stateOmitted }

// isImportable reports whether findImportableFiles saw an unowned file of the right size.
func (f *packFile) isImportable() bool { return f.importInfo != disk.Info{} && !f.isFinalized() }

// fileSets indexes the files of a pack by their state.
type fileSets struct {
	// Together, these have the files that await hashing.
	queued                   *bitmap.Bitmap
	partialBatch, finalBatch hashBatch

	finalized *bitmap.Bitmap
	verified  *bitmap.Bitmap // await a commit
	embargoed *bitmap.Bitmap
	intact    *bitmap.Bitmap
	finished  *bitmap.Bitmap
	blocked   map[int]string // the path of the locked file, which may be a neighbour
}

func newFileSets(fileCount int) fileSets {
	newSet := func() *bitmap.Bitmap { return bitmap.New(fileCount) }
	return fileSets{newSet(), hashBatch{files: newSet()}, hashBatch{files: newSet()}, newSet(), newSet(), newSet(), newSet(), newSet(), map[int]string{}}
}

// applyEvent makes a transition, and then those that the file's preference and pieces imply.
func (p *pack) applyEvent(fileIndex int, event fileEvent) {
	file := &p.files[fileIndex]
	state := file.getState().getNextState(event)
	if state == statePartial && file.preference.IsSkipped() {
		state = state.getNextState(eventSkipped)
	}
	if p.isWhole(fileIndex) {
		state = state.getNextState(eventPiecesHeld)
	}
	if p.table.Files[fileIndex].IsEmbargoed() {
		state = state.getNextState(eventKeyMissing)
	}
	if previous := fileState(file.state.Swap(uint32(state))); previous != state {
		p.indexFile(fileIndex, state)
		// The entry of a verified file has just been written, so it can outdate only those of other files.
		p.isWrittenListStale = p.isWrittenListStale || state == stateFinished && (previous != stateVerified || p.hasOtherEntries)
	}
}

func (p *pack) isWhole(fileIndex int) bool {
	return p.files[fileIndex].missingCount == 0 && !p.spooled.hasFile(fileIndex)
}

func (p *pack) checkWhole(fileIndex int) {
	if p.isWhole(fileIndex) {
		p.applyEvent(fileIndex, eventPiecesHeld)
	}
}

func (p *pack) indexFile(fileIndex int, state fileState) {
	assign := func(set *bitmap.Bitmap, isMember bool) {
		if set.Clear(fileIndex); isMember {
			set.Set(fileIndex)
		}
	}
	switch path := p.table.Files[fileIndex].Path; {
	case state == stateFinished:
		p.isSynced = false
		p.recentFiles = append([]string{path}, p.recentFiles[:min(len(p.recentFiles), maxRecentFiles-1)]...)
	case p.finished.Has(fileIndex):
		p.complete = false
		p.recentFiles = slices.DeleteFunc(slices.Clone(p.recentFiles), func(recent string) bool { return recent == path })
	}
	if state == statePartial || state == stateOmitted {
		p.record.owned.Clear(fileIndex)
	}
	delete(p.blocked, fileIndex)
	assign(p.queued, state.awaitsHashing())
	p.stopHashing(fileIndex)
	assign(p.finalized, state.isFinalized())
	assign(p.verified, state.awaitsCommit())
	assign(p.embargoed, state == stateEmbargoed)
	assign(p.intact, state.isIntact())
	assign(p.finished, state == stateFinished)
}
