package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// This is an expected failure: journal/bug-page-token-in-browser-arguments.md.
func TestKnownIssuePageTokenIsInTheBrowserArguments(t *testing.T) {
	home := t.TempDir()
	for _, name := range []string{"HOME", "XDG_CONFIG_HOME", "PATH"} {
		t.Setenv(name, home)
	}
	requireNoError(t, os.WriteFile(filepath.Join(home, "xdg-open"), []byte("#!/bin/sh\necho \"browser arguments: $*\"\n"), 0o755))
	s := startTestSwarm(t, 1e5, 1)
	process, err := s.Start("page", "start", "--no-port-mapping", "--listen", "127.0.0.1:0")
	requireNoError(t, err)
	s.waitForLog(process, "browser arguments: ")
	if output := process.ReadLog(); !regexp.MustCompile(`browser arguments: http://\S+#\S+`).MatchString(output) {
		t.Errorf("actual output %q, expected the known issue's token in the arguments of xdg-open", output)
	}
}
