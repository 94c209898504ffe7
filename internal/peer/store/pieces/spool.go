package pieces

import (
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"sync"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

const slotIndexSize = 4

// Spool stores the pieces that arrive before the file table is whole, or that a file cannot take
// yet. Each slot of its file is a piece index, a proof and the data. A slot
// verifies itself against the root, so the spool needs no record.
type Spool struct {
	*layout.Version
	File disk.File
	Held *bitmap.Bitmap // owned by Run

	mutex     sync.Mutex
	slots     map[int]int // by piece index
	slotCount int
}

// NewSpool returns an empty spool on file, which may be read-only. ScanSlots loads it.
func NewSpool(version *layout.Version, file disk.File) *Spool {
	return &Spool{Version: version, File: file, Held: bitmap.New(version.Header.PieceCount()), slots: map[int]int{}}
}

// OpenSpool verifies every slot and makes the valid ones durable.
func OpenSpool(version *layout.Version) (*Spool, error) {
	file, err := version.OpenFile(version.GetStatePath(layout.SpoolFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	s := NewSpool(version, file)
	if err := errors.Join(s.ScanSlots(), file.Sync(), s.SyncDirectory(s.Directory)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

// ScanSlots verifies every slot, and adds the valid ones to Held. It writes nothing.
func (s *Spool) ScanSlots() error {
	info, err := s.Lstat(s.GetStatePath(layout.SpoolFileName))
	if err != nil || info.Size == 0 {
		return err
	}
	buffer := make([]byte, s.Header.PieceSize)
	for ; s.getSlotOffset(s.slotCount) < info.Size; s.slotCount++ {
		if piece, _, err := s.readSlot(s.slotCount, buffer); err == nil {
			s.slots[piece] = s.slotCount
			s.Held.Set(piece)
		} else if !errors.Is(err, merkle.ErrMismatch) {
			return err
		}
	}
	return nil
}

func (s *Spool) getSlotOffset(slot int) int64 {
	return int64(slot) * int64(slotIndexSize+s.Header.MaxProofSize()+s.Header.PieceSize)
}

// readSlot reads a slot's data into buffer. A torn slot is merkle.ErrMismatch.
func (s *Spool) readSlot(slot int, buffer []byte) (pieceIndex int, proof []byte, err error) {
	prefix := make([]byte, slotIndexSize+s.Header.MaxProofSize())
	if _, err := s.File.ReadAt(prefix, s.getSlotOffset(slot)); err != nil && !errors.Is(err, io.EOF) {
		return 0, nil, err
	}
	pieceIndex = int(min(binary.LittleEndian.Uint32(prefix), manifest.MaxPieceCount)) // A torn index may not fit 31 bits.
	data := buffer[:min(len(buffer), s.Header.PieceLength(pieceIndex))]
	length, err := s.File.ReadAt(data, s.getSlotOffset(slot)+int64(len(prefix)))
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, nil, err
	}
	proof = prefix[slotIndexSize:][:s.Header.ProofSize(pieceIndex)]
	return pieceIndex, proof, s.Header.VerifyPiece(pieceIndex, proof, data[:length])
}

// WritePiece stores a piece in a free slot. It is durable after CommitPieces.
func (s *Spool) WritePiece(pieceIndex int, proof, data []byte) error {
	offset := s.getSlotOffset(s.allocateSlot(pieceIndex))
	prefix := append(binary.LittleEndian.AppendUint32(nil, uint32(pieceIndex)), proof...)
	if _, err := s.File.WriteAt(prefix, offset); err != nil {
		return err
	}
	_, err := s.File.WriteAt(data, offset+int64(slotIndexSize+s.Header.MaxProofSize()))
	return err
}

// ReadPiece fills and verifies data, and returns the proof.
func (s *Spool) ReadPiece(pieceIndex int, data []byte) ([]byte, error) {
	slot, _ := s.findSlot(pieceIndex)
	storedIndex, proof, err := s.readSlot(slot, data)
	if err == nil && storedIndex != pieceIndex {
		err = merkle.ErrMismatch
	}
	return proof, err
}

// CommitPieces adds written pieces to Held, and syncs the file.
func (s *Spool) CommitPieces(pieces []int) error {
	for _, piece := range pieces {
		s.Held.Set(piece)
	}
	return s.File.Sync()
}

// Close closes the file without syncing it.
func (s *Spool) Close() error { return s.File.Close() }

// HasTable reports whether Held has every piece of the file table.
func (s *Spool) HasTable() bool {
	for piece := range s.Header.TablePieceCount() {
		if !s.Held.Has(piece) {
			return false
		}
	}
	return true
}

// ExtractLayout decodes the table's pieces and writes the table file.
func (s *Spool) ExtractLayout() (*layout.Layout, error) {
	stream := make([]byte, s.Header.DataOffset())
	for piece := range s.Header.TablePieceCount() {
		if _, err := s.ReadPiece(piece, stream[s.Header.PieceOffset(piece):]); err != nil {
			return nil, err
		}
	}
	return s.WriteLayout(stream)
}

// AddPiece writes a piece of layout, unless it has a slot.
func (s *Spool) AddPiece(packLayout *layout.Layout, pieceIndex int, data []byte) error {
	if _, exists := s.findSlot(pieceIndex); exists {
		return nil
	}
	proof, err := packLayout.Tree.AppendProof(nil, pieceIndex, data)
	if err == nil {
		err = s.WritePiece(pieceIndex, proof, data)
	}
	if err != nil {
		s.ReleaseSlot(pieceIndex)
	}
	return err
}

// ReadExtent fills data from the start of an extent of a piece, and verifies nothing.
func (s *Spool) ReadExtent(pieceIndex int, extent manifest.Extent, data []byte) error {
	slot, _ := s.findSlot(pieceIndex)
	return s.readAt(data, s.getSlotOffset(slot)+int64(slotIndexSize+s.Header.MaxProofSize()+extent.PieceOffset))
}

// readAt classifies an I/O error with layout.Location.RetryRead.
func (s *Spool) readAt(data []byte, offset int64) error {
	if _, err := s.File.ReadAt(data, offset); !disk.IsMediumError(err) {
		return err
	}
	return s.RetryRead(func() error { return fileio.ReadAt(s.FS, s.GetStatePath(layout.SpoolFileName), data, offset) })
}

func (s *Spool) findSlot(pieceIndex int) (slot int, exists bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slot, exists = s.slots[pieceIndex]
	return slot, exists
}

// allocateSlot assigns the first free slot to a piece.
func (s *Spool) allocateSlot(pieceIndex int) int {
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

// ReleaseSlot must not overlap a read of the piece.
func (s *Spool) ReleaseSlot(pieceIndex int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.slots, pieceIndex)
}

// HasFreeSlot reports whether CompactSlots would shorten the file.
func (s *Spool) HasFreeSlot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.slots) < s.slotCount
}

// ListPieces returns the pieces by descending slot. Like the methods below, it must not overlap any other call.
func (s *Spool) ListPieces() []int {
	return slices.SortedFunc(maps.Keys(s.slots), func(a, b int) int { return s.slots[b] - s.slots[a] })
}

// TruncateFile durably deletes the free slots at the end.
func (s *Spool) TruncateFile() error {
	s.slotCount = 0
	for _, slot := range s.slots {
		s.slotCount = max(s.slotCount, slot+1)
	}
	return errors.Join(s.File.Truncate(s.getSlotOffset(s.slotCount)), s.File.Sync())
}

// CompactSlots moves the last pieces to the free slots, and truncates the file.
func (s *Spool) CompactSlots() error {
	buffer := make([]byte, s.getSlotOffset(1))
	for _, piece := range s.ListPieces() {
		if s.slots[piece] < len(s.slots) {
			break
		}
		clear(buffer) // The last slot may be short.
		err := s.readAt(buffer, s.getSlotOffset(s.slots[piece]))
		if err == nil || fileio.IsDamage(err) { // The next read of a damaged piece withdraws it.
			_, err = s.File.WriteAt(buffer, s.getSlotOffset(s.allocateSlot(piece)))
		}
		if err != nil {
			return err
		}
	}
	if err := s.File.Sync(); err != nil {
		return err
	}
	return s.TruncateFile()
}

// UseSpool calls use with the version's spool, unless its file is empty.
func UseSpool(v *layout.Version, use func(*Spool) error) error {
	if info, _ := v.Lstat(v.GetStatePath(layout.SpoolFileName)); info.Size == 0 {
		return nil
	}
	opened, err := OpenSpool(v)
	if err != nil {
		return err
	}
	return errors.Join(use(opened), opened.Close())
}

// SpoolPieces durably copies pieces into the spool, before their files are overwritten or
// deleted. It also looks in the files of others, and omits the pieces that are wrong, in a bad sector, or locked twice.
func SpoolPieces(l *layout.Layout, pieces []int, others ...*layout.Layout) error {
	if len(pieces) == 0 {
		return nil
	}
	spool, err := OpenSpool(l.Version)
	if err != nil {
		return err
	}
	reader, buffer := NewFinder(l, others), make([]byte, l.Header.PieceSize)
	for _, piece := range slices.DeleteFunc(pieces, spool.Held.Has) {
		data := buffer[:l.Header.PieceLength(piece)]
		var proof []byte
		readPiece := func() (err error) {
			proof, err = reader.ReadPiece(piece, data)
			return err
		}
		err := l.RetryRead(readPiece)
		if disk.IsInaccessible(err) { // A lock may be transient.
			err = l.RetryRead(readPiece)
		}
		if fileio.IsDamage(err) || disk.IsInaccessible(err) {
			continue
		}
		if err == nil {
			err = spool.WritePiece(piece, proof, data)
		}
		if err != nil {
			return errors.Join(err, spool.Close())
		}
	}
	return errors.Join(spool.File.Sync(), spool.Close(), l.FindOutput()) // The files of an unplugged drive are missing, but not lost.
}

// TrimSpool durably reduces a spool that is not open to the pieces in kept and those of the file table.
func TrimSpool(v *layout.Version, kept *bitmap.Bitmap) error {
	return UseSpool(v, func(spool *Spool) error {
		deleted := slices.DeleteFunc(Subtract(spool.Held, kept), func(piece int) bool { return piece < v.Header.TablePieceCount() })
		if err := ClearHeldPieces(v, deleted); err != nil {
			return err
		}
		for _, piece := range deleted {
			spool.ReleaseSlot(piece)
		}
		return spool.CompactSlots()
	})
}

// Subtract returns the ascending indexes that minuend has and subtrahend lacks.
func Subtract(minuend, subtrahend *bitmap.Bitmap) []int {
	return slices.Collect(minuend.Difference(subtrahend).All())
}
