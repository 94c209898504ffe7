package localswarm

import "syscall"

// newProcessAttributes ends the child even if its parent is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
