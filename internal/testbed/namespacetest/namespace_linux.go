// Package namespacetest runs a test in a network namespace of its own.
package namespacetest

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

const (
	insideVariable          = "POLLEN_TEST_IN_NAMESPACE"
	binaryDirectoryVariable = "POLLEN_TEST_BINARY_DIRECTORY"
)

// BuildPrograms builds pollen and pollen-lab and puts them first in PATH. Call it
// before entering a namespace, where missing modules cannot be downloaded. In the
// child process it does nothing.
func BuildPrograms(tb testing.TB) {
	tb.Helper()
	if os.Getenv(binaryDirectoryVariable) != "" {
		return
	}
	directory := tb.TempDir()
	if output, err := exec.CommandContext(tb.Context(), "go", "build", "-o", directory, "pollen/cmd/...").CombinedOutput(); err != nil {
		tb.Fatalf("go build: %v\n%s", err, output)
	}
	tb.Setenv(binaryDirectoryVariable, directory)
	tb.Setenv("PATH", directory+":"+os.Getenv("PATH"))
}

// Enter runs the calling test again in a child process that is root in new user
// and network namespaces. It returns true in the child, where the test should
// proceed, and false in the parent, which has taken over the child's verdict.
// It skips the test if the system has no such namespaces or no traffic control.
func Enter(t *testing.T) bool {
	t.Helper()
	if os.Getenv(insideVariable) != "" {
		return true
	}
	const probe = "tc qdisc add dev lo root htb && ip link add probe type ifb"
	if output, err := newCommand(t, "sh", "-c", probe).CombinedOutput(); err != nil {
		t.Skipf("no traffic control in a user namespace: %v: %s", err, output)
	}
	pattern := "^" + strings.ReplaceAll(t.Name(), "/", "$/^") + "$"
	if output, err := newCommand(t, "sh", "-c", `ip link set lo up && exec "$0" -test.run "$1"`, os.Args[0], pattern).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return false
}

func newCommand(t *testing.T, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Env = append(os.Environ(), insideVariable+"=1", "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	// A build in the namespace then fails always, not only with an empty module cache.
	command.Env = append(command.Env, "GOMODCACHE="+t.TempDir(), "GOPROXY=off")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	return command
}
