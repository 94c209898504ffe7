//go:build unix

package install

import "syscall"

func lockForks() (unlock func()) {
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}
