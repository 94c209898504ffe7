package install

import (
	"os/exec"
	"runtime"
	"syscall"
)

// getRunningPath returns a path that starts the running build even after its file is replaced.
func getRunningPath(string) string { return runningProgramLink }

// runBoundProcess runs a command that ends with this process, even if it hangs before it reads its input.
func runBoundProcess(command *exec.Cmd, _ bool) error {
	runtime.LockOSThread() // The signal follows the end of the thread.
	defer runtime.UnlockOSThread()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command.Run()
}
