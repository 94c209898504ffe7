package state

import (
	"crypto/ed25519"
	"crypto/rand"
	"reflect"
	"slices"
	"testing"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// testLog is a log in memory with two members and a delegated key.
type testLog struct {
	*testing.T
	*View
	authority          *identity.Authority
	operator, delegate *changelog.Keys
	delegateKey        ed25519.PublicKey
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestLog(t *testing.T) *testLog {
	authority, err := identity.NewAuthority(rand.Reader)
	requireNoError(t, err)
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	keys := changelog.NewOperatorKeys(authority)
	l := &testLog{t, &View{}, authority, keys, changelog.NewDelegateKeys(authority.PublicKey(), privateKey, keys.PersonalKey()), publicKey}
	l.appendAsOperator(1, func(next *Transaction) {
		next.Catalog.MemberCount, next.Catalog.PriorityMembers = 2, []identity.MemberID{1}
		next.SetLabel(Label{Member: 1, Text: "a@example.org"})
		next.PutPrivateRecord("secret", []byte("paths"))
	})
	return l
}

func (l *testLog) appendAsOperator(unixTime int64, edit func(*Transaction)) {
	l.Helper()
	next, draft := l.Begin(), l.Chain.NewDraft()
	edit(next)
	signed, err := catalog.Sign(l.authority, *next.Catalog)
	requireNoError(l, err)
	applied, err := l.Apply(l.authority.PublicKey(), Entry{Stamp: draft.Stamp(), Change: next.BuildChange(unixTime, signed)})
	requireNoError(l, err)
	draft.IsSnapshot = true
	draft.SetDelegates([]ed25519.PublicKey{l.delegateKey})
	draft.Payload, err = applied.EncodeSnapshot(l.authority.PublicKey())
	requireNoError(l, err)
	l.appendDraft(draft, l.operator)
	if !reflect.DeepEqual(l.Labels, applied.Labels) || !reflect.DeepEqual(l.Catalog, applied.Catalog) || !reflect.DeepEqual(l.Revisions, applied.Revisions) {
		l.Errorf("actual state %+v from the snapshot, expected %+v", l.State, applied)
	}
}

func (l *testLog) appendAsDelegate(unixTime int64, edit func(*Transaction)) {
	l.Helper()
	next, draft := l.Begin(), l.Chain.NewDraft()
	edit(next)
	var err error
	draft.Payload, err = next.BuildChange(unixTime, nil).Encode()
	requireNoError(l, err)
	l.appendDraft(draft, l.delegate)
}

func (l *testLog) appendDraft(draft *changelog.Draft, keys *changelog.Keys) {
	l.Helper()
	chain, err := draft.Sign(keys)
	requireNoError(l, err)
	l.View, err = l.Advance(l.authority.PublicKey(), l.operator, chain)
	requireNoError(l, err)
}

func TestDelegatedBatchOfSalesNeedsNoCatalog(t *testing.T) {
	l := newTestLog(t)
	signed, columns := l.Catalog.Signed(), Columns(nil).Set("order", "A-16").Set("seat", "4").Set("order", "A-17")
	l.appendAsDelegate(2, func(next *Transaction) {
		next.Catalog.SetMemberRanges(append(next.Catalog.ListMemberRanges(), catalog.MemberRange{First: 3, Count: 2, IsDelegated: true}))
		next.SetLabel(Label{Member: 3, Text: "c@example.org", Columns: columns})
		next.AddRequest(Request{Key: RequestKey{1}, Members: []identity.MemberID{3}})
		next.AddLink(Link{Member: 4, Predecessor: 1, IsReplacement: true})
		next.AddRequest(Request{Key: RequestKey{2}, Members: []identity.MemberID{4}})
		next.Catalog.Revoked = catalog.MemberSet{1}
		next.Catalog.ChangeSet(catalog.PrioritySet, catalog.SetChange{Added: catalog.MemberSet{4}, Removed: catalog.MemberSet{1}})
		next.Catalog.ChangeSet("jury", catalog.SetChange{Added: catalog.MemberSet{3}})
	})
	if !slices.Equal(l.Catalog.Signed(), signed) {
		t.Error("the sales have changed the signed catalog")
	}
	for range 2 {
		label, _ := l.FindLabel(3)
		hasMembership := l.Catalog.MemberCount == 4 && l.Catalog.IsRevoked(1) && l.Catalog.HasPriority(4) && l.Catalog.Groups["jury"].Contains(3)
		if !hasMembership || label.Columns.Find("order")+label.Columns.Find("seat") != "A-174" || slices.Collect(l.Requests.ListFrom(0))[1].Members[0] != 4 || l.ListReplacements()[1] != 4 {
			t.Errorf("actual state %+v with catalog %+v, expected both sales", l.State, l.Catalog)
		}
		l.appendAsOperator(3, func(*Transaction) {})
	}
}

func TestDelegatedEntryBeyondItsRightsHasNoEffect(t *testing.T) {
	for name, edit := range map[string]func(*Transaction){
		"settings":     func(next *Transaction) { next.PutRecord(SettingsRecord, []byte("budget = '1TB/s'")) },
		"revision":     func(next *Transaction) { next.RenewRevision(BudgetRevision) },
		"priority":     func(next *Transaction) { next.Catalog.PriorityMembers = []identity.MemberID{1, 2} },
		"number reuse": func(next *Transaction) { next.Catalog.MemberCount = 1 },
		"too many": func(next *Transaction) {
			next.Catalog.SetMemberRanges([]catalog.MemberRange{{First: 1, Count: 2}, {First: 3, Count: MaxMemberCount, IsDelegated: true}})
		},
		"new range":        func(next *Transaction) { next.Catalog.LaterRanges = []catalog.MemberRange{{First: 5000}} },
		"operator's range": func(next *Transaction) { next.Catalog.AddMember() },
		"overlapping range": func(next *Transaction) {
			next.Catalog.SetMemberRanges([]catalog.MemberRange{{First: 1, Count: 2}, {First: 2, Count: 1, IsDelegated: true}})
		},
		"existing link":  func(next *Transaction) { next.AddLink(Link{Member: 2, Predecessor: 1}) },
		"existing label": func(next *Transaction) { next.SetLabel(Label{Member: 1, Text: "other@example.org"}) },
	} {
		l := newTestLog(t)
		before := l.State
		l.appendAsDelegate(before.Time, edit)
		if !reflect.DeepEqual(l.Catalog, before.Catalog) || !reflect.DeepEqual(l.Labels, before.Labels) || !reflect.DeepEqual(l.Revisions, before.Revisions) || len(l.Links) > 0 {
			t.Errorf("%s: actual state %+v, expected %+v", name, l.State, before)
		}
	}
}

func TestServerDerivesTheCatalogWithoutPersonalData(t *testing.T) {
	l := newTestLog(t)
	l.appendAsDelegate(2, func(next *Transaction) {
		next.Catalog.SetMemberRanges([]catalog.MemberRange{{First: 1, Count: 2}, {First: 3, Count: 1, IsDelegated: true}})
		next.SetLabel(Label{Member: 3, Text: "c@example.org"})
	})
	server, err := new(View).Advance(l.authority.PublicKey(), nil, l.Chain)
	requireNoError(t, err)
	if !reflect.DeepEqual(server.Catalog, l.Catalog) || len(server.Labels)+len(server.PrivateRecords) > 0 {
		t.Errorf("actual state %+v, expected the operator's catalog and nothing private", server.State)
	}
}

func FuzzDelegatedEntry(f *testing.F) {
	payload, _ := Change{Public: PublicChange{Membership: catalog.Membership{Ranges: []catalog.MemberRange{{First: 1, Count: 3}}}}}.Encode()
	f.Add(payload.Public, []byte{0xff})
	payload, _ = Change{
		Public:   PublicChange{Membership: catalog.Membership{GrownRanges: []catalog.MemberRange{{First: 9, Count: 1, IsDelegated: true}}}, Amendment: []byte{1}},
		Personal: PersonalChange{Labels: []Label{{Member: 9, Text: "c@example.org"}}, Requests: []byte{1}, RequestOffset: -1},
	}.Encode()
	f.Add(payload.Public, payload.Personal)
	f.Fuzz(func(t *testing.T, public, personal []byte) {
		l := newTestLog(t)
		draft := l.Chain.NewDraft()
		draft.Payload = changelog.Payload{Public: public, Personal: personal}
		l.appendDraft(draft, l.delegate)
		if label, _ := l.FindLabel(1); label.Text != "a@example.org" || l.Catalog.MemberCount < 2 {
			t.Errorf("actual state %+v, expected the earlier members", l.State)
		}
	})
}
