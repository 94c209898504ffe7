package catalog

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

func TestEditionFollowsItsFullPack(t *testing.T) {
	t.Parallel()
	header := manifest.Header{Root: merkle.Hash{1}, PieceSize: 1 << 10, TotalSize: 4 << 10, TableSize: 1, Deadline: time.Unix(1000, 0)}
	full := Pack{Name: "Day 1", Manifest: header, Group: "jury"}
	current := &Catalog{MemberCount: 2, Groups: map[string]MemberSet{"jury": {1}}}
	current.SetPack(full)
	header.Deadline = time.Unix(500, 0)
	current.SetPack(Pack{Name: FormatEditionName(full.Name), Manifest: header, Edition: &Edition{full.Name, header.Root}})
	if current.validatePacks() == nil {
		t.Error("an edition for everybody of a group's pack is valid, expected an error")
	}
	current.AlignEditions()
	edition, _ := current.FindEdition(full.Name)
	if err := current.validatePacks(); err != nil || !edition.Manifest.Deadline.Equal(full.Manifest.Deadline) || current.TotalPackSize() != header.TotalSize {
		t.Errorf("actual error %v, deadline %v and total size %d, expected those of the full pack", err, edition.Manifest.Deadline, current.TotalPackSize())
	}
	expectAudience := func(expected ...bool) {
		t.Helper()
		if actual := []bool{current.IsInAudience(edition, 1), current.IsInAudience(edition, 2), current.CountAudience(edition) > 0}; !slices.Equal(actual, expected) {
			t.Errorf("member 1, member 2 and anybody are in the audience: actual %v, expected %v", actual, expected)
		}
	}
	expectAudience(true, false, true)
	full.Manifest.Root = merkle.Hash{2}
	current.SetPack(full)
	expectAudience(false, false, false)
}
