package swap

import (
	"math/rand/v2"
	"testing"

	"pollen/internal/protocol/wire"
)

// paddedPeer is one side of a pair whose piece IDs are their sizes of padding, modulo testPieceSize.
type paddedPeer struct {
	*Session
	partner *paddedPeer
	// paddedShare of its pieces have padding. If isFalsifying, it asks for the omission of bytes that are no padding.
	paddedShare  float64
	isFalsifying bool
	// The highest offsets, by swap number, that its transfers have reached with any bytes and with bytes that are no padding.
	sentBytes, sentDataBytes map[uint64]int
}

func sumBytes(offsets map[uint64]int) (total int) {
	for _, offset := range offsets {
		total += offset
	}
	return total
}

func getPaddingSize(piece wire.PieceID) int { return int(piece % testPieceSize) }

func (p *paddedPeer) requestPiece(random *rand.Rand) {
	piece := wire.PieceID(0)
	if random.Float64() < p.partner.paddedShare {
		piece = wire.PieceID(random.IntN(testPieceSize))
	}
	p.RequestPiece(Swap{Content: 1, PieceSize: testPieceSize, DownloadPiece: piece})
	p.RequestOmission(getPaddingSize(piece))
	if request, _ := p.uncommitted[len(p.uncommitted)-1].(*wire.Request); p.isFalsifying {
		request.OmittedSize, p.lostBytes = testPieceSize-1, 0
		p.downloadOmissions[request.Sequence%MaxOpen] = 0
	}
}

func (p *paddedPeer) sendBlock() (isSent bool) {
	position, ok := p.NextBlock()
	if !ok {
		return false
	}
	paddingSize := getPaddingSize(position.UploadPiece)
	end := min(position.Offset+wire.BlockSize, testPieceSize-position.OmittedSize)
	isLast := end == testPieceSize-position.OmittedSize
	if p.MarkSent(isLast); isLast {
		p.CreditOmission(min(position.OmittedSize, paddingSize))
	}
	p.partner.MarkReceived(end-position.Offset, isLast)
	p.sentBytes[position.Sequence] = max(p.sentBytes[position.Sequence], end)
	p.sentDataBytes[position.Sequence] = max(p.sentDataBytes[position.Sequence], min(end, testPieceSize-paddingSize))
	return true
}

// runPaddedPair runs random actions, with reconnections, and calls check after each.
func runPaddedPair(t *testing.T, seed uint64, first, second *paddedPeer, check func()) {
	random := rand.New(rand.NewPCG(seed, 0))
	first.Session, second.Session = openPair(t, nil, nil)
	first.partner, second.partner = second, first
	peers := []*paddedPeer{first, second}
	for _, peer := range peers {
		peer.sentBytes, peer.sentDataBytes = map[uint64]int{}, map[uint64]int{}
	}
	sessionLength, requestDepth := 10+random.IntN(2000), 1+random.IntN(MaxOpen/2)
	for range 4000 {
		switch peer := peers[random.IntN(2)]; {
		case random.IntN(sessionLength) == 0:
			first.Session, second.Session = openPair(t, first.Encode(), second.Encode())
		case random.IntN(4) == 0 && len(peer.Outstanding()) < requestDepth && len(peer.Unacknowledged()) < requestDepth+MaxBalance:
			peer.requestPiece(random)
			deliverControl(t, peer.Session, peer.partner.Session)
			deliverControl(t, peer.partner.Session, peer.Session)
			deliverControl(t, peer.Session, peer.partner.Session)
		case !peer.sendBlock() && peer.Sending() && !peer.partner.sendBlock():
			t.Fatalf("seed %d: deadlock of %+v and %+v", seed, peer.Session, peer.partner.Session)
		}
		check()
	}
}

// The data that a partner gets beyond the bytes that it has sent is within the credit window, and within a few pieces.
func TestOmittedPaddingKeepsReciprocityInBytes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		honest, other := &paddedPeer{paddedShare: float64(seed%2) / 8}, &paddedPeer{paddedShare: 1 / float64(1+seed%5), isFalsifying: seed%3 == 0}
		runPaddedPair(t, seed, honest, other, func() {
			receivedBytes := sumBytes(other.sentBytes)
			limit := min(wire.BlockSize+receivedBytes/CreditDivisor, (MaxBalance+maxPaddingDebtPieces)*testPieceSize)
			if actual := sumBytes(honest.sentDataBytes) - receivedBytes; actual > limit {
				t.Fatalf("seed %d: actual %d bytes given beyond the %d received, expected at most %d", seed, actual, receivedBytes, limit)
			}
		})
	}
}

func TestPairWithEqualPaddingOmitsMostOfIt(t *testing.T) {
	t.Parallel()
	var sentPaddingBytes, sentDataBytes int
	for seed := range uint64(60) {
		first, second := &paddedPeer{paddedShare: 0.032}, &paddedPeer{paddedShare: 0.032} // 1.6% of padding
		runPaddedPair(t, seed, first, second, func() {})
		sentDataBytes += sumBytes(first.sentDataBytes)
		sentPaddingBytes += sumBytes(first.sentBytes) - sumBytes(first.sentDataBytes)
	}
	if actual := float64(sentPaddingBytes) / float64(sentDataBytes); actual > 0.005 { // Each reconnection repeats the open transfers whole.
		t.Errorf("actual %.4f bytes of padding sent for each of data, expected at most 0.005", actual)
	}
}

func TestNoOmissionIsRequestedAfterAWriteOff(t *testing.T) {
	for partnerLostPieces, expected := range []int{wire.BlockSize, 0, 0} {
		first, _ := openTrustedPair(t)
		first.partnerLostPieces = uint64(partnerLostPieces)
		requestPieces(first, 1)
		first.RequestOmission(wire.BlockSize)
		if actual := int(first.downloadOmissions[first.lastRequested()%MaxOpen]); actual != expected {
			t.Errorf("partnerLostPieces %d: actual %d bytes omitted, expected %d", partnerLostPieces, actual, expected)
		}
	}
}

func TestPaddingDebtOfARecipientIsNoWriteOff(t *testing.T) {
	donor, recipient := openTrustedPair(t)
	donor.addPaddingDebt(testPieceSize)
	donor.RequestUnevenSwap(Swap{Content: 1, PieceSize: testPieceSize, DownloadPiece: 1000}, NewPackKey(0))
	deliverControl(t, donor, recipient)
	requestPieces(recipient, 1+ExtraPieceCount)
	deliverControl(t, recipient, donor)
	deliverControl(t, donor, recipient)
	closePair(t, donor, recipient)
	if donor.HasWriteOffBesidesDonation() {
		t.Errorf("the donor has a write-off besides its donation: %+v", donor.Account)
	}
}
