package store

import (
	"slices"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
)

// importer takes missing pieces from the files that are already on disk: retained
// ones, finalized ones that a correction cuts into other pieces, and unowned ones, as
// after a loss of the state directory or a manual copy.
type importer struct {
	*pieces.Finder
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
		}
	}
	files = p.OmitFilesInEmptyDirectories(files)
	for index := range p.files {
		if _, isCandidate := slices.BinarySearch(files, index); !isCandidate {
			p.files[index].importInfo = disk.Info{}
		}
	}
	return slices.Contains(mapFiles(p, files, func(index int) bool {
		info, err := p.InspectFinalPath(index)
		if err != nil {
			info = disk.Info{}
		}
		previous := p.files[index].importInfo
		p.files[index].importInfo = info
		return err == nil && info != previous
	}), true)
}

// planImport sets importer if a missing piece may be on disk, or in the contents of a patch.
func (p *pack) planImport(superseded []*layout.Version, contents map[int][]byte) error {
	return p.planImportOf(func(file *packFile) bool { return !file.isOmitted() }, superseded, contents)
}

func (p *pack) planImportOf(isIncluded func(*packFile) bool, superseded []*layout.Version, contents map[int][]byte) error {
	if p.record.Held.IsFull() {
		return nil
	}
	equalFiles, returning := p.findEqualFiles(), lineage.FindReturningFiles(p.Layout) // A returning file may be whole at its partial path.
	isSupplied := func(fileIndex int) bool {
		file := p.Table.Files[fileIndex]
		return p.files[fileIndex].isFinalized() || contents[fileIndex] != nil || equalFiles[pieces.FileContents{Size: file.Size, Digest: file.Digest}] != nil
	}
	layouts, err := pieces.ReadSupplierLayouts(p.Layout, superseded, slices.DeleteFunc(p.ListFiles(slices.Collect(p.record.Held.Missing())), isSupplied))
	if err != nil {
		return err
	}
	planned := &importer{Finder: pieces.NewFinder(p.Layout, layouts)}
	planned.Contents, planned.EqualFiles = contents, equalFiles
	for index := range p.files {
		file := &p.files[index]
		if !isIncluded(file) {
			continue
		}
		missing := p.appendPiecesIf(nil, index, false)
		hasCurrentSource := func() bool { return isSupplied(index) || file.isImportable() || returning.Has(index) }
		if len(missing) > 0 && !hasCurrentSource() {
			if len(superseded) == 0 {
				continue
			}
			missing = planned.selectRetainedPieces(index, missing)
		}
		planned.queue = append(planned.queue, missing...)
		planned.copiesUnownedFiles = planned.copiesUnownedFiles || file.isImportable()
	}
	planned.queue = sorted.Unique(planned.queue)
	if len(planned.queue) > 0 {
		p.importer = planned
	}
	return nil
}

// findEqualFiles returns the paths at which other packs and the written list have the contents of the selected files that lack pieces.
// It includes the partial path of a finished file, where its pack may retain it meanwhile. What it cannot read is fetched.
func (p *pack) findEqualFiles() map[pieces.FileContents][]string {
	isMissing, paths := map[pieces.FileContents]bool{}, map[pieces.FileContents][]string{}
	for index, file := range p.Table.Files {
		if p.files[index].missingCount > 0 && !p.files[index].isOmitted() && file.Digest != 0 {
			isMissing[pieces.FileContents{Size: file.Size, Digest: file.Digest}] = true
		}
	}
	versions, _ := p.ListAllVersions()
	layouts, _ := layout.ReadLayouts(slices.DeleteFunc(versions, func(stored *layout.Version) bool { return stored.PackName == p.PackName }))
	for _, other := range layouts {
		for index, file := range other.Table.Files {
			if contents := (pieces.FileContents{Size: file.Size, Digest: file.Digest}); isMissing[contents] && pieces.IsStored(other.GetFile(index)) {
				paths[contents] = append(paths[contents], pieces.ListPaths(other.GetFile(index))...)
			}
		}
	}
	written, _ := ownership.ReadWrittenList(p.Location)
	for _, entry := range written.ListEntries() {
		_, isInTable := p.FindFile(entry.Path) // findImportableFiles finds the file at its own final path.
		if contents := (pieces.FileContents{Size: entry.Size, Digest: entry.Digest}); isMissing[contents] && !isInTable && p.HasSizeOf(entry.Path, entry.Size) {
			paths[contents] = append(paths[contents], p.GetOutputPath(entry.Path))
		}
	}
	return paths
}

// selectRetainedPieces returns those of a file's pieces that a superseded version may
// supply. The first and the last one can also be composed of files that were moved.
func (i *importer) selectRetainedPieces(fileIndex int, pieceIndexes []int) []int {
	if len(i.ListPaths(fileIndex)) == 0 {
		return nil
	}
	var retained []layout.TableFile
	for _, other := range i.MatchedVersions {
		if index := other.Matches[fileIndex]; index >= 0 && pieces.IsStored(other.GetFile(index)) {
			retained = append(retained, other.GetFile(index))
		}
	}
	file := i.GetFile(fileIndex)
	return slices.DeleteFunc(pieceIndexes, func(piece int) bool {
		maySupply := func(other layout.TableFile) bool { return !file.DiffersAt(piece, other) }
		return !file.IsEdge(piece) && !slices.ContainsFunc(retained, maySupply)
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
	// On a nearly full disk a commit comes first: it lets whole copies be hashed, and deletes the verified ones.
	if p.importer.copiesUnownedFiles && p.verified.Count()+len(p.imported) > 0 && p.CheckFreeSpace(space.MaxFreeBytes) != nil {
		return s.commitPending()
	}
	source := p.importer
	count := min(len(source.queue), hashBatchSize/p.Header.PieceSize)
	pieceIndexes := source.queue[:count]
	source.queue = source.queue[count:]
	if len(source.queue) == 0 {
		p.importer = nil
	}

	clear(source.Paths) // files may have moved since the last batch
	buffer := make([]byte, p.Header.PieceSize)
	for _, piece := range slices.DeleteFunc(pieceIndexes, p.record.Held.Has) {
		data := buffer[:p.Header.PieceLength(piece)]
		proof, err := source.ReadPiece(piece, data)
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
func (p *pack) takeImported(pieceIndexes []int) (imported, received []int) {
	if p == nil {
		return nil, pieceIndexes
	}
	if p.imported = append(p.imported, p.deltas.takeRebuilt()...); len(p.imported) == 0 {
		return nil, pieceIndexes
	}
	slices.Sort(p.imported)
	for _, piece := range pieceIndexes {
		if _, isImported := slices.BinarySearch(p.imported, piece); isImported {
			imported = append(imported, piece)
		} else {
			received = append(received, piece)
		}
	}
	p.imported = nil
	return imported, received
}
