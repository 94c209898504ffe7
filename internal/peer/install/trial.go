package install

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"time"
	"unicode"

	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/wait"
)

// The contract between builds, which every release must keep. A process gets its predecessor's arguments, and startVariable.
const (
	startVariable = "POLLEN_START"
	// A trial prints passFormat with its version and exits with 0. It also exits when its standard input ends.
	startTrial = "trial"
	passFormat = "pollen %s passed its trial\n"
	// A restart ignores the arguments that apply only once.
	startRestart = "restart"
	// versionPrefix precedes the version in the output of --version.
	versionPrefix = "pollen version "
)

const (
	trialTimeout = time.Minute
	// timeoutStepCount divides a timeout, so that a suspend of the computer consumes only one step.
	timeoutStepCount = 60
	maxOutputSize    = 64 << 10
	maxCauseLength   = 200 // characters
)

// causePattern matches the line with which the Go runtime or package main explains an exit.
var causePattern = regexp.MustCompile(`(?m)^(panic|fatal error|pollen|runtime|SIG[A-Z]+): .*`)

// Start says why this process was started. The zero value is a start by the member or the system.
type Start struct{ IsTrial, IsRestart bool }

// ReadStart returns the same until TakeStart is called.
func ReadStart() Start {
	value := os.Getenv(startVariable)
	return Start{value == startTrial, value == startRestart}
}

// TakeStart is ReadStart, and keeps child processes from inheriting the result.
func TakeStart() Start {
	defer os.Unsetenv(startVariable)
	return ReadStart()
}

// PerformTrial is the trial's side of runTrial. tryStart must change nothing.
func PerformTrial(version buildversion.Version, tryStart func() error) error {
	go func() { // It ends with the process.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	if err := tryStart(); err != nil {
		return err
	}
	_, err := fmt.Printf(passFormat, version)
	return err
}

// runTrial returns nil if the program at path passes a trial as the version expected, and otherwise the cause.
func runTrial(ctx context.Context, path string, arguments []string, expected buildversion.Version, timeout time.Duration) error {
	output, err := runProgram(ctx, path, arguments, timeout)
	if err == nil && !strings.Contains(output, fmt.Sprintf(passFormat, expected)) {
		return fmt.Errorf("it exited without confirming version %s", expected)
	}
	return err
}

func queryVersion(ctx context.Context, path string) (buildversion.Version, error) {
	output, err := runProgram(ctx, path, []string{"--version"}, trialTimeout)
	return buildversion.Version(strings.TrimSpace(strings.TrimPrefix(output, versionPrefix))), err
}

// runProgram returns the standard output of a trial process.
func runProgram(ctx context.Context, path string, arguments []string, timeout time.Duration) (output string, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer wait.StartTask(ctx, func(ctx context.Context) {
		for range timeoutStepCount {
			if !wait.Sleep(ctx, timeout/timeoutStepCount) {
				return
			}
		}
		cancel(fmt.Errorf("it did not finish starting within %v", timeout))
	})()
	var stdout, stderr limitedBuffer
	command := exec.CommandContext(ctx, path, arguments...)
	command.Env = append(os.Environ(), startVariable+"="+startTrial)
	command.Stdout, command.Stderr, command.WaitDelay = &stdout, &stderr, time.Second
	if _, err := command.StdinPipe(); err != nil { // Wait closes it.
		return "", err
	}
	err = runBoundProcess(command, true)
	switch cause := causePattern.Find(stderr.data); {
	case err != nil && ctx.Err() != nil:
		err = context.Cause(ctx)
	case errors.As(err, new(*exec.ExitError)) && cause != nil:
		if home, err := os.UserHomeDir(); err == nil && len(home) > 1 { // The operator gets the cause.
			cause = bytes.ReplaceAll(cause, []byte(home), []byte("~"))
		}
		err = fmt.Errorf("%w: %s", err, cause)
	case errors.As(err, new(*os.PathError)):
		err = fmt.Errorf("the system does not run it: %w", errors.Unwrap(err)) // The path would tell the operator the user's name.
	}
	return string(stdout.data), err
}

// limitedBuffer keeps the first maxOutputSize bytes.
type limitedBuffer struct{ data []byte }

func (b *limitedBuffer) Write(data []byte) (int, error) {
	b.data = append(b.data, data[:min(len(data), maxOutputSize-len(b.data))]...)
	return len(data), nil
}

// sanitizeCause returns one printable line of at most maxCauseLength characters.
func sanitizeCause(cause string) string {
	printable := bytes.Map(func(character rune) rune {
		if !unicode.IsPrint(character) {
			return ' '
		}
		return character
	}, []byte(cause))
	return fmt.Sprintf("%.*s", maxCauseLength, bytes.TrimSpace(printable))
}
