package main

import (
	"syscall"

	"golang.org/x/sys/windows"
)

func detachFromBundle() (hasDetached bool) { return false }

// getDetachedAttributes lets a process outlive the console that has started it.
func getDetachedAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.DETACHED_PROCESS | windows.CREATE_NEW_PROCESS_GROUP}
}

// showErrorDialog reports a fatal error of the program without a console.
func showErrorDialog(failure error) {
	if message, err := windows.UTF16PtrFromString(failure.Error()); err == nil && windows.Stderr == 0 {
		_, _ = windows.MessageBox(0, message, windows.StringToUTF16Ptr("Pollen"), windows.MB_ICONERROR) // There is no other output.
	}
}
