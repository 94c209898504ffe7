package store

import (
	"cmp"
	"slices"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/delta"
	"pollen/internal/protocol/merkle"
)

const (
	// minDeltaFileSize is the size of the smallest file that has or is a base.
	minDeltaFileSize = 4 * merkle.BlockSize
	// maxSizeRatio limits how much larger or smaller than a new file a withdrawn one may be to become its base.
	maxSizeRatio = 2
	// candidateInterval is the number of pieces between two that are tried at the same distance from the end of their base.
	candidateInterval = 16
)

// deltaPlan prepares a deltaBase after the importer has finished, and imports the pieces that have moved as a whole. It belongs to Run.
type deltaPlan struct {
	deltaBase
	targets map[int]bool // the files that have a base, by index
	// pairs are yet to become ranges, and those to be added to builder. Until then no piece is requested.
	pairs   []deltaPair
	ranges  []baseRange
	builder *delta.IndexBuilder
	stack   []pieceCandidate // to be tried, last first
	rebuilt []int            // pieces that await their commit, and unlike pack.imported delay no request
}

// deltaPair is a file that lacks pieces, and one of its bases.
type deltaPair struct {
	fileIndex, baseIndex int
	baseSize             int64
}

// baseRange is the part of a base file before end.
type baseRange struct {
	start delta.Location
	end   int64
}

func (d *deltaPlan) isPreparing() bool { return d != nil && d.builder != nil }

func (d *deltaPlan) hasWork() bool { return d.isPreparing() || d != nil && len(d.stack) > 0 }

// planDeltas finds bases for the selected files that lack pieces and have none yet. A version that cannot be read supplies none.
func (p *pack) planDeltas(superseded []*layout.Version) {
	var targets []int
	for index, file := range p.Table.Files {
		// A change of the plaintext changes all of the ciphertext.
		mayHaveBase, hasBase := file.Size >= minDeltaFileSize && file.Encryption == nil, p.deltas != nil && p.deltas.targets[index]
		if p.isLacking(index) && mayHaveBase && !hasBase {
			targets = append(targets, index)
		}
	}
	for position := len(superseded) - 1; position >= 0 && len(targets) > 0; position-- {
		if older, err := superseded[position].ReadLayout(); err == nil {
			targets = p.addBases(older, targets)
		}
	}
}

func (p *pack) isLacking(fileIndex int) bool {
	return p.files[fileIndex].missingCount > 0 && !p.files[fileIndex].isOmitted()
}

// addBases pairs each of targets with its predecessor in older or, without one, with the withdrawn file that is
// nearest in size. It returns those that have got no base which was whole.
func (p *pack) addBases(older *layout.Layout, targets []int) []int {
	stored, _, err := pieces.DecodeRecordFile(older.Version)
	if err != nil {
		return targets
	}
	matches := p.Table.MatchFiles(older.Table)
	withdrawn := listWithdrawnFiles(older, matches)
	return slices.DeleteFunc(targets, func(index int) (isWhole bool) {
		file, oldIndex := p.GetFile(index), matches[index]
		if oldIndex < 0 {
			oldIndex, withdrawn = takeSimilarFile(withdrawn, file.Size)
		}
		if oldIndex < 0 {
			return false
		}
		base := older.GetFile(oldIndex)
		first, end := older.Header.PieceRange(base.File)
		heldCount := stored.Held.CountRange(first, end)
		hasEnoughData, isIdentical := base.Size >= minDeltaFileSize && heldCount > 0, base.Digest != 0 && !file.Differs(base.File)
		if !hasEnoughData || isIdentical || !pieces.IsStored(base) {
			return false
		}
		p.addBase(file, base)
		return heldCount == end-first
	})
}

// listWithdrawnFiles returns the files that are not in matches, by ascending size.
func listWithdrawnFiles(l *layout.Layout, matches []int) (files []layout.TableFile) {
	isMatched := bitmap.New(len(l.Table.Files))
	for _, index := range matches {
		if index >= 0 {
			isMatched.Set(index)
		}
	}
	for index := range isMatched.Missing() {
		files = append(files, l.GetFile(index))
	}
	slices.SortStableFunc(files, func(left, right layout.TableFile) int { return cmp.Compare(left.Size, right.Size) })
	return files
}

// takeSimilarFile removes the file that is nearest to size from files, which ascend by size. Its index is -1 if none is within maxSizeRatio.
func takeSimilarFile(files []layout.TableFile, size int64) (fileIndex int, remaining []layout.TableFile) {
	position, _ := slices.BinarySearchFunc(files, size, func(file layout.TableFile, size int64) int { return cmp.Compare(file.Size, size) })
	if position == len(files) || position > 0 && size-files[position-1].Size < files[position].Size-size {
		position--
	}
	if position < 0 || max(size, files[position].Size) > maxSizeRatio*min(size, files[position].Size) {
		return -1, files
	}
	fileIndex = files[position].Index
	return fileIndex, slices.Delete(files, position, position+1)
}

