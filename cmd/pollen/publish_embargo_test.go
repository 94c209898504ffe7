package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// writeSource returns a directory with files that are old enough for publish not to wait.
func writeSource(t *testing.T, files map[string]string) string {
	source, past := t.TempDir(), time.Now().Add(-time.Hour)
	for name, contents := range files {
		requireNoError(t, os.WriteFile(filepath.Join(source, name), []byte(contents), 0o644))
		requireNoError(t, os.Chtimes(filepath.Join(source, name), past, past))
	}
	requireNoError(t, os.Chtimes(source, past, past))
	return source
}

func TestOnlyItsNameConfirmsAnEscapeFromAnEmbargo(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		files        map[string]string
		escapingPath string
		isRecordLost bool
	}{
		"renamed new cut":        {map[string]string{"Feature": "new cut", "Surprise": "placeholder"}, "Feature", false},
		"cut over a placeholder": {map[string]string{"Surprise": "new cut"}, "Surprise", false},
		"lost pack record":       {map[string]string{"Feature": "film"}, "Feature", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, listener := initWithSilentServer(t)
			listener.Close()
			runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"Moth": "film", "Surprise": "placeholder"}), "--embargo", "Moth")
			if test.isRecordLost {
				requireNoError(t, os.Remove(filepath.Join(path, "packs", "1.pack")))
			}
			arguments := []string{"publish", path, writeSource(t, test.files), "--yes"}
			assertContains(t, runCommand(t, exitFailure, arguments...), `nothing was published; "`+test.escapingPath)
			runCommand(t, exitFailure, append(arguments, "--outside-embargo", ".")...)
			assertContains(t, runCommand(t, exitSuccess, append(arguments, "--outside-embargo", test.escapingPath)...), "Confirmed by --outside-embargo")
		})
	}
}
