package store

import (
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// importer takes missing pieces from the files that are already on disk: retained
// ones, finalized ones that a correction cuts into other pieces, and unowned ones, as
// after a loss of the state directory or a manual copy.
type importer struct {
	*finder
	queue []int // ascending and not empty
	// copiesUnownedFiles defers the next batch until hashing ends, since that frees partial copies.
	copiesUnownedFiles bool
}

// findImportableFiles reports whether a file that lacks pieces has appeared or changed at
// its final path since the last call, as when the member moves it back or undoes an edit.
func (p *pack) findImportableFiles() bool {
	var files []int
	for index := range p.files {
		if p.files[index].missingCount > 0 {
			files = append(files, index)
		} else {
			p.files[index].importInfo = disk.Info{}
		}
	}
	return slices.Contains(mapFiles(p, files, func(index int) bool {
		info, err := p.inspectFinalPath(index)
		if err != nil {
			info = disk.Info{}
		}
		previous := p.files[index].importInfo
		p.files[index].importInfo = info
		return err == nil && info != previous
	}), true)
}

// planImport sets importer if a missing piece may be on disk, or in the contents of a patch.
func (p *pack) planImport(superseded []*version, contents map[int][]byte) error {
	return p.planImportOf(func(file *packFile) bool { return !file.isOmitted() }, superseded, contents)
}

func (p *pack) planImportOf(isIncluded func(*packFile) bool, superseded []*version, contents map[int][]byte) error {
	if p.record.held.IsFull() {
		return nil
	}
	equalFiles, returning := p.findEqualFiles(), p.findReturningFiles() // A returning file may be whole at its partial path.
	isSupplied := func(fileIndex int) bool {
		file := p.table.Files[fileIndex]
		return p.files[fileIndex].isFinalized() || contents[fileIndex] != nil || equalFiles[fileContents{file.Size, file.Digest}] != nil
	}
	layouts, err := p.readSupplierLayouts(superseded, slices.DeleteFunc(p.listFiles(slices.Collect(p.record.held.Missing())), isSupplied))
	if err != nil {
		return err
	}
	planned := &importer{finder: p.newFinder(layouts)}
	planned.contents, planned.equalFiles = contents, equalFiles
	for index := range p.files {
		file := &p.files[index]
		if !isIncluded(file) {
			continue
		}
		missing := p.appendPiecesIf(nil, index, false)
		if len(missing) > 0 && !isSupplied(index) && !file.isImportable() && !returning.Has(index) {
			if len(superseded) == 0 {
				continue
			}
			missing = planned.selectRetainedPieces(index, missing)
		}
		planned.queue = append(planned.queue, missing...)
		planned.copiesUnownedFiles = planned.copiesUnownedFiles || file.isImportable()
	}
	planned.queue = sortUnique(planned.queue)
	if len(planned.queue) > 0 {
		p.importer = planned
	}
	return nil
}

// fileContents identifies a file in any pack.
type fileContents struct {
	size   int64
	digest manifest.Digest
}

// findEqualFiles returns the paths at which other packs and the written list have the contents of the selected files that lack pieces.
// It includes the partial path of a finished file, where its pack may retain it meanwhile. What it cannot read is fetched.
func (p *pack) findEqualFiles() map[fileContents][]string {
	isMissing, paths := map[fileContents]bool{}, map[fileContents][]string{}
	for index, file := range p.table.Files {
		if p.files[index].missingCount > 0 && !p.files[index].isOmitted() && file.Digest != 0 {
			isMissing[fileContents{file.Size, file.Digest}] = true
		}
	}
	versions, _ := p.listAllVersions()
	layouts, _ := readLayouts(slices.DeleteFunc(versions, func(stored *version) bool { return stored.packName == p.packName }))
	for _, other := range layouts {
		for index, file := range other.table.Files {
			if contents := (fileContents{file.Size, file.Digest}); isMissing[contents] && other.getFile(index).isStored() {
				paths[contents] = append(paths[contents], other.getFile(index).listPaths()...)
			}
		}
	}
	written, _ := p.readWrittenList()
	for _, entry := range written.listEntries() {
		_, isInTable := p.findFile(entry.Path) // findImportableFiles finds the file at its own final path.
		if contents := (fileContents{entry.Size, entry.Digest}); isMissing[contents] && !isInTable && p.hasSizeOf(entry.Path, entry.Size) {
			paths[contents] = append(paths[contents], p.getOutputPath(entry.Path))
		}
	}
	return paths
}

// selectRetainedPieces returns those of a file's pieces that a superseded version may
// supply. The first and the last one can also be composed of files that were moved.
func (i *importer) selectRetainedPieces(fileIndex int, pieces []int) []int {
	if len(i.listPaths(fileIndex)) == 0 {
		return nil
	}
	var retained []tableFile
	for _, other := range i.matchedVersions {
		if index := other.matches[fileIndex]; index >= 0 && other.getFile(index).isStored() {
			retained = append(retained, other.getFile(index))
		}
	}
	file := i.getFile(fileIndex)
	return slices.DeleteFunc(pieces, func(piece int) bool {
		maySupply := func(other tableFile) bool { return !file.differsAt(piece, other) }
		return !file.isEdge(piece) && !slices.ContainsFunc(retained, maySupply)
	})
}

// countImportPieces returns the number of pieces that importBatch has yet to try. A
// nil pack has none.
func (p *pack) countImportPieces() int {
	if p == nil || p.importer == nil {
		return 0
	}
	return len(p.importer.queue)
}

// isImporting reports whether pieces from the disk are yet to be tried or committed.
func (p *pack) isImporting() bool {
	return p != nil && (p.countImportPieces()+len(p.imported) > 0 || p.deltas.isPreparing())
}

// importBatch writes the next queued pieces that verify, as if they had been
// received. The files that supply them are only read.
func (s *Store) importBatch() error {
	p := s.pack
	if p.countImportPieces() == 0 || p.importer.copiesUnownedFiles && p.hasUnhashedPartialFile() {
		return nil
	}
	// Only a commit lets a whole copy be hashed, and deletes a verified one.
	if p.importer.copiesUnownedFiles && p.verified.Count()+len(p.imported) > 0 && p.checkFreeSpace(maxSpaceReserve) != nil {
		return s.commitPending()
	}
	source := p.importer
	count := min(len(source.queue), hashBatchSize/p.header.PieceSize)
	pieces := source.queue[:count]
	source.queue = source.queue[count:]
	if len(source.queue) == 0 {
		p.importer = nil
	}

	clear(source.paths) // files may have moved since the last batch
	buffer := make([]byte, p.header.PieceSize)
	for _, piece := range slices.DeleteFunc(pieces, p.record.held.Has) {
		data := buffer[:p.header.PieceLength(piece)]
		proof, err := source.readPiece(piece, data)
		if err != nil {
			continue // It is fetched like any missing piece.
		}
		if err := s.WritePiece(piece, proof, data); err != nil {
			return err
		}
		p.imported = append(p.imported, piece)
	}
	return nil
}

// takeImported splits committed pieces into the imported and the received ones.
func (p *pack) takeImported(pieces []int) (imported, received []int) {
	if p == nil {
		return nil, pieces
	}
	if p.imported = append(p.imported, p.deltas.takeRebuilt()...); len(p.imported) == 0 {
		return nil, pieces
	}
	slices.Sort(p.imported)
	for _, piece := range pieces {
		if _, isImported := slices.BinarySearch(p.imported, piece); isImported {
			imported = append(imported, piece)
		} else {
			received = append(received, piece)
		}
	}
	p.imported = nil
	return imported, received
}
