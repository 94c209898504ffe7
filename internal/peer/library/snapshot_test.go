package library

import (
	"fmt"
	"slices"
	"testing"

	"pollen/internal/peer"
	"pollen/internal/peer/playback"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/protocol/catalog"
)

// listedMember has file lists, but no contents.
type listedMember struct {
	packs    []peer.PackListing
	playback playback.Library
}

func (m *listedMember) ListPacks() []peer.PackListing { return m.packs }
func (m *listedMember) RequestFileTables()            {}
func (m *listedMember) Playback() *playback.Library   { return &m.playback }

func newListing(pack catalog.Pack, files ...inventory.FileProgress) peer.PackListing {
	return peer.PackListing{Pack: pack, ListFiles: func() []inventory.FileProgress { return slices.Clone(files) }}
}

func listVideoPaths(scope Scope, packs ...peer.PackListing) (paths []string) {
	for _, film := range New(&listedMember{packs: packs}).ListFilms(scope) {
		paths = append(paths, film.Video.Path)
	}
	return paths
}

func TestListingOmitsWhatMustNotBeSeen(t *testing.T) {
	public := newListing(catalog.Pack{}, inventory.FileProgress{Path: "Film 10.mp4"}, inventory.FileProgress{Path: "film 9.mp4"},
		inventory.FileProgress{Path: "Held.mp4", IsEmbargoed: true}, inventory.FileProgress{Path: "Taken.mp4", IsTakenDown: true, IsReady: true})
	jury := newListing(catalog.Pack{Name: "Jury", Group: "jury"}, inventory.FileProgress{Path: "Jury/A.mp4"})
	for scope, expected := range map[Scope][]string{AllPacks: {"film 9.mp4", "Film 10.mp4", "Jury/A.mp4"}, PublicPacks: {"film 9.mp4", "Film 10.mp4"}} {
		if actual := listVideoPaths(scope, public, jury); !slices.Equal(actual, expected) {
			t.Errorf("scope %d: actual %q, expected %q", scope, actual, expected)
		}
	}
}

func TestFullFilmsReplaceTheSmallOnesOneByOne(t *testing.T) {
	full := newListing(catalog.Pack{}, inventory.FileProgress{Path: "A.mkv", IsReady: true}, inventory.FileProgress{Path: "B.mkv"}, inventory.FileProgress{Path: "C.mkv"})
	small := newListing(catalog.Pack{Name: "Small", Edition: &catalog.Edition{}},
		inventory.FileProgress{Path: "Small/A.mp4", IsReady: true}, inventory.FileProgress{Path: "Small/B.mp4", IsReady: true}, inventory.FileProgress{Path: "Small/C.mp4"})
	preferred, stale := small, small
	preferred.IsPreferredEdition, stale.IsStaleEdition = true, true
	for name, test := range map[string]struct {
		edition, full peer.PackListing
		expected      []string
	}{
		"preferred":     {preferred, full, []string{"A.mkv", "Small/B.mp4", "Small/C.mp4"}},
		"declined":      {small, full, []string{"A.mkv", "Small/B.mp4", "C.mkv"}},
		"stale":         {stale, full, []string{"A.mkv", "Small/A.mp4", "B.mkv", "Small/B.mp4", "C.mkv"}},
		"no full table": {preferred, newListing(catalog.Pack{}), []string{"Small/A.mp4", "Small/B.mp4", "Small/C.mp4"}},
	} {
		if actual := listVideoPaths(PublicPacks, test.edition, test.full); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: actual %q, expected %q", name, actual, test.expected)
		}
	}
	paths, err := New(&listedMember{packs: []peer.PackListing{preferred, full}}).ListPaths([]string{computeID("C.mkv")}, false)
	if expected := []string{"Small/C.mp4", "C.mkv"}; err != nil || !slices.Equal(paths, expected) {
		t.Errorf("the files of a choice: actual %q, %v, expected %q", paths, err, expected)
	}
}

func BenchmarkSnapshot(b *testing.B) {
	for _, fileCount := range []int{6000, 60_000} {
		var files []inventory.FileProgress
		for index := range fileCount {
			name := []string{"film.mp4", "en.srt", "movie.nfo", "poster.jpg"}[index%4]
			files = append(files, inventory.FileProgress{Path: fmt.Sprintf("Film %d (2024)/%s", index/4, name)})
		}
		library := New(&listedMember{packs: []peer.PackListing{newListing(catalog.Pack{}, files...)}})
		b.Run(fmt.Sprint(fileCount), func(b *testing.B) {
			for b.Loop() {
				library.Refresh()
			}
		})
	}
}

func TestSkippingTheOriginalOfAFinishedSmallFilmSparesItsSubtitles(t *testing.T) {
	full := newListing(catalog.Pack{}, inventory.FileProgress{Path: "B.fr.srt"}, inventory.FileProgress{Path: "B.mkv"})
	small := newListing(catalog.Pack{Name: "Small", Edition: &catalog.Edition{}}, inventory.FileProgress{Path: "Small/B.mp4", IsReady: true, IsEdition: true})
	paths, err := New(&listedMember{packs: []peer.PackListing{small, full}}).ListPaths([]string{computeID("B.mkv")}, false)
	if expected := []string{"B.mkv"}; err != nil || !slices.Equal(paths, expected) {
		t.Errorf("actual %q, %v, expected %q", paths, err, expected)
	}
}

// See journal/bugs/edition-progress-is-not-shown.md.
func TestKnownIssueSuspendedEditionListsAnUnchangedFilmTwice(t *testing.T) {
	full := newListing(catalog.Pack{}, inventory.FileProgress{Path: "A.mkv"})
	small := newListing(catalog.Pack{Name: "Small", Edition: &catalog.Edition{}}, inventory.FileProgress{Path: "Small/A.mp4", IsReady: true})
	small.IsStaleEdition = true
	if actual := listVideoPaths(PublicPacks, small, full); len(actual) != 2 {
		t.Errorf("actual films %q; remove this test and its line in README.md", actual)
	}
}
