package store

import (
	"slices"
	"sync/atomic"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/filestate"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
)

const maxRecentFiles = 10

// packFile is one file of the current version.
type packFile struct {
	// state is a filestate.State. Piece I/O reads it, so a change of isFinalized requires renameLock.
	state         atomic.Uint32
	decryptedSize atomic.Int64 // the length of the prefix that has no ciphertext
	missingCount  int32        // pieces
	preference    selection.Preference
	mustStay      bool // It has selection.PreferRemove, but is the member's own.
	stamp         edits.Stamp
	// hashedChecksum is Stamp.EdgeChecksum as of the file's last hashing, if hasHashedChecksum is set.
	hashedChecksum    uint32
	hasHashedChecksum bool
	info              disk.Info        // from before it was hashed
	dataVersion       disk.DataVersion // as of info
	importInfo        disk.Info        // of the final path, when an import from it was last planned
	duplicateInfo     disk.Info        // of the final path, before it was compared with the partial file
	removalInfo       disk.Info        // of the final path, before a removal last examined it
	editInfo          disk.Info        // of the final path, when a removal last found it edited
}

func (f *packFile) getState() filestate.State { return filestate.State(f.state.Load()) }

func (f *packFile) isFinalized() bool { return f.getState().IsFinalized() }

func (f *packFile) isOmitted() bool { return f.getState() == filestate.Omitted }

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
func (p *pack) applyEvent(fileIndex int, event filestate.Event) {
	file := &p.files[fileIndex]
	state := file.getState().GetNextState(event)
	if state == filestate.Partial && file.preference.IsSkipped() {
		state = state.GetNextState(filestate.EventSkipped)
	}
	if p.isWhole(fileIndex) {
		state = state.GetNextState(filestate.EventPiecesHeld)
	}
	if p.Table.Files[fileIndex].IsEmbargoed() {
		state = state.GetNextState(filestate.EventKeyMissing)
	}
	if previous := filestate.State(file.state.Swap(uint32(state))); previous != state {
		p.indexFile(fileIndex, state)
		// A file that was Verified already has a current entry in the written list, so only other entries can be stale.
		if state == filestate.Finished && (previous != filestate.Verified || p.hasOtherEntries) {
			p.isWrittenListStale = true
		}
	}
}

func (p *pack) isWhole(fileIndex int) bool {
	return p.files[fileIndex].missingCount == 0 && !p.spooled.hasFile(fileIndex)
}

func (p *pack) checkWhole(fileIndex int) {
	if p.isWhole(fileIndex) {
		p.applyEvent(fileIndex, filestate.EventPiecesHeld)
	}
}

func (p *pack) indexFile(fileIndex int, state filestate.State) {
	assign := func(set *bitmap.Bitmap, isMember bool) {
		if set.Clear(fileIndex); isMember {
			set.Set(fileIndex)
		}
	}
	switch path := p.Table.Files[fileIndex].Path; {
	case state == filestate.Finished:
		p.isSynced = false
		p.recentFiles = append([]string{path}, p.recentFiles[:min(len(p.recentFiles), maxRecentFiles-1)]...)
	case p.finished.Has(fileIndex):
		p.complete = false
		p.recentFiles = slices.DeleteFunc(slices.Clone(p.recentFiles), func(recent string) bool { return recent == path })
	}
	if state == filestate.Partial || state == filestate.Omitted {
		p.record.Owned.Clear(fileIndex)
	}
	delete(p.blocked, fileIndex)
	assign(p.queued, state.AwaitsHashing())
	p.stopHashing(fileIndex)
	assign(p.finalized, state.IsFinalized())
	assign(p.verified, state.AwaitsCommit())
	assign(p.embargoed, state == filestate.Embargoed)
	assign(p.intact, state.IsIntact())
	assign(p.finished, state == filestate.Finished)
}
