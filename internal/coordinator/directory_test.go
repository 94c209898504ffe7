package coordinator

import (
	"bytes"
	"crypto/ed25519"
	"net/netip"
	"testing"

	"pollen/internal/platform/host"
	"pollen/internal/platform/outbox"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

// newFullOutbox returns a queue that drops every message.
func newFullOutbox() *outbox.Queue[wire.Message] { return outbox.New[wire.Message](nil, 0, nil) }

func newTradingSession(member identity.MemberID) *session {
	return &session{member: member, catalogs: catalog.NewHolder(nil), outbox: newFullOutbox(), hasRoute: true, report: wire.Report{Content: 1, TradesPack: true}}
}

func TestSampleStaysBoundedAndFollowsTheShard(t *testing.T) {
	sender, receiver := newDirectory(match.Config{}, host.Host{}.NewRandom()), newDirectory(match.Config{}, host.Host{}.NewRandom())
	sample, link := &shardSample{listings: map[identity.MemberID]wire.Listing{}}, &shardLink{}
	synchronize := func(expectedSize int) {
		t.Helper()
		update := sender.refreshSample(sample)
		if _, err := wire.Append(nil, update); err != nil {
			t.Fatal(err)
		}
		receiver.applyShardUpdate(link, update)
		if len(receiver.swarms.listings) != expectedSize {
			t.Fatalf("the receiver lists %d members, expected %d", len(receiver.swarms.listings), expectedSize)
		}
	}
	for count := 1; count <= 5000; count++ {
		sender.addSession(newTradingSession(identity.MemberID(count)))
		if count%100 == 0 {
			synchronize(min(count, wire.MaxShardSampleSize))
		}
	}
	lateCount := 0
	for member := range receiver.foreign {
		lateCount += min(int(member)/1000, 1)
	}
	if lateCount < wire.MaxShardSampleSize/3 {
		t.Errorf("only %d sampled members arrived after the first 1,000 of 5,000", lateCount)
	}
	for _, session := range sender.listSessions()[3:] {
		sender.removeSession(session, false)
	}
	synchronize(3)
}

func TestOnlyTheAudienceOfAPackIsIntroduced(t *testing.T) {
	current, d := &catalog.Catalog{Packs: []catalog.Pack{{Name: "Jury", Group: "jury"}}, Groups: map[string]catalog.MemberSet{"jury": {1, 2}}}, newDirectory(match.Config{}, host.Host{}.NewRandom())
	content := wire.ContentID(current.Packs[0].Manifest.ContentID())
	for member := range identity.MemberID(3) {
		added := newTradingSession(member + 1)
		added.catalogs.Add(current)
		added.report.Content = content
		d.addSession(added)
	}
	for member, expectedCount := range map[identity.MemberID]int{1: 1, 3: 0} {
		if actual := d.pickCandidates(d.findSession(member), &wire.CandidateRequest{Content: content, Count: 8}).Contacts; len(actual) != expectedCount {
			t.Errorf("member %d: actual candidates %v, expected %d", member, actual, expectedCount)
		}
	}
}

// Whatever frames a member sends, its departure leaves only the other member listed.
func FuzzMemberMessages(f *testing.F) {
	var seed []byte
	for _, message := range []wire.Message{
		&wire.Report{Content: 1, TradesPack: true, Stream: 2, UploadRate: 1e6},
		&wire.RouteUpdate{Route: wire.Route{Reachability: wire.Punchable, Public: netip.MustParseAddrPort("192.0.2.1:1"), Local: netip.MustParseAddrPort("[::1]:2")}},
		&wire.CandidateRequest{Content: 1, Count: 8, Excluded: []identity.MemberID{3}},
		&wire.Signal{Target: 2}, &wire.Probe{Padding: []byte{1}}, &wire.Probe{}, &wire.Document{Kind: wire.StreamDocument, Data: make([]byte, 200)},
	} {
		seed, _ = wire.Append(seed, message)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, frames []byte) {
		operatorKey := make([]byte, ed25519.PublicKeySize)
		server := New(Config{OperatorKey: operatorKey, Catalogs: catalog.NewHolder(operatorKey)})
		sender := &session{member: 1, catalogs: server.config.Catalogs, outbox: newFullOutbox(), probe: &probe{}}
		server.directory.addSession(sender)
		server.directory.addSession(newTradingSession(2))
		var decoder wire.Decoder
		for reader := bytes.NewReader(frames); ; {
			if message, err := decoder.Decode(reader); err != nil || server.handleMemberMessage(t.Context(), sender, message) != nil {
				break
			}
		}
		server.directory.removeSession(sender, false)
		if swarms := server.directory.swarms; len(swarms.listings) != 1 || len(swarms.matchers) != 1 || swarms.matchers[swarmKey{content: 1}].Len() != 1 {
			t.Errorf("listings = %v with %d matchers, expected member 2 only", swarms.listings, len(swarms.matchers))
		}
	})
}
