package catalog

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
)

func TestSupersedesLosesNothing(t *testing.T) {
	older := newCatalog(5, 2)
	older.LaterRanges = []MemberRange{{First: 5_000_001, Count: 10}}
	for name, test := range map[string]struct {
		change   func(*Catalog)
		expected bool
	}{
		"only the sequence":    {func(*Catalog) {}, true},
		"higher version":       {func(c *Catalog) { c.Manifest.Version = 3 }, true},
		"another root":         {func(c *Catalog) { c.Manifest.Root[0]++ }, true},
		"another member":       {func(c *Catalog) { c.AddMember() }, true},
		"equal sequence":       {func(c *Catalog) { c.Sequence, c.Manifest.Version = 5, 3 }, false},
		"lower version":        {func(c *Catalog) { c.Manifest.Version = 1 }, false},
		"fewer members":        {func(c *Catalog) { c.MemberCount-- }, false},
		"other member numbers": {func(c *Catalog) { c.LaterRanges = []MemberRange{{First: 9_000_001, Count: 10}} }, false},
		"lost revocation":      {func(c *Catalog) { c.Revoked = []identity.MemberID{3, 4, 5} }, false},
	} {
		newer := newCatalog(6, 2)
		newer.LaterRanges = older.LaterRanges
		test.change(&newer)
		if actual := newer.Supersedes(&older); actual != test.expected {
			t.Errorf("%s: actual %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestHolderKeepsNewerAndConflictingCatalogsFromBeforeTheLog(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	holder := NewHolder(authority.PublicKey())
	for _, step := range []struct {
		sequence, packVersion uint64
		isKept                bool
		expectedSequences     []uint64
	}{
		{5, 2, true, []uint64{5}}, {5, 2, false, []uint64{5}}, {4, 2, false, []uint64{5}}, {6, 1, true, []uint64{6, 5}},
		{6, 1, false, []uint64{6, 5}}, {7, 2, true, []uint64{7}}, {7, 3, true, []uint64{7, 7}}, {9, 3, true, []uint64{9}},
	} {
		changed := holder.Changed()
		isKept, err := holder.Accept(signCatalog(t, authority, newCatalog(step.sequence, step.packVersion)))
		isNotified := false
		select {
		case <-changed:
			isNotified = true
		default:
		}
		var sequences []uint64
		for _, held := range holder.List() {
			sequences = append(sequences, held.Sequence)
		}
		if err != nil || isKept != step.isKept || isNotified != isKept || !slices.Equal(sequences, step.expectedSequences) {
			t.Errorf("%+v: kept %t, notified %t, sequences %v, error %v", step, isKept, isNotified, sequences, err)
		}
	}
	if isKept, err := holder.Accept(signCatalog(t, identitytest.NewAuthority(t), newCatalog(99, 9))); isKept || err == nil {
		t.Error("accepted the catalog of another operator")
	}
}

func TestHolderKeepsOrphansUntilTheLogCoversThem(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	holder := NewHolder(authority.PublicKey())
	// signEntry returns the chain after parent, and a catalog of its last entry.
	signEntry := func(parent *changelog.Chain, edit func(*changelog.Draft), content Catalog) (*changelog.Chain, *Catalog) {
		draft := parent.NewDraft()
		edit(draft)
		content.Entry, content.Sequence = draft.Stamp(), draft.Position.Sequence()
		chain, chainErr := draft.Sign(changelog.NewOperatorKeys(authority))
		signed, err := Sign(authority, content)
		if err := errors.Join(chainErr, err); err != nil {
			t.Fatal(err)
		}
		return chain, signed
	}
	checkList := func(expected ...*Catalog) {
		t.Helper()
		if actual := holder.List(); !slices.Equal(actual, expected) || holder.Current() != expected[0] {
			t.Errorf("actual catalogs %v, expected %v", actual, expected)
		}
	}
	keepDraft, release := func(*changelog.Draft) {}, time.Unix(100, 0)
	scheduled := Catalog{Embargoes: []Embargo{{ID: 7, Time: release.Unix()}}}
	backup, first := signEntry(nil, keepDraft, scheduled)
	lost, earlier := signEntry(backup, keepDraft, scheduled)
	_, orphan := signEntry(lost, keepDraft, Catalog{Revoked: MemberSet{3}, Embargoes: []Embargo{{ID: 7}}})
	recovered, current := signEntry(backup, func(draft *changelog.Draft) { draft.StartEpoch(0) }, scheduled)
	holder.SetLog(recovered)
	for _, added := range []*Catalog{current, earlier, orphan, first, earlier} {
		holder.Add(added)
	}
	checkList(current, orphan)
	if !holder.IsRevoked(3) || !holder.IsHeld(7, release) {
		t.Error("the orphan's revocation or hold does not apply")
	}
	merged, last := signEntry(recovered, func(draft *changelog.Draft) { draft.Include(orphan.Entry) }, scheduled)
	holder.SetLog(merged)
	for _, added := range []*Catalog{last, orphan, earlier} {
		holder.Add(added)
	}
	checkList(last)
}
