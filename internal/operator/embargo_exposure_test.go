package operator

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestRecoveryNamesTheClearFilesOfAMissedEmbargo(t *testing.T) {
	for name, test := range map[string]struct {
		target       PackOptions
		files        sourceFiles
		expectedPath string
	}{
		"same file":    {files: sourceFiles{"Moth.mkv": "A", "notes": "B"}, expectedPath: `"Moth.mkv"`},
		"new cut":      {files: sourceFiles{"Moth 2.mkv": "C"}, expectedPath: `"Moth 2.mkv"`},
		"another pack": {PackOptions{Name: "day"}, sourceFiles{"renamed": "A"}, `"day/renamed"`},
		"held again":   {target: PackOptions{Embargoes: []string{"Moth*"}}, files: sourceFiles{"Moth.mkv": "A", "notes": "B"}},
	} {
		t.Run(name, func(t *testing.T) {
			original := initDirectory(t)
			backup := copyDirectory(t, original)
			publishFiles(t, original, PackOptions{Embargoes: []string{"Moth*"}}, sourceFiles{"Moth.mkv": "A", "notes": "B", "Moth licence": "L", "licence": "L"})
			if actual := original.ListExposedFiles(); len(actual) > 0 {
				t.Errorf("actual exposed files %v before the restore, expected none", actual)
			}
			requireNoError(t, backup.recoverAt(time.Now()))
			publishFiles(t, backup, test.target, test.files)
			recoverWithLog(t, backup, original)
			actual := fmt.Sprintf("%q", slices.Collect(maps.Values(backup.ListExposedFiles())))
			if (actual != "[]") != (test.expectedPath != "") || !strings.Contains(actual, test.expectedPath) {
				t.Errorf("actual exposed files %s, expected %q", actual, test.expectedPath)
			}
		})
	}
}
