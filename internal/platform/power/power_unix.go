//go:build unix

package power

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"
)

// inhibitorTimeout limits the start of an inhibitor, and its end.
const inhibitorTimeout = 10 * time.Second

// PreventSleep uses the first of the system's inhibitors that works.
func (System) PreventSleep(reason string) (release func(), err error) {
	for _, inhibitor := range listInhibitors(reason) {
		release, startErr := startInhibitor(inhibitor)
		if startErr == nil {
			return release, nil
		}
		err = errors.Join(err, fmt.Errorf("%s: %w", inhibitor[0], startErr))
	}
	return nil, err
}

// startInhibitor runs cat under a program that prevents sleep while its child runs. An echoed
// byte proves that the request was granted, and cat ends when this process closes the pipe or dies.
func startInhibitor(inhibitor []string) (release func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	command := exec.CommandContext(ctx, inhibitor[0], append(inhibitor[1:], "cat")...)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	command.Cancel, command.WaitDelay = func() error { return errors.Join(input.Close(), output.Close()) }, inhibitorTimeout
	if err = errors.Join(inputErr, outputErr); err == nil {
		err = command.Start()
	}
	release = func() {
		cancel()
		_ = command.Wait() // The request has ended, whatever the exit status.
	}
	defer time.AfterFunc(inhibitorTimeout, cancel).Stop()
	probe := []byte{0}
	if err == nil {
		_, err = input.Write(probe)
	}
	if err == nil {
		_, err = io.ReadFull(output, probe)
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}
