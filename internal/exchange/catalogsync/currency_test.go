package catalogsync

import (
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

func TestSequenceBoundNeedsEveryServerOrTheStorage(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	first, second := Server{identity.RoleCoordinator, "a.example.org:7400"}, Server{identity.RoleCoordinator, "b.example.org:7400"}
	r := &Replica{Catalogs: catalog.NewHolder(authority.PublicKey())}
	addCatalog := func(sequence uint64) {
		signed, err := catalog.Sign(authority, catalog.Catalog{Sequence: sequence, Coordinators: []string{first.Address, second.Address}})
		if err != nil {
			t.Fatal(err)
		}
		r.Catalogs.Add(signed)
	}
	expectBound := func(localTime time.Duration, expected uint64) {
		t.Helper()
		if actual, isKnown := r.FindSequenceBound(localTime); actual != expected || isKnown != (expected != 0) {
			t.Fatalf("at %v: actual bound %d and isKnown %t, expected %d", localTime, actual, isKnown, expected)
		}
	}
	addCatalog(1)
	r.recordAnswer(first, 20)
	expectBound(10, 0)
	r.recordAnswer(second, 10)
	expectBound(10, 1)
	expectBound(11, 0)
	r.RecordCurrent(30, 0)
	addCatalog(2)
	r.RecordCurrent(40, 2)
	expectBound(30, 1)
	expectBound(31, 2)
	expectBound(41, 0)
	if actual, isKnown := r.FindLastCurrentTime(1); actual != 30 || !isKnown {
		t.Errorf("actual last time %v of sequence 1, expected 30ns", actual)
	}
	r.RecordCurrent(50, 3)
	expectBound(41, 3)

	r = &Replica{Catalogs: r.Catalogs, LocalServers: []Server{first, second}}
	r.RecordPossibleLoss()
	expectBound(0, 0)
	r.RecordCurrent(0, 2)
	expectBound(1, 2)
}

// The second server may have got a catalog since its last answer.
func TestStoppedServerIsNoEvidence(t *testing.T) {
	f := newFixture(t, 2)
	first := f.servers[0]
	for _, isRunning := range []bool{true, false} {
		if !isRunning {
			f.checkError(f.servers[1].endpoint.Close())
		}
		askTime := first.Host.LocalTime()
		first.askServers(t.Context(), first.endpoint, NewDocument(f.catalog), pollTimeout)
		if _, isKnown := first.FindSequenceBound(askTime); isKnown != isRunning {
			t.Errorf("actual isKnown %t, expected %t", isKnown, isRunning)
		}
	}
}

func TestSlowAnswerIsNoWrongClock(t *testing.T) {
	r, now := &Replica{}, time.Now().Unix()
	if actual := r.compareClock(&wire.ServerStatus{Time: now - 50}, time.Hour); actual.MinOffset != 0 {
		t.Errorf("actual %+v for a time within the round trip, expected no offset", actual)
	}
	if actual := r.compareClock(&wire.ServerStatus{Time: now - 50}, time.Second); actual.MinOffset > -48 {
		t.Errorf("actual %+v, expected a clock that is at least 48 s behind", actual)
	}
}
