// Package demo shows Pollen at work on one machine, with real processes, and
// checks the outcome from the members' files and traces.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"pollen/internal/testbed/audit"
)

// Config configures a demonstration. Only Executable and Output are required.
type Config struct {
	// Executable is the pollen binary that every node runs.
	Executable string
	// SourceDirectory holds the pack; by default sample files are generated.
	SourceDirectory string
	// MemberCount defaults to as many as the size of the pack allows.
	MemberCount int
	// KeepFiles preserves the temporary directory with all outputs and logs.
	KeepFiles bool
	Output    io.Writer
}

// runInTemporaryDirectory calls run with a new directory and then removes it.
func (c Config) runInTemporaryDirectory(ctx context.Context, run func(ctx context.Context, directory string) error) error {
	directory, err := os.MkdirTemp("", "pollen-demo-")
	if err != nil {
		return err
	}
	err = run(ctx, directory)
	if ctx.Err() != nil {
		err = ctx.Err() // Ctrl-C also reaches the nodes, whose errors then add nothing.
	}
	if c.KeepFiles {
		fmt.Fprintf(c.Output, "Outputs, logs and traces are in %s\n", directory)
		return err
	}
	return errors.Join(err, os.RemoveAll(directory))
}

// reportAudit prints the audit's figures and returns its violations.
func (c Config) reportAudit(result audit.Result) (err error) {
	fmt.Fprintf(c.Output, "Pieces traded           %d\n", result.GivenCount)
	fmt.Fprintf(c.Output, "Worst pair balance      %d pieces (the limit is 2)\n", result.MaxPairImbalance)
	fmt.Fprintf(c.Output, "Violations              %d\n", result.ViolationCount())
	for rule, violations := range result.Violations {
		err = errors.Join(err, fmt.Errorf("%d violations of %s: %q", violations.Count, rule, violations.Examples))
	}
	return err
}
