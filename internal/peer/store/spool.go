package store

import (
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"sync"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

const slotIndexSize = 4

// spool stores the pieces that arrive before the file table is whole, or that a file cannot take
// yet (drain.go). Each slot of its file is a piece index, a proof and the data. A slot
// verifies itself against the root, so the spool needs no record.
type spool struct {
	*version
	file disk.File
	held *bitmap.Bitmap // owned by Run

	mutex     sync.Mutex
	slots     map[int]int // by piece index
	slotCount int
}

func newSpool(version *version, file disk.File) *spool {
	return &spool{version: version, file: file, held: bitmap.New(version.header.PieceCount()), slots: map[int]int{}}
}

// openSpool verifies every slot and makes the valid ones durable.
func openSpool(version *version) (*spool, error) {
	file, err := version.OpenFile(version.getStatePath(spoolFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	s := newSpool(version, file)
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
	offset := s.getSlotOffset(s.allocateSlot(pieceIndex))
	prefix := append(binary.LittleEndian.AppendUint32(nil, uint32(pieceIndex)), proof...)
	if _, err := s.file.WriteAt(prefix, offset); err != nil {
		return err
	}
	_, err := s.file.WriteAt(data, offset+int64(slotIndexSize+s.header.MaxProofSize()))
	return err
}

func (s *spool) readPiece(pieceIndex int, data []byte) ([]byte, error) {
	slot, _ := s.findSlot(pieceIndex)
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

// addPiece writes a piece of layout, unless it has a slot.
func (s *spool) addPiece(layout *layout, pieceIndex int, data []byte) error {
	if _, exists := s.findSlot(pieceIndex); exists {
		return nil
	}
	proof, err := layout.tree.AppendProof(nil, pieceIndex, data)
	if err == nil {
		err = s.writePiece(pieceIndex, proof, data)
	}
	if err != nil {
		s.releaseSlot(pieceIndex)
	}
	return err
}

// readExtent fills data from the start of an extent of a piece, and verifies nothing.
func (s *spool) readExtent(pieceIndex int, extent manifest.Extent, data []byte) error {
	slot, _ := s.findSlot(pieceIndex)
	return readInto(data, s.getSlotOffset(slot)+int64(slotIndexSize+s.header.MaxProofSize()+extent.PieceOffset))(s.file)
}

func (s *spool) findSlot(pieceIndex int) (slot int, exists bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slot, exists = s.slots[pieceIndex]
	return slot, exists
}

// allocateSlot assigns the first free slot to a piece.
func (s *spool) allocateSlot(pieceIndex int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slot := s.slotCount
	if len(s.slots) < s.slotCount {
		isUsed := make([]bool, s.slotCount)
		for _, used := range s.slots {
			isUsed[used] = true
		}
		slot = slices.Index(isUsed, false)
	}
	s.slots[pieceIndex], s.slotCount = slot, max(s.slotCount, slot+1)
	return slot
}

// releaseSlot must not overlap a read of the piece.
func (s *spool) releaseSlot(pieceIndex int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.slots, pieceIndex)
}

func (s *spool) hasFreeSlot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.slots) < s.slotCount
}

// listPieces returns the pieces by descending slot. Like the methods below, it must not overlap any other call.
func (s *spool) listPieces() []int {
	return slices.SortedFunc(maps.Keys(s.slots), func(a, b int) int { return s.slots[b] - s.slots[a] })
}

// truncateFile durably deletes the free slots at the end.
func (s *spool) truncateFile() error {
	s.slotCount = 0
	for _, slot := range s.slots {
		s.slotCount = max(s.slotCount, slot+1)
	}
	return errors.Join(s.file.Truncate(s.getSlotOffset(s.slotCount)), s.file.Sync())
}

// compactSlots moves the last pieces to the free slots, and truncates the file.
func (s *spool) compactSlots() error {
	buffer := make([]byte, s.getSlotOffset(1))
	for _, piece := range s.listPieces() {
		if s.slots[piece] < len(s.slots) {
			break
		}
		length, err := s.file.ReadAt(buffer, s.getSlotOffset(s.slots[piece]))
		if err == nil || isDamage(err) { // The next read of a damaged piece withdraws it.
			_, err = s.file.WriteAt(buffer[:length], s.getSlotOffset(s.allocateSlot(piece)))
		}
		if err != nil {
			return err
		}
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	return s.truncateFile()
}

// useSpool calls use with the version's spool, unless its file is empty.
func (v *version) useSpool(use func(*spool) error) error {
	if info, _ := v.Lstat(v.getStatePath(spoolFileName)); info.Size == 0 {
		return nil
	}
	opened, err := openSpool(v)
	if err != nil {
		return err
	}
	return errors.Join(use(opened), opened.close())
}
