package power

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestPreventSleepHoldsTheFirstInhibitorThatWorks(t *testing.T) {
	directory := t.TempDir()
	lockPath := filepath.Join(directory, "lock")
	for name, script := range map[string]string{
		"gnome-session-inhibit": "exit 1",
		"systemd-inhibit":       `echo "$@" >"$LOCK"; "$4"; rm "$LOCK"`,
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte("#!/bin/sh\n"+script), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	t.Setenv("XDG_CURRENT_DESKTOP", "ubuntu:GNOME")
	t.Setenv("LOCK", lockPath)
	release, err := System{}.PreventSleep("Downloading")
	if err != nil {
		t.Fatal(err)
	}
	const expected = "--what=sleep --who=Pollen --why=Downloading cat\n"
	if actual, err := os.ReadFile(lockPath); string(actual) != expected {
		t.Errorf("actual request %q, %v, expected %q", actual, err, expected)
	}
	release()
	if _, err := os.Stat(lockPath); err == nil {
		t.Error("the request outlived its release")
	}
}

func TestIsDischargingIgnoresAMouse(t *testing.T) {
	for status, expected := range map[string]bool{"Discharging\n": true, "Not charging\n": false} {
		supplies := fstest.MapFS{
			"BAT0/status":  {Data: []byte(status)},
			"mouse/status": {Data: []byte("Discharging\n")}, "mouse/scope": {Data: []byte("Device\n")},
		}
		if actual := isDischarging(supplies); actual != expected {
			t.Errorf("%q: actual %v, expected %v", status, actual, expected)
		}
	}
}
