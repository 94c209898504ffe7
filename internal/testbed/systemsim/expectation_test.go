package systemsim

import (
	"testing"

	"pollen/internal/peer/store/selection"
)

func TestExpectationFollowsContents(t *testing.T) {
	english, german, other := []byte("english track"), []byte("german track"), []byte("another track")
	first := fileSet{"audio/de": german, "audio/en": english}
	for name, test := range map[string]struct {
		preference selection.Preference
		chosenPath string
		second     fileSet
		path       string
		expected   expectation
	}{
		"kept file is renamed":      {selection.PreferRemove, "audio/de", fileSet{"a": english, "b": german}, "a", expectPresent},
		"removed file is renamed":   {selection.PreferRemove, "audio/de", fileSet{"a": english, "b": german}, "b", expectRemoved},
		"names are exchanged":       {selection.PreferRemove, "audio/de", fileSet{"audio/de": english, "audio/en": german}, "audio/de", expectPresent},
		"removed file is replaced":  {selection.PreferRemove, "audio", fileSet{"audio/de": other}, "audio/de", expectRemoved},
		"skipped file is renamed":   {selection.PreferSkip, ".", fileSet{"a": english}, "a", expectPresent},
		"skipped file is replaced":  {selection.PreferSkip, ".", fileSet{"audio/de": other}, "audio/de", expectSkipped},
		"contents and path are new": {selection.PreferRemove, "audio", fileSet{"sound/fr": other}, "sound/fr", expectAnything},
		"unrelated file is added":   {selection.PreferRemove, "audio/de", fileSet{"audio/de": german, "audio/fr": other}, "audio/fr", expectPresent},
	} {
		made := choice{preference: test.preference, path: test.chosenPath, versions: []fileSet{first}, finishedFiles: first}
		if actual := computeExpectation([]fileSet{first, test.second}, []choice{made}, test.path, test.second[test.path]); actual != test.expected {
			t.Errorf("%s: actual %+v, expected %+v", name, actual, test.expected)
		}
	}
}
