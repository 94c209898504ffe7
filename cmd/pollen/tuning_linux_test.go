package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestStartIsTunedAndItsBrowserIsNot(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	swarm, directory := startTestSwarm(t, 1e5, 1), t.TempDir()
	const browserScript = `#!/bin/sh
echo "parent=$(grep -cz ^GOMAXPROCS=1 /proc/$PPID/environ) slack=$(cat /proc/self/timerslack_ns) cores=$GOMAXPROCS end"
`
	requireNoError(t, os.WriteFile(filepath.Join(directory, "xdg-open"), []byte(browserScript), 0o700))
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	t.Setenv("GOMAXPROCS", "")
	process, err := swarm.Start("page", "start", "--profile", filepath.Join(directory, "profile"), "--no-port-mapping", "--listen", "127.0.0.1:0")
	requireNoError(t, err)
	swarm.waitUntil("the browser has run", func() bool { return strings.Contains(process.ReadLogTail(), " end") })
	if actual, expected := process.ReadLogTail(), "parent=1 slack=50000 cores= end"; !strings.Contains(actual, expected) {
		t.Errorf("output = %q, expected %q", actual, expected)
	}
}
