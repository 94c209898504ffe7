package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"pollen/internal/disk"
	"pollen/internal/manifest"
)

// pack stores pieces in the files of a layout. writePiece and readPiece are safe
// for concurrent use while renameLock is held shared; all else belongs to Run.
type pack struct {
	*layout
	renameLock  sync.Locker
	workerCount int
	handles     handleCache

	record        record
	recordFile    disk.File
	encodedRecord []byte

	files         []fileState
	queued        []int // file indexes, some of which may have left the stage
	hashing       []int
	verified      []int
	unhashed      []int // the remaining pieces of the files in hashing
	importQueue   []int // pieces that importable files may supply
	hashBuffers   [][]byte
	finishedCount int
	recentFiles   []string // shared with Status, so replaced and never modified
	complete      bool
}

func openPack(layout *layout, renameLock sync.Locker, workerCount int) (*pack, error) {
	record, err := layout.loadRecord()
	if err != nil {
		return nil, err
	}
	p := &pack{
		layout:      layout,
		renameLock:  new(sync.Mutex), // no piece I/O can reach the pack yet
		workerCount: workerCount,
		record:      record,
		files:       make([]fileState, len(layout.table.Files)),
		hashBuffers: make([][]byte, workerCount),
	}
	if p.recordFile, err = p.OpenFile(p.getStatePath(recordFileName), os.O_WRONLY, 0); err != nil {
		return nil, err
	}
	if err := p.locateFiles(); err != nil {
		return nil, errors.Join(err, p.close())
	}
	p.renameLock = renameLock
	return p, nil
}

// locateFiles finds each file under its partial or real name, without reading
// it, and withdraws the pieces of the files that are gone.
func (p *pack) locateFiles() error {
	if err := errors.Join(p.makePartialDirectory(), p.syncParents(p.partialDirectory, filepath.Dir(p.partialDirectory))); err != nil {
		return err
	}
	partialNames, err := p.ListDirectory(p.partialDirectory)
	if err != nil {
		return err
	}
	var lost, missing []int
	for index := range p.files {
		file := &p.files[index]
		_, isPartial := slices.BinarySearch(partialNames, strconv.Itoa(index))
		missing = p.appendPiecesIf(missing[:0], index, false)
		if file.missingCount = int32(len(missing)); len(missing) == 0 {
			p.queueFile(index)
		}
		if !isPartial {
			if file.placed, err = p.isPlaced(index); err != nil {
				return err
			}
		}
		if file.placed {
			lost = append(lost, missing...)
		} else if p.record.claimed.Clear(index); !isPartial {
			lost = p.appendPiecesIf(lost, index, true)
		}
	}
	_, err = p.withdrawPieces(lost)
	return err
}

// appendPiecesIf appends those of a file's pieces whose bit in the record is held.
func (p *pack) appendPiecesIf(pieces []int, fileIndex int, held bool) []int {
	for piece, end := p.header.PieceRange(p.table.Files[fileIndex]); piece < end; piece++ {
		if p.record.held.Has(piece) == held {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// isPlaced also accepts an unclaimed name if the file should be whole and has
// the right size. Such a file is only read, until its hashes earn the claim.
func (p *pack) isPlaced(fileIndex int) (bool, error) {
	if !p.record.claimed.Has(fileIndex) && (p.files[fileIndex].missingCount > 0 || !p.hasExpectedSize(fileIndex)) {
		return false, nil
	}
	return p.isRealFile(fileIndex)
}

func (p *pack) hasExpectedSize(fileIndex int) bool {
	_, err := p.inspectRealName(fileIndex)
	return err == nil
}

func (p *pack) getCurrentPath(fileIndex int) string {
	if p.files[fileIndex].placed {
		return p.getRealPath(fileIndex)
	}
	return p.getPartialPath(fileIndex)
}

// useFile calls use with an open file; createFlag is os.O_CREATE or zero. A
// placed file is read-only.
func (p *pack) useFile(fileIndex, createFlag int, use func(disk.File) error) error {
	return p.handles.useFile(fileIndex, func() (disk.File, error) {
		flag := os.O_RDWR | createFlag
		if p.files[fileIndex].placed {
			flag = os.O_RDONLY
		}
		return p.OpenFile(p.getCurrentPath(fileIndex), flag, p.getPermissions(fileIndex))
	}, use)
}

// writePiece needs no proof: the table's piece hashes yield every proof.
func (p *pack) writePiece(pieceIndex int, _, data []byte) error {
	for extent := range p.table.Extents(p.header, pieceIndex) {
		err := p.useFile(extent.FileIndex, os.O_CREATE, func(file disk.File) error {
			_, err := file.WriteAt(data[extent.PieceOffset:][:extent.Length], extent.FileOffset)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *pack) readPiece(pieceIndex int, data []byte) ([]byte, error) {
	return p.assemblePiece(pieceIndex, data, p.readExtent)
}

func (p *pack) readExtent(extent manifest.Extent, data []byte) error {
	return p.useFile(extent.FileIndex, 0, func(file disk.File) error {
		_, err := file.ReadAt(data, extent.FileOffset)
		return err
	})
}

// commitPieces syncs the pieces' files and then the record. The same record
// write carries the claims of the verified files.
func (p *pack) commitPieces(pieces []int) error {
	if p.verified = p.takeFiles(&p.verified, stageVerified); len(pieces)+len(p.verified) == 0 {
		return nil
	}
	if err := p.syncFiles(p.listFiles(pieces)); err != nil {
		return err
	}
	if err := p.claimNames(p.verified); err != nil {
		return err
	}
	for _, piece := range pieces {
		p.record.held.Set(piece)
		for extent := range p.table.Extents(p.header, piece) {
			if p.files[extent.FileIndex].missingCount--; p.files[extent.FileIndex].missingCount == 0 {
				p.queueFile(extent.FileIndex)
			}
		}
	}
	return p.saveRecord()
}

// syncFiles makes partial files and their names durable. It starts the
// writeback of all of them first, so that they share one journal commit.
func (p *pack) syncFiles(files []int) error {
	linked := true
	for _, index := range files {
		if err := p.useFile(index, 0, func(file disk.File) error { file.StartSync(); return nil }); err != nil {
			return err
		}
		linked, p.files[index].linked = linked && p.files[index].linked, true
	}
	for _, index := range slices.Backward(files) { // the last ones are still open
		if err := p.useFile(index, 0, disk.File.Sync); err != nil {
			return err
		}
	}
	if linked {
		return nil
	}
	return p.SyncDirectory(p.partialDirectory)
}

func (p *pack) saveRecord() error {
	p.encodedRecord = p.record.appendEncoding(p.encodedRecord[:0])
	return disk.WriteAndSync(p.recordFile, p.encodedRecord, 0)
}

func (p *pack) close() error {
	return errors.Join(p.handles.closeAll(), p.recordFile.Close())
}
