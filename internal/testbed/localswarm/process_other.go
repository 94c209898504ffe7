//go:build !linux

package localswarm

import "syscall"

func newProcessAttributes() *syscall.SysProcAttr { return nil }