// addBase also queues a sample of the pieces of file at the same distance from the end of base, as after an edit near their start.
func (p *pack) addBase(file, base layout.TableFile) {
	if p.deltas == nil {
		p.deltas = &deltaPlan{targets: map[int]bool{}, deltaBase: deltaBase{
			Version: p.Version, layout: p.Layout, pieces: bitmap.New(p.Header.PieceCount()), candidates: make(chan pieceCandidate, maxQueuedCandidateCount),
		}}
	}
	d := p.deltas
	if !d.isPreparing() { // The published deltaBase shares them.
		d.builder, d.pieces = d.index.Extend(), d.pieces.Clone()
	}
	pair := deltaPair{file.Index, len(d.files), base.Size}
	d.targets[file.Index], d.pairs, d.files = true, append(d.pairs, pair), append(d.files, baseFile{paths: pieces.ListPaths(base)})
	first, end := p.Header.PieceRange(file.File)
	d.pieces.SetRange(first, end)
	for piece := end - 1; piece >= first && base.Size != file.Size; piece -= candidateInterval {
		d.stack = append(d.stack, pieceCandidate{piece, delta.Location{File: pair.baseIndex, Offset: p.Header.PieceOffset(piece) - file.End() + base.Size}})
	}
}

// runDeltaStep does a bounded part of the work of pack.deltas.
func (s *Store) runDeltaStep() error {
	if s.pack == nil || s.pack.deltas == nil || s.pack.importer != nil {
		return nil
	}
	d := s.pack.deltas
	for range len(d.candidates) {
		d.stack = append(d.stack, <-d.candidates)
	}
	defer func() { s.hasCandidates.Store(len(d.stack)+len(d.candidates) > 0) }()
	switch {
	case len(d.stack) > 0:
		return s.importCandidates(d)
	case len(d.pairs) > 0:
		for _, pair := range d.pairs {
			d.ranges = append(d.ranges, s.listUnusedRanges(pair)...)
		}
		d.pairs = nil
	case len(d.ranges) > 0:
		d.indexBatch()
	case d.isPreparing():
		d.index, d.builder = d.builder.Build(), nil
		s.deltaBase.Store(new(d.deltaBase))
	}
	return nil
}

// importCandidates writes the next candidates that verify, and queues their neighbours.
func (s *Store) importCandidates(d *deltaPlan) error {
	buffer, skipped := make([]byte, d.Header.PieceSize), s.Selection().Skipped
	for remainingBytes := hashBatchSize; remainingBytes > 0 && len(d.stack) > 0 && !s.IsBacklogFull(); {
		candidate := d.stack[len(d.stack)-1]
		d.stack = d.stack[:len(d.stack)-1]
		piece := candidate.piece
		if !d.pieces.Has(piece) || skipped.Has(piece) || s.isAccepted(piece) {
			continue
		}
		data := buffer[:d.Header.PieceLength(piece)]
		if remainingBytes -= len(data); d.newReader(candidate)(0, data) != nil {
			continue
		}
		proof, err := d.layout.Tree.AppendProof(nil, piece, data)
		if err != nil {
			continue
		}
		if err := s.WritePiece(piece, proof, data); err != nil {
			return err
		}
		d.stack = append(d.stack, candidate.move(d.Header, +1), candidate.move(d.Header, -1))
		if d.isPreparing() {
			s.pack.imported = append(s.pack.imported, piece)
		} else {
			d.rebuilt = append(d.rebuilt, piece)
		}
	}
	return nil
}

// listUnusedRanges returns the parts of a base that lie between those which have supplied whole pieces.
func (s *Store) listUnusedRanges(pair deltaPair) (ranges []baseRange) {
	header, file := s.config.Header, s.pack.Table.Files[pair.fileIndex]
	sizeChange := pair.baseSize - file.Size
	for piece, end := header.PieceRange(file); piece < end; piece++ {
		if s.isAccepted(piece) {
			continue
		}
		offset := header.PieceOffset(piece) - file.Offset
		low, high := max(offset+min(sizeChange, 0), 0), min(offset+int64(header.PieceSize)+max(sizeChange, 0), pair.baseSize)
		if last := len(ranges) - 1; last >= 0 && low <= ranges[last].end {
			ranges[last].end = high
		} else if low < high {
			ranges = append(ranges, baseRange{delta.Location{File: pair.baseIndex, Offset: low}, high})
		}
	}
	return ranges
}

// indexBatch skips what it cannot read, as beyond the end of a partial file.
func (d *deltaPlan) indexBatch() {
	next := &d.ranges[0]
	data := make([]byte, min(hashBatchSize, next.end-next.start.Offset))
	if d.readAt(next.start, data) == nil {
		d.builder.AddData(next.start, data)
	}
	if next.start = next.start.Add(len(data)); next.start.Offset == next.end {
		d.ranges = d.ranges[1:]
	}
}

// takeRebuilt returns and clears rebuilt. A nil plan has none.
func (d *deltaPlan) takeRebuilt() (pieceIndexes []int) {
	if d != nil {
		pieceIndexes, d.rebuilt = d.rebuilt, nil
	}
	return pieceIndexes
}

// releaseUnusedDeltas frees the index once no selected file needs it.
func (s *Store) releaseUnusedDeltas() {
	if d := s.pack.deltas; d != nil {
		for index := range d.targets {
			if s.pack.isLacking(index) {
				return
			}
		}
		s.cancelDeltas()
	}
}

func (s *Store) cancelDeltas() {
	s.pack.imported, s.pack.deltas = append(s.pack.imported, s.pack.deltas.takeRebuilt()...), nil
	s.deltaBase.Store(nil)
}
