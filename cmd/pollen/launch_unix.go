//go:build unix

package main

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// detachFromBundle runs "pollen start" in a process of its own if the user has opened Pollen.app.
// macOS does not start an application that is running, so opening it again would show no page.
func detachFromBundle() (hasDetached bool) {
	executable, _ := os.Executable() // It is empty after a failure.
	if len(os.Args) > 1 || !strings.Contains(executable, ".app/Contents/MacOS/") {
		return false
	}
	command := exec.Command(executable, "start")
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return command.Start() == nil
}

func showErrorDialog(error) {}
