package discovery

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

func TestOnlyAValidMemberWaitsForItsReceiptAtItsExit(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	signed, err := catalog.Sign(authority, catalog.Catalog{Sequence: 2, MemberCount: 2, Revoked: []identity.MemberID{2}})
	if err != nil {
		t.Fatal(err)
	}
	for number, expected := range map[identity.MemberID]time.Duration{1: finalReportTimeout, 2: 0} {
		member := newMember(t, identitytest.NewMember(t, authority, number), "")
		member.config.Report = func() wire.Report { return wire.Report{Periods: []wire.Period{{ID: 1, Content: 1}}} }
		if err := member.documents.Accept(&wire.Document{Data: signed.Signed()}); err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			ending, start := &session{closed: make(chan struct{})}, time.Now()
			defer time.AfterFunc(finalReportTimeout, func() { close(ending.closed) }).Stop()
			if member.waitForReceipts(ctx, ending); time.Since(start) != expected {
				t.Errorf("member %d: actual wait %v, expected %v", number, time.Since(start), expected)
			}
		})
	}
}
