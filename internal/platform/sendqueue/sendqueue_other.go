//go:build !linux

package sendqueue

import "syscall"

func waitForSystemSocket(syscall.Conn, int) error { return nil }
