package peer

import (
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
)

// This is an expected failure: it passes only while the known issue of the README shows.
func TestKnownIssueDonorSpendsTheUnusedCapOfAnEarlierPack(t *testing.T) {
	earlier := manifest.Header{Version: 1, TotalSize: 24e6, Deadline: time.Unix(100, 0)}
	later := manifest.Header{Version: 2, TotalSize: 4e6, Deadline: time.Unix(200, 0)}
	p := &Peer{
		identity: identitytest.NewMember(t, identitytest.NewAuthority(t), 1),
		catalog:  &catalog.Catalog{MemberCount: 1, DonorPercent: 1, Manifest: &earlier, Packs: []catalog.Pack{{Name: "Day 2", Manifest: later}}},
	}
	if actual := (unevenTrader{peer: p, header: &later}).computeCapBytes(); actual != 280_000 {
		t.Errorf("cap of a member that has donated nothing: actual %d bytes, expected the known 280000 instead of 40000", actual)
	}
}
