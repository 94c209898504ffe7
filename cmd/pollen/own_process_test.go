package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

const ownProcessVariable = "POLLEN_TEST_IN_OWN_PROCESS"

// enterOwnProcess replaces t.Parallel in a top-level test that changes the environment or the working directory. It runs the test
// again in a child process. It returns true in the child, and false in the parent, which has taken over the child's verdict.
func enterOwnProcess(t *testing.T) bool {
	t.Helper()
	if os.Getenv(ownProcessVariable) == t.Name() {
		return true
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.v", fmt.Sprint("-test.short=", testing.Short()))
	if deadline, exists := t.Deadline(); exists { // The child times out first, so that its stacks are reported.
		command.Args = append(command.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	command.Env = append(os.Environ(), ownProcessVariable+"="+t.Name())
	output, err := command.CombinedOutput()
	hasVerdict := func(verdict string) bool { return bytes.Contains(output, []byte("--- "+verdict+": "+t.Name()+" ")) }
	switch {
	case err == nil && hasVerdict("PASS"):
		t.Logf("%s", output)
	case err == nil && hasVerdict("SKIP"):
		t.Skipf("%s", output)
	default:
		t.Errorf("the child process did not pass: %v\n%s", err, output)
	}
	return false
}
