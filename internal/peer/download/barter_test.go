package download

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/peer/entry"
	"pollen/internal/peer/swap"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

const barterPieceCount, heldPiece, soldPiece = 64, 5, 9

// openBarteringMember returns a download that holds heldPiece.
func openBarteringMember(t *testing.T) *swarm {
	t.Helper()
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "film"), make([]byte, (barterPieceCount-1)<<16), 0o600); err != nil {
		t.Fatal(err)
	}
	source, err := manifest.Build(t.Context(), directory, manifest.BuildOptions{PieceSize: 1 << 16, Published: time.Now(), Deadline: time.Now().Add(time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	download := openDownload(t, source)
	download.markRestored([]int{heldPiece})
	return download
}

func addNewcomer(t *testing.T, download *swarm, held *bitmap.Bitmap) *partner {
	t.Helper()
	p := addPartner(t, download)
	p.stats.IsNewPair = true
	if err := p.ApplyAnnouncement(newSnapshot(held).data); err != nil {
		t.Fatal(err)
	}
	return p
}

func proposePiece(t *testing.T, p *partner, piece int) (isAccepted bool) {
	t.Helper()
	if err := p.ApplyAnnouncement(wire.AppendUvarints(nil, 2*barterPieceCount+barterProposed, uint64(piece))); err != nil {
		t.Fatal(err)
	}
	return bytes.HasSuffix(p.Announce(), wire.AppendUvarints(nil, 2*barterPieceCount+barterAccepted, uint64(piece)))
}

func TestProposalIsAcceptedOnlyFromANewcomerForAPieceThatCanWait(t *testing.T) {
	download, empty := openBarteringMember(t), bitmap.New(barterPieceCount)
	p := addNewcomer(t, download, empty)
	for name, piece := range map[string]int{"held": heldPiece, "of the file table": 0} {
		if proposePiece(t, p, piece) {
			t.Errorf("a piece that is %s was accepted", name)
		}
	}
	if proposePiece(t, addNewcomer(t, download, bitmap.NewFull(barterPieceCount)), soldPiece) {
		t.Error("a partner with pieces was accepted")
	}
	if p.stats.IsNewPair = false; proposePiece(t, p, soldPiece) {
		t.Error("a pair that has swapped before was accepted")
	}
	if p.stats.IsNewPair = true; !proposePiece(t, p, soldPiece) || proposePiece(t, addNewcomer(t, download, empty), soldPiece) {
		t.Error("expected the piece to be reserved for the first newcomer alone")
	}
	if _, ok := p.PickFragment(time.Now(), swap.NoPiece); ok {
		t.Error("the partner of a newcomer requested first")
	}
	if actual, _ := p.PickFragment(time.Now(), wire.NewFragmentID(heldPiece, 3)); actual.Download != wire.NewFragmentID(soldPiece, 0) {
		t.Errorf("the answer is %x, expected the first fragment of piece %d", actual.Download, soldPiece)
	}
	if _, ok := p.PickFragment(time.Now(), wire.NewFragmentID(heldPiece, 16)); ok || download.picker.IsReserved(soldPiece) {
		t.Error("a request beyond the piece did not end the barter")
	}
}

func TestSilentNewcomerReservesAPieceOnlyBriefly(t *testing.T) {
	download := openBarteringMember(t)
	p, acceptedCount := addNewcomer(t, download, bitmap.New(barterPieceCount)), 0
	for ; acceptedCount <= maxAcceptedCount && proposePiece(t, p, soldPiece); acceptedCount++ {
		if download.planBarters(time.Now().Add(entry.SetupTimeout + time.Second)); download.picker.IsReserved(soldPiece) {
			t.Fatal("the piece is still reserved after the timeout")
		}
	}
	if acceptedCount != maxAcceptedCount {
		t.Errorf("%d proposals were accepted, expected %d", acceptedCount, maxAcceptedCount)
	}
}
