// Package trace records what a node did, for the audit.
//
// Each run of a process writes one file of fixed-size events into the node's
// trace directory. An event survives SIGKILL once Record has returned. It is
// not synced, so it does not survive a loss of power. Events are in the order
// of the Record calls. A Recorder is safe for concurrent use, and a nil
// Recorder discards everything.
package trace

import (
	"encoding/binary"

	"pollen/internal/protocol/identity"
)

// Kind says what an Event records. The values are part of the file format.
type Kind uint8

// The comment on each kind lists the Event fields that it uses.
const (
	// ProcessStarted is the first event of a peer. Partner is its own member.
	ProcessStarted Kind = iota + 1
	// PieceRestored reports Length pieces of Content, from Piece on, found on disk.
	PieceRestored
	// StoreOpened follows the PieceRestored events of a start. Content has
	// Length pieces, and Sequence is its version.
	StoreOpened
	// PieceHeld reports that Piece of Content is held and may be announced.
	PieceHeld
	// PieceWithdrawn reports that Piece of Content is no longer held.
	PieceWithdrawn
	// Complete reports that Content is complete.
	Complete
	// SwapRequested reports that this peer asks Partner for Piece of Content in
	// swap Sequence.
	SwapRequested
	// SwapAgreed reports that in swap Sequence with Partner this peer gives
	// Piece and takes OtherPiece, both of Content.
	SwapAgreed
	// BlockSent is recorded before the write: Partner, Content, Sequence, Piece,
	// and Offset and Length in bytes.
	BlockSent
	// BlockReceived reports a verified block, with the fields of BlockSent.
	BlockReceived
	// PieceReceived reports the whole, verified Piece of Content from Partner in
	// swap Sequence. It is recorded before the store or the ledger learns of it.
	PieceReceived
	// PieceGranted reports the whole, verified Piece of Content, of Length bytes, from an origin.
	// It is recorded before the store learns of it.
	PieceGranted
	// PartnerBanned reports that Partner sent invalid data.
	PartnerBanned
	// OriginBytes reports Length bytes that an origin is about to write.
	OriginBytes
	// ChunkPublished reports that segment Sequence entered the stream, with a
	// deadline Length milliseconds later. It is media sequence OtherPiece of encoder run Offset.
	ChunkPublished
	// ChunkReady reports that segment Sequence is decoded and verified.
	ChunkReady
	// ChunkPlayed reports that segment Sequence was released to a player.
	ChunkPlayed
	// ChunkMissed reports that segment Sequence missed its deadline.
	ChunkMissed
	// HistoryLost reports that the peer has learned that its ledger lacks earlier records.
	HistoryLost
	// PieceRemoved is PieceWithdrawn for a piece whose files the member has asked to remove.
	PieceRemoved
	// KeyReceived reports that this process has the key of the embargo whose ID is Content.
	KeyReceived
	// SegmentNumbered precedes ChunkPublished, with the same identity. Viewers may count the segment even if none follows.
	SegmentNumbered
	// CountsOpened reports that a viewer owes the segments from Sequence on. Those that only a replaced
	// broadcaster knew of may be counted later, without ChunkMissed.
	CountsOpened
	// UploadSent is recorded before the write of Length bytes of Content's upload to an origin.
	UploadSent
	// Registered reports a session with a coordinator. Its dial began Sequence nanoseconds earlier.
	Registered
	// RegistrationEnded reports the end of that session.
	RegistrationEnded
	// TradingChanged reports that Offset is the new TradingState.
	TradingChanged
	// DiskSynced reports that a sync of the ledger or of received pieces began Sequence nanoseconds earlier.
	DiskSynced
	// PieceAssembled reports that Piece of Content, of Length bytes, is whole after its fragments arrived. It is
	// recorded before the store learns of it. The events of swaps and grants name a fragment by its wire.PieceID.
	PieceAssembled
	// FragmentRestored reports that the ledger has retained the fragment Piece of Content for a resumed swap.
	FragmentRestored

	kindLimit
)

// MatchedGrant is the Offset of a PieceGranted from matched rescue.
const MatchedGrant = 1

// TradingState is the furthest that any session of a peer has got. The values are part of the file format.
type TradingState uint32

// The trading states. A process starts with NoPartner.
const (
	NoPartner TradingState = iota
	// NoSwap means that no session has an open swap.
	NoSwap
	// AllSent means that only the partners' pieces of the open swaps are outstanding.
	AllSent
	// HasUnsent means that a requested or agreed swap has blocks left to send.
	HasUnsent
)

// Event is one record of a trace.
type Event struct {
	// Time is in nanoseconds since the Unix epoch. Record fills it in when it
	// is zero, from a clock that never steps within one run.
	Time       int64
	Content    uint64
	Sequence   uint64
	Piece      uint64
	OtherPiece uint64
	Partner    identity.MemberID
	Offset     uint32
	Length     uint32
	Kind       Kind
}

const (
	recordSize = 64
	kindOffset = recordSize - 1
	// fileMagic fills the start of a file's first record and states the version.
	fileMagic     = "pollen trace 1\n"
	fileExtension = ".trace"
)

// encodeRecord writes Kind last, so that a record cut short by SIGKILL has kind zero
// and reads as the end of the trace.
func (e *Event) encodeRecord(record []byte) {
	binary.LittleEndian.PutUint64(record[0:], uint64(e.Time))
	binary.LittleEndian.PutUint64(record[8:], e.Content)
	binary.LittleEndian.PutUint64(record[16:], e.Sequence)
	binary.LittleEndian.PutUint64(record[24:], e.Piece)
	binary.LittleEndian.PutUint64(record[32:], e.OtherPiece)
	binary.LittleEndian.PutUint32(record[40:], uint32(e.Partner))
	binary.LittleEndian.PutUint32(record[44:], e.Offset)
	binary.LittleEndian.PutUint32(record[48:], e.Length)
	record[kindOffset] = byte(e.Kind)
}

func decodeEvent(record []byte) Event {
	return Event{
		Time:       int64(binary.LittleEndian.Uint64(record[0:])),
		Content:    binary.LittleEndian.Uint64(record[8:]),
		Sequence:   binary.LittleEndian.Uint64(record[16:]),
		Piece:      binary.LittleEndian.Uint64(record[24:]),
		OtherPiece: binary.LittleEndian.Uint64(record[32:]),
		Partner:    identity.MemberID(binary.LittleEndian.Uint32(record[40:])),
		Offset:     binary.LittleEndian.Uint32(record[44:]),
		Length:     binary.LittleEndian.Uint32(record[48:]),
		Kind:       Kind(record[kindOffset]),
	}
}
