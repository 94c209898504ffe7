package catalog

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
)

func TestSupersedesLosesNothing(t *testing.T) {
	older := newCatalog(5, 2)
	older.LaterRanges = []MemberRange{{5_000_001, 10}}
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
		"other member numbers": {func(c *Catalog) { c.LaterRanges = []MemberRange{{9_000_001, 10}} }, false},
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

func TestHolderKeepsOnlyNewerAndConflictingCatalogs(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	holder, expectedVersion := NewHolder(authority.PublicKey()), uint64(0)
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
		expectedVersion = max(expectedVersion, step.packVersion)
		if actual := holder.Current().PackVersion(); actual != expectedVersion {
			t.Errorf("%+v: actual current pack version %d, expected %d", step, actual, expectedVersion)
		}
	}
	if isKept, err := holder.Accept(signCatalog(t, identitytest.NewAuthority(t), newCatalog(99, 9))); isKept || err == nil {
		t.Error("accepted the catalog of another operator")
	}
}

// Each step signs on top of any earlier catalog, as a restored directory would.
func TestMergeSupersedesEveryFork(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	rapid.Check(t, func(r *rapid.T) {
		history, holder := []Catalog{newCatalog(1, 1)}, NewHolder(authority.PublicKey())
		for step := range rapid.IntRange(1, 12).Draw(r, "stepCount") {
			next := rapid.SampledFrom(history).Draw(r, "parent")
			next.Sequence++
			switch rapid.SampledFrom([]string{"publish", "invite", "revoke", "recover"}).Draw(r, "command") {
			case "publish":
				next.Manifest = newCatalog(0, next.NextPackVersion()).Manifest
			case "invite":
				next.AddMember()
			case "revoke":
				next.Revoked = append(slices.Clone(next.Revoked), identity.MemberID(80_000+step))
			case "recover":
				next.LaterRanges = append(slices.Clone(next.LaterRanges), MemberRange{First: identity.MemberID(step+1) * 5_000_000})
			}
			history = append(history, next)
			if _, err := holder.Accept(signCatalog(t, authority, next)); err != nil {
				r.Fatal(err)
			}
		}
		merged := Merge(holder.List())
		merged.Sequence++
		for _, earlier := range history {
			if !merged.Supersedes(&earlier) {
				r.Fatalf("%+v does not supersede %+v", merged, earlier)
			}
		}
	})
}
