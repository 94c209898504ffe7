package manifest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestIsSystemPath(t *testing.T) {
	for expected, paths := range map[bool][]string{
		true: {
			".Trashes/501/cut.mp4", ".Trash-1000/files/a", "#recycle/a", "$RECYCLE.BIN/a", "Films/@eaDir/a/b.jpg", "Films/._a.mp4", "__MACOSX/a",
			"System Volume Information", "lost+found", "Icon\r", "Press/~$notes.docx", ".~lock.list.csv#", ".a.srt.swp", "a.pdf:Zone.Identifier",
		},
		false: {"Icon", "Trash/film.mp4", "recycle.mp4", ".hidden", "_a.mp4", "~notes", "#1.mp4", "Lost and Found", "found.mp4", "snapshot/a.jpg"},
	} {
		for _, path := range paths {
			if actual := IsSystemPath(path); actual != expected {
				t.Errorf("%q: actual %v, expected %v", path, actual, expected)
			}
		}
	}
}

func TestMatchesPattern(t *testing.T) {
	for _, test := range []struct {
		pattern, path string
		expected      bool
	}{
		{"*.psd", "Press/Poster.PSD", true},
		{"*.{psd,ai}", "logo.ai", true},
		{"*.psd", "psd", false},
		{"Drafts/", "Press/Drafts", true},
		{"/Drafts", "Drafts", true},
		{"/Drafts", "Press/Drafts", false},
		{"./Drafts", "Drafts", true},
		{`Press\Drafts`, "Press/Drafts", true},
		{"Press/*.jpg", "Press/2026/a.jpg", false},
		{"Press/**/*.jpg", "Press/2026/a.jpg", true},
		{"*[draft].mkv", "Moth [DRAFT].mkv", true},
		{"*[draft].mkv", "Night.mkv", false},
		{"*[work-in-progress]*", "Moth [work-in-progress].mkv", true},
		{"*[2026-27]*", "Reel 2.mkv", false},
		{"*[]*", "Moth [].mkv", true},
		{"*{imdb-tt01}*", "Moth {imdb-tt01}.mkv", true},
		{"*{draft}.mkv", "Overdraft.mkv", false},
		{"{*[draft]*,*.psd}", "Moth [draft].mkv", true},
		{"{*[draft]*,*.psd}", "Night.mkv", false},
		{"Reel[1-3a-c].mov", "Reel2.mov", true},
		{"Reel[!1-3].mov", "Reel2.mov", false},
		{"Film [draft].mp4", "Film [draft].mp4", true},
		{" Am\u00e9lie.* ", "Ame\u0301lie.srt", true},
	} {
		requireNoError(t, CheckExclusions([]string{test.pattern}))
		if actual := compilePattern(test.pattern).matches(normalizeName(test.path)); actual != test.expected {
			t.Errorf("%+v: actual %v", test, actual)
		}
	}
	for _, pattern := range []string{"", "/", "[", "!keep", "{a,b}{a,b}{a,b}{a,b}{a,b}"} {
		assertErrorContains(t, CheckExclusions([]string{pattern}), "pattern")
	}
	assertErrorContains(t, CheckExclusions(slices.Repeat([]string{"*.psd"}, MaxExclusionCount+1)), "limit of 1000")
}

func TestScanReportsBracketsThatMatchOnlyAsAClass(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"Moth [draft].mkv", "Night.mkv", "Reel1.mov"} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o644))
	}
	actual, err := scanDirectory(directory, []string{"*[draft].mkv", "Reel[12].mov", "*[old].avi"})
	requireNoError(t, err)
	if !slices.Equal(actual.ExcludedPaths, []string{"Moth [draft].mkv"}) || !slices.Equal(actual.AmbiguousPatterns, []string{"Reel[12].mov"}) {
		t.Errorf("actual %+v, expected the draft excluded and the pattern of the reels ambiguous", actual.Omissions)
	}
}
