//go:build unix

package urlscheme

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"time"
)

const (
	toolTimeout = 30 * time.Second
	// outputTimeout ends the wait for a process that a tool has left running.
	outputTimeout = time.Second
)

// runTool runs a program of the system, and returns its output in the error.
func runTool(ctx context.Context, name string, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, toolTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, name, arguments...)
	command.WaitDelay = outputTimeout
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %.200q", name, err, bytes.TrimSpace(output))
	}
	return nil
}
