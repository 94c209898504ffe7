package main

import (
	"io"
	"strings"
	"testing"
)

func TestSimWarnsAboutKeysThatItDoesNotModel(t *testing.T) {
	var messages strings.Builder
	command := newSimCommand()
	command.SetArgs([]string{"testdata/small.toml", "--set", "disk.flush_delay=20ms"})
	command.SetOut(io.Discard)
	command.SetErr(&messages)
	const expected = "warning: the simulator does not model disk.flush_delay"
	if err := command.ExecuteContext(t.Context()); err != nil || !strings.Contains(messages.String(), expected) {
		t.Errorf("actual %q, %v, expected %q", &messages, err, expected)
	}
}
