package swap

import "pollen/internal/protocol/wire"

// A request can ask the partner to omit the padding at the end of its piece. That swap is then unequal in bytes. What the
// partner has omitted beyond this side is its padding debt: lostBytes of a pair without a write-off. The debt thus survives
// a reconnection and uses the credit window, which therefore bounds the bytes that the pair has really sent.
//
// An omission lasts for one session. No ledger records it, so a resumed transfer has all of its bytes.

// A partner's padding debt is at most maxPaddingDebtPieces, and 1/paddingDebtDivisor of what it has
// delivered, which is half of the credit that it has earned (journal/omitted-padding.md).
const (
	maxPaddingDebtPieces = 2
	paddingDebtDivisor   = 2 * CreditDivisor
)

// RequestOmission asks the partner to omit up to paddingSize bytes of the piece that this side has just requested.
// After a write-off it asks for nothing, since this side may need all of its credit to send first.
func (s *Session) RequestOmission(paddingSize int) {
	request, isRequest := s.uncommitted[len(s.uncommitted)-1].(*wire.Request)
	if !isRequest || request.IsDelta || paddingSize == 0 || s.HasWriteOff() {
		return
	}
	// The partner delivers the earlier pieces first, so the limit may count them, unless DiscountZeros applies.
	debtBytes, deliveredBytes := s.lostBytes-s.paddingSurplus, s.deliveredBytes
	for sequence := max(s.received, s.resumed) + 1; sequence < request.Sequence; sequence++ {
		omittedSize := int64(s.downloadOmissions[sequence%MaxOpen])
		debtBytes += omittedSize
		deliveredBytes += int64(s.getEntry(sequence).PieceSize) - omittedSize
	}
	maxDebtBytes := min(maxPaddingDebtPieces*int64(s.getEntry(request.Sequence).PieceSize), deliveredBytes/paddingDebtDivisor)
	request.OmittedSize = int(max(min(int64(paddingSize), maxDebtBytes-debtBytes), 0))
	s.downloadOmissions[request.Sequence%MaxOpen] = int32(request.OmittedSize)
}

// CreditOmission lowers the partner's padding debt, after MarkSent of a piece's last block. paddingSize must count only omitted
// bytes that this side knows to be padding: a partner could get any others by a repetition of the transfer.
func (s *Session) CreditOmission(paddingSize int) { s.addPaddingDebt(-paddingSize) }

// IsResumed reports whether an earlier session agreed the swap at position.
func (s *Session) IsResumed(position Position) bool { return position.Sequence <= s.resumed }

// DiscountZeros follows MarkReceived of a resumed transfer that ends with zeroCount zeros, which must be fewer than its bytes.
// They earn no credit, so that a repetition never earns more than a first delivery that omitted them.
func (s *Session) DiscountZeros(zeroCount int) { s.deliveredBytes -= int64(zeroCount) }

func (s *Session) addPaddingDebt(byteCount int) {
	if s.lostPieces == 0 {
		debtBytes := s.lostBytes - s.paddingSurplus + int64(byteCount)
		s.lostBytes, s.paddingSurplus = max(debtBytes, 0), max(-debtBytes, 0)
	}
}
