package peer

import (
	"testing"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
)

func TestEachPackHasItsOwnDonationCap(t *testing.T) {
	earlier := manifest.Header{Version: 1, TotalSize: 24e6, Deadline: time.Unix(100, 0)}
	later := manifest.Header{Version: 2, TotalSize: 4e6, Deadline: time.Unix(200, 0)}
	p := &Peer{
		identity: identitytest.NewMember(t, identitytest.NewAuthority(t), 1),
		catalog:  &catalog.Catalog{MemberCount: 1, DonorPercent: 1, Manifest: &earlier, Packs: []catalog.Pack{{Name: "Day 2", Manifest: later}}},
	}
	first, second := unevenTrader{peer: p, header: &earlier}.computeCap(), unevenTrader{peer: p, header: &later}.computeCap()
	if first.MaxBytes != 240_000 || second.MaxBytes != 40_000 || first.Pack == second.Pack || first.Pack == swap.UnknownPack {
		t.Errorf("actual caps %+v and %+v, expected 240000 and 40000 bytes of two known packs", first, second)
	}
}
