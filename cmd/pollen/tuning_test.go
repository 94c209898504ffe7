package main

import (
	"strings"
	"testing"
)

func TestEveryCommandThatRunsOnePeerIsTuned(t *testing.T) {
	for arguments, expected := range map[string]bool{
		"": true, "--profile serve": true, "start --no-browser": true, "-v join -o films": true,
		"serve": false, "demo": false, "unknown": false,
	} {
		if actual := isMemberCommand(newRootCommand(), strings.Fields(arguments)); actual != expected {
			t.Errorf("isMemberCommand(%q) = %t, expected %t", arguments, actual, expected)
		}
	}
}
