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
	if !isOpenedBundle(executable, os.Args[1:]) {
		return false
	}
	command := exec.Command(executable, "start")
	command.SysProcAttr = getDetachedAttributes()
	return command.Start() == nil
}

// isOpenedBundle ignores the process serial number, which macOS can pass at the first start of a quarantined application.
func isOpenedBundle(executable string, arguments []string) bool {
	hasNoArgument := len(arguments) == 0 || len(arguments) == 1 && strings.HasPrefix(arguments[0], "-psn_")
	return hasNoArgument && strings.Contains(executable, ".app/Contents/MacOS/")
}

// getDetachedAttributes lets a process outlive the terminal or browser that has started it.
func getDetachedAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

func showErrorDialog(error) {}
