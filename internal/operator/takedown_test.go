package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pollen/internal/protocol/manifest"
)

// runTakedownStep runs "publish PACK NAME=CONTENTS...", "now PATH", "later PATH" or "cancel".
func runTakedownStep(t *testing.T, directory *Directory, step string) {
	switch words := strings.Fields(step); words[0] {
	case "publish":
		source := t.TempDir()
		for _, file := range words[2:] {
			name, contents, _ := strings.Cut(file, "=")
			requireNoError(t, os.WriteFile(filepath.Join(source, name), []byte(contents), 0o644))
		}
		_, err := directory.PublishPack(t.Context(), PackOptions{Name: words[1], OutsidePaths: []string{AllPaths}}, source, manifest.BuildOptions{Published: time.Now()})
		requireNoError(t, err)
	case "cancel":
		requireNoError(t, directory.CancelTakedown(1))
	default:
		plan, err := directory.PlanTakedown(words[1:])
		requireNoError(t, err)
		requireNoError(t, directory.AddTakedown(plan, map[string]time.Time{"later": time.Now().Add(time.Hour)}[words[0]]))
	}
}

func TestTakedownCoversExactlyTheNamedFiles(t *testing.T) {
	for steps, expected := range map[string]string{
		"publish one film=A trailer=B; later one; publish two trailer=B":                       "A",
		"publish one trailer=B; later one; publish two trailer=B; publish two film=C":          "B",
		"publish one film=A x=B; later one/film; publish one x=B; publish one film=C x=B":      "AC",
		"publish one film=A x=B; now one/film; publish one film=B x=C; now one/x":              "AC",
		"publish one film=A; later one; publish one cut=B":                                     "AB",
		"publish one film=A x=B; later one/film; publish one cut=A x=B; publish one cut=C x=B": "AC",
		"publish one film=A x=B; publish one film=C x=B; publish one cut=C x=B; now one/cut":   "AC",
		"publish one film=A x=B; publish one film=B x=A; now one/film":                         "B",
		"publish one film=A x=B; publish two film=A x=C; now one":                              "B",
		"publish one film=A x=B; publish two film=A x=C; now one; now two":                     "ABC",
		"publish one film=A x=B; publish two film=A x=C; later two; now one":                   "ABC",
		"publish one film=A x=B; publish two film=A x=C; now one; later two; cancel":           "C",
	} {
		directory := initDirectory(t)
		for step := range strings.SplitSeq(steps, ";") {
			runTakedownStep(t, directory, step)
		}
		if actual := listDeletedContents(directory); actual != expected {
			t.Errorf("%s: actual deleted contents %q, expected %q", steps, actual, expected)
		}
	}
}

func TestTakedownNeedsTheCurrentVersion(t *testing.T) {
	directory := initDirectory(t)
	runTakedownStep(t, directory, "publish one film=A")
	backup := copyDirectory(t, directory)
	runTakedownStep(t, directory, "publish one film=B")
	recoverFrom(t, backup, directory)
	_, err := backup.PlanTakedown([]string{"one/film"})
	assertErrorContains(t, err, "version 2 again")
}
