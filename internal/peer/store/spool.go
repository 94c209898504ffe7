package store

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/merkle"
)

const (
	slotIndexSize = 4
	// drainBatchRatio bounds the data stored twice during a drain to this
	// fraction of the pack.
	drainBatchRatio = 100
)

// spool stores the pieces that arrive before the file table is whole. Each slot
// of its file is a piece index, a proof and the data. A slot verifies itself
// against the root, so the spool needs no record.
type spool struct {
	*version
	file disk.File
	held *bitmap.Bitmap // owned by Run

	mutex     sync.Mutex
	slots     map[int]int // by piece index
	slotCount int
}

// openSpool verifies every slot and makes the valid ones durable.
func openSpool(version *version) (*spool, error) {
	file, err := version.OpenFile(version.getStatePath(spoolFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	s := &spool{version: version, file: file, held: bitmap.New(version.header.PieceCount()), slots: map[int]int{}}
	if err := errors.Join(s.scanSlots(), file.Sync(), s.SyncDirectory(s.directory)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (s *spool) scanSlots() error {
	info, err := s.Lstat(s.getStatePath(spoolFileName))
	if err != nil || info.Size == 0 {
		return err
	}
	buffer := make([]byte, s.header.PieceSize)
	for ; s.getSlotOffset(s.slotCount) < info.Size; s.slotCount++ {
		if piece, _, err := s.readSlot(s.slotCount, buffer); err == nil {
			s.slots[piece] = s.slotCount
			s.held.Set(piece)
		} else if !errors.Is(err, merkle.ErrMismatch) {
			return err
		}
	}
	return nil
}

func (s *spool) getSlotOffset(slot int) int64 {
	return int64(slot) * int64(slotIndexSize+s.header.MaxProofSize()+s.header.PieceSize)
}

// readSlot reads a slot's data into buffer. A torn slot is merkle.ErrMismatch.
func (s *spool) readSlot(slot int, buffer []byte) (pieceIndex int, proof []byte, err error) {
	prefix := make([]byte, slotIndexSize+s.header.MaxProofSize())
	if _, err := s.file.ReadAt(prefix, s.getSlotOffset(slot)); err != nil && !errors.Is(err, io.EOF) {
		return 0, nil, err
	}
	pieceIndex = int(binary.LittleEndian.Uint32(prefix))
	data := buffer[:min(len(buffer), s.header.PieceLength(pieceIndex))]
	length, err := s.file.ReadAt(data, s.getSlotOffset(slot)+int64(len(prefix)))
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, nil, err
	}
	proof = prefix[slotIndexSize:][:s.header.ProofSize(pieceIndex)]
	return pieceIndex, proof, s.header.VerifyPiece(pieceIndex, proof, data[:length])
}

func (s *spool) writePiece(pieceIndex int, proof, data []byte) error {
	s.mutex.Lock()
	offset := s.getSlotOffset(s.slotCount)
	s.slots[pieceIndex] = s.slotCount
	s.slotCount++
	s.mutex.Unlock()
	prefix := append(binary.LittleEndian.AppendUint32(nil, uint32(pieceIndex)), proof...)
	if _, err := s.file.WriteAt(prefix, offset); err != nil {
		return err
	}
	_, err := s.file.WriteAt(data, offset+int64(slotIndexSize+s.header.MaxProofSize()))
	return err
}

func (s *spool) readPiece(pieceIndex int, data []byte) ([]byte, error) {
	s.mutex.Lock()
	slot := s.slots[pieceIndex]
	s.mutex.Unlock()
	storedIndex, proof, err := s.readSlot(slot, data)
	if err == nil && storedIndex != pieceIndex {
		err = merkle.ErrMismatch
	}
	return proof, err
}

func (s *spool) commitPieces(pieces []int) error {
	for _, piece := range pieces {
		s.held.Set(piece)
	}
	return s.file.Sync()
}

func (s *spool) close() error { return s.file.Close() }

func (s *spool) hasTable() bool {
	for piece := range s.header.TablePieceCount() {
		if !s.held.Has(piece) {
			return false
		}
	}
	return true
}

// extractLayout decodes the table's pieces and writes the table file.
func (s *spool) extractLayout() (*layout, error) {
	stream := make([]byte, s.header.DataOffset())
	for piece := range s.header.TablePieceCount() {
		if _, err := s.readPiece(piece, stream[s.header.PieceOffset(piece):]); err != nil {
			return nil, err
		}
	}
	return s.writeLayout(stream)
}

// drainInto moves the pieces into their files, last slot first, and truncates
// the spool after each batch is durable.
func (s *spool) drainInto(pack *pack) error {
	batchSize := 1 + s.header.PieceCount()/drainBatchRatio
	for end := s.slotCount; end > 0; end -= batchSize {
		start := max(0, end-batchSize)
		if err := s.copySlots(start, end, pack); err != nil {
			return err
		}
		if err := errors.Join(s.file.Truncate(s.getSlotOffset(start)), s.file.Sync()); err != nil {
			return err
		}
	}
	return nil
}

func (s *spool) copySlots(start, end int, pack *pack) error {
	buffer := make([]byte, s.header.PieceSize)
	var pieces []int
	for slot := start; slot < end; slot++ {
		piece, _, err := s.readSlot(slot, buffer)
		if err == nil && !pack.record.held.Has(piece) {
			pieces = append(pieces, piece)
			err = pack.displaceAndWrite(piece, buffer[:s.header.PieceLength(piece)])
		}
		if err != nil && !errors.Is(err, merkle.ErrMismatch) {
			return err
		}
	}
	return pack.commitPieces(sortUnique(pieces))
}

// keepPieces moves the slots of kept to the front, and truncates the others.
func (s *spool) keepPieces(kept *bitmap.Bitmap) error {
	buffer, slotCount := make([]byte, s.header.PieceSize), s.slotCount
	s.slotCount = 0
	for slot := range slotCount {
		piece, proof, err := s.readSlot(slot, buffer)
		if err == nil && kept.Has(piece) {
			err = errors.Join(s.writePiece(piece, proof, buffer[:s.header.PieceLength(piece)]), s.file.Sync())
		}
		if err != nil && !errors.Is(err, merkle.ErrMismatch) {
			return err
		}
	}
	return errors.Join(s.file.Truncate(s.getSlotOffset(s.slotCount)), s.file.Sync())
}
