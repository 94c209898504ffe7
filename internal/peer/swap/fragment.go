package swap

import (
	"math"
	"slices"

	"pollen/internal/protocol/merkle"
	"pollen/internal/protocol/wire"
)

// An entry swap is an ordinary log entry whose two pieces are fragments. A fragment is swapped only for a fragment.
// A newcomer has its fragments only in memory, so its record retains those that a later session may have to send.

// maxRetainedCount covers the requested swap and the one before it, which the partner's answer acknowledges.
const maxRetainedCount = 2

// RetainedFragment is a newcomer's upload of an entry swap, with the proof of merkle.CutResumedFragment.
type RetainedFragment struct {
	ID wire.PieceID
	merkle.Fragment
}

// RetainFragment adds the upload of the entry swap that this side has just requested to the record.
func (a *Account) RetainFragment(fragment RetainedFragment) {
	a.retained = append(slices.Clone(a.retained[max(len(a.retained)+1-maxRetainedCount, 0):]), fragment)
}

// FindRetainedFragment returns an earlier argument of RetainFragment.
func (a *Account) FindRetainedFragment(id wire.PieceID) (_ merkle.Fragment, isFound bool) {
	if index := slices.IndexFunc(a.retained, func(fragment RetainedFragment) bool { return fragment.ID == id }); index >= 0 {
		return a.retained[index].Fragment, true
	}
	return merkle.Fragment{}, false
}

// prependFragments returns record unchanged once no entry swap is open.
func (a *Account) prependFragments(record []byte) []byte {
	if len(a.retained) == 0 || !slices.ContainsFunc(a.log, func(entry Swap) bool { return entry.DownloadPiece.IsFragment() }) {
		return record
	}
	prefix := wire.AppendUvarints(nil, newcomerRecordVersion, uint64(len(a.retained)))
	for _, fragment := range a.retained {
		prefix = append(append(wire.AppendUvarints(prefix, uint64(fragment.ID), uint64(len(fragment.Proof))), fragment.Proof...), fragment.Data...)
	}
	return append(prefix, record...)
}

// StripFragments returns a stored record without its retained fragments, and whether it had any.
func StripFragments(record []byte) (stripped []byte, hadFragments bool) {
	retained, stripped := cutFragments(record)
	return stripped, len(retained) > 0
}

// cutFragments undoes prependFragments. It returns a malformed record unchanged, whose version DecodeAccount refuses.
func cutFragments(record []byte) (retained []RetainedFragment, rest []byte) {
	if len(record) == 0 || record[0] != newcomerRecordVersion {
		return nil, record
	}
	cursor := wire.NewCursor(record[1:])
	retained = make([]RetainedFragment, cursor.ReadUvarint(maxRetainedCount))
	for index := range retained {
		retained[index].ID = wire.PieceID(cursor.ReadUvarint(math.MaxUint64))
		retained[index].Proof = cursor.ReadBytes(int(cursor.ReadUvarint(uint64(len(record)))))
		retained[index].Data = cursor.ReadBytes(merkle.FragmentSize)
	}
	if cursor.Len() == 0 {
		return nil, record
	}
	return retained, cursor.ReadBytes(cursor.Len())
}

// IsUnused reports whether the pair has never agreed a swap, and this side has requested none.
func (a *Account) IsUnused() bool { return a.lastRequested() == 0 }

// hasSameUnit reports whether answer and this side's oldest unanswered request are both fragments, or both pieces.
func (a *Account) hasSameUnit(answer wire.PieceID) bool {
	return answer.IsFragment() == a.Unanswered()[0].DownloadPiece.IsFragment()
}

// CrossesOtherUnit reports whether request has crossed one of this side with the same number, of which one is for a
// fragment and the other for a piece. They agree no swap: each side takes the other's request for a Reject.
func (a *Account) CrossesOtherUnit(request *wire.Request) bool {
	return request.Sequence == a.agreed+1 && a.lastRequested() > a.agreed && request.Piece != NoPiece && !a.hasSameUnit(request.Piece)
}
