package manifest

import "testing"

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
		{"Film [draft].mp4", "Film [draft].mp4", true},
		{" Am\u00e9lie.* ", "Ame\u0301lie.srt", true},
	} {
		requireNoError(t, CheckPattern(test.pattern))
		if actual := matchesPattern(test.pattern, test.path); actual != test.expected {
			t.Errorf("%+v: actual %v", test, actual)
		}
	}
	for _, pattern := range []string{"", "/", "[", "!keep", "{a,b}{a,b}{a,b}{a,b}{a,b}"} {
		assertErrorContains(t, CheckPattern(pattern), "pattern")
	}
}
