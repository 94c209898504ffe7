package publish_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
)

func TestRecoveryNamesTheClearFilesOfAMissedEmbargo(t *testing.T) {
	for name, test := range map[string]struct {
		target       publish.PackOptions
		files        operatortest.SourceFiles
		expectedPath string
	}{
		"same file":    {files: operatortest.SourceFiles{"Moth.mkv": "A", "notes": "B"}, expectedPath: `"Moth.mkv"`},
		"new cut":      {files: operatortest.SourceFiles{"Moth 2.mkv": "C"}, expectedPath: `"Moth 2.mkv"`},
		"another pack": {publish.PackOptions{Name: "day"}, operatortest.SourceFiles{"renamed": "A"}, `"day/renamed"`},
		"held again":   {target: publish.PackOptions{Embargoes: []string{"Moth*"}}, files: operatortest.SourceFiles{"Moth.mkv": "A", "notes": "B"}},
	} {
		t.Run(name, func(t *testing.T) {
			original := operatortest.InitDirectory(t)
			backup := operatortest.CopyDirectory(t, original)
			operatortest.PublishFiles(t, original, publish.PackOptions{Embargoes: []string{"Moth*"}}, operatortest.SourceFiles{"Moth.mkv": "A", "notes": "B", "Moth licence": "L", "licence": "L"})
			if actual := publish.ListExposedFiles(original); len(actual) > 0 {
				t.Errorf("actual exposed files %v before the restore, expected none", actual)
			}
			operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
			operatortest.PublishFiles(t, backup, test.target, test.files)
			operatortest.RecoverWithLog(t, backup, original)
			actual := fmt.Sprintf("%q", slices.Collect(maps.Values(publish.ListExposedFiles(backup))))
			if (actual != "[]") != (test.expectedPath != "") || !strings.Contains(actual, test.expectedPath) {
				t.Errorf("actual exposed files %s, expected %q", actual, test.expectedPath)
			}
		})
	}
}
