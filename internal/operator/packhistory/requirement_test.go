package packhistory_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/publish"
	"pollen/internal/protocol/manifest"
)

// Each version is the contents of the files "0" and "1".
func TestRequirementCoversFilesThatAMemberKeeps(t *testing.T) {
	directory, contents := operatortest.InitDirectory(t), map[uint64]uint64{}
	for index, step := range []struct {
		files                      string
		sufficient                 []uint64
		firstPossible, progressive uint64 // progressive is the version whose progress counts, or 0.
	}{{"ab", nil, 0, 1}, {"cd", nil, 0, 2}, {"ab", []uint64{1}, 1, 1}, {"ad", nil, 2, 0}} {
		source, version := t.TempDir(), uint64(index+1)
		for position, letter := range step.files {
			if err := os.WriteFile(filepath.Join(source, string(rune('0'+position))), []byte(strings.Repeat(string(letter), 1000)), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		published, err := publish.Pack(t.Context(), directory, publish.PackOptions{}, source, manifest.BuildOptions{Published: time.Now(), Deadline: time.Now().Add(time.Hour)})
		if err != nil {
			t.Fatal(err)
		}
		contents[version] = published.Header().ContentID()
		actual, err := packhistory.FindRequirement(directory, version, nil)
		if err != nil {
			t.Fatal(err)
		}
		_, hasExpected := actual.PackBytes[contents[step.progressive]]
		if actual.Bytes != 2000 || !slices.Equal(actual.SufficientVersions, step.sufficient) || actual.FirstPossibleVersion != step.firstPossible ||
			len(actual.PackBytes) != int(min(step.progressive, 1)) || hasExpected != (step.progressive != 0) {
			t.Errorf("version %d: actual %+v, expected %+v", version, actual, step)
		}
	}
}
