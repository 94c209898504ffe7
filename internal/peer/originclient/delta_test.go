package originclient

import (
	"testing"

	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// importingConsumer answers no offer.
type importingConsumer struct {
	Consumer
	DeltaConsumer
}

func (importingConsumer) AwaitsDeltaBase(int) bool { return true }

func TestEachGrantOfAPieceThatIsOfferedTwiceHasItsProof(t *testing.T) {
	s := (&link{client: &client{Config: Config{Consumer: importingConsumer{}}, header: manifest.Header{PieceSize: wire.BlockSize}}}).newSession(nil)
	for range 2 {
		if err := s.answerOffer(&wire.DeltaOffer{Transfer: 7, Proof: []byte("proof")}); err != nil {
			t.Fatal(err)
		}
	}
	for index, expected := range []string{"proof", "proof", ""} {
		if actual := string(s.takeOfferedProof(7)); actual != expected {
			t.Errorf("proof of grant %d: actual %q, expected %q", index, actual, expected)
		}
	}
	if len(s.offers) > 0 {
		t.Errorf("offers after their grants: actual %v, expected none", s.offers)
	}
}
