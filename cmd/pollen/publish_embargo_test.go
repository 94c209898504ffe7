package main

import (
	"os"
	"path/filepath"
	"strings"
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

func TestOnlyADeclarationPublishesNewContentsUnderAnEmbargo(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		files          map[string]string
		undeclaredPath string
		isRecordLost   bool
	}{
		"renamed new cut":        {map[string]string{"Feature": "new cut", "Surprise": "placeholder"}, "Feature", false},
		"cut over a placeholder": {map[string]string{"Surprise": "new cut"}, "Surprise", false},
		"lost pack record":       {map[string]string{"Feature": "new cut"}, "Feature", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, listener := initWithSilentServer(t)
			listener.Close()
			runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"Moth": "film", "Surprise": "placeholder"}), "--embargo", "Moth")
			if test.isRecordLost {
				loseLastEntries(t, path, 1)
			}
			arguments := []string{"publish", path, writeSource(t, test.files), "--yes"}
			output := runCommand(t, exitFailure, arguments...)
			for _, expected := range []string{"Undeclared (1)", `nothing was published; "` + test.undeclaredPath, "--into-embargo 1", "--outside-embargo"} {
				assertContains(t, output, expected)
			}
			assertContains(t, runCommand(t, exitSuccess, append(arguments, "--dry-run")...), "Undeclared (1)")
			assertContains(t, runCommand(t, exitUsage, append(arguments, "--into-embargo", test.undeclaredPath)...), "expected a number")
			runCommand(t, exitFailure, append(arguments, "--outside-embargo", ".")...)
			assertContains(t, runCommand(t, exitSuccess, append(arguments, "--into-embargo", "1:"+test.undeclaredPath)...), "Its files (1):\n  \""+test.undeclaredPath)
		})
	}
}

func TestEmbargoOfPublicContentsNamesTheClearCopy(t *testing.T) {
	t.Parallel()
	directory, film := filepath.Join(t.TempDir(), "festival"), strings.Repeat("film", 1000)
	runCommand(t, exitSuccess, "init", directory, "--address", findServerAddresses(t)[0])
	runCommand(t, exitSuccess, "publish", directory, writeSource(t, map[string]string{"Preview": film}), "--pack", "Screeners")
	source := writeSource(t, map[string]string{"Moth": film, "Tide": film + "premiere"})
	assertContains(t, runCommand(t, exitFailure, "publish", directory, source, "--pack", "Premiere", "--embargo", "Moth", "--yes"), "Screeners/Preview")
	assertContains(t, runCommand(t, exitSuccess, "publish", directory, source, "--pack", "Premiere", "--embargo", "*"), "Screeners/Preview")
}

func TestPublishRefusesATimeThatPassesDuringTheBuild(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--deadline", "--release-at"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			directory, source := filepath.Join(t.TempDir(), "festival"), t.TempDir()
			runCommand(t, exitSuccess, "init", directory, "--address", findServerAddresses(t)[0])
			requireNoError(t, os.WriteFile(filepath.Join(source, "Moth"), []byte("film"), 0o644)) // The build waits for settleTime.
			assertContains(t, runCommand(t, exitFailure, "publish", directory, source, "--embargo", "*", "--yes", flag, "1ms"), "the time of "+flag)
			assertContains(t, runCommand(t, exitSuccess, "publish", directory, source, "--embargo", "*", flag, "1h"), "Published version 1")
		})
	}
}
