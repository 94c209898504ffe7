package autostart

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestGioStartsAProgramWhosePathHasAPercentSign(t *testing.T) {
	if _, err := exec.LookPath("gio"); err != nil {
		t.Skip("gio is not on PATH")
	}
	directory := t.TempDir()
	t.Setenv("XDG_CONFIG_HOME", directory)
	t.Setenv("DBUS_SESSION_BUS_ADDRESS", "disabled:")
	program := filepath.Join(directory, "50% pollen")
	err := os.WriteFile(program, []byte("#!/bin/sh\nprintf %s \"$1\"\n"), 0o700)
	if err == nil {
		err = Enable([]string{program, "start"})
	}
	if err != nil {
		t.Fatal(err)
	}
	actual, err := exec.CommandContext(t.Context(), "gio", "launch", filepath.Join(directory, "autostart", "pollen.desktop")).Output()
	if string(actual) != "start" {
		t.Errorf(`the program printed %q with the error %v, expected "start"`, actual, err)
	}
}
