//go:build unix

package main

import (
	"slices"
	"testing"

	"pollen/internal/peer"
	"pollen/internal/peer/ui"
)

func TestBundleThatGetsAProcessSerialNumberIsOpened(t *testing.T) {
	for argument, expected := range map[string]bool{"-psn_0_1234567": true, "status": false} {
		if actual := isOpenedBundle("/Applications/Pollen.app/Contents/MacOS/pollen", []string{argument}); actual != expected {
			t.Errorf("%s: actual %t, expected %t", argument, actual, expected)
		}
	}
}

func TestCommandAtLoginOmitsDefaults(t *testing.T) {
	program, err := describeProgram(ui.Config{Peer: peer.Config{PortMapping: true, UsesPort443: true, DeclinesDonation: true}}, false)
	if expected := []string{"start", "--no-browser", "--no-donation"}; err != nil || !slices.Equal(program.LoginArguments, expected) {
		t.Errorf("actual %q and error %v, expected %q", program.LoginArguments, err, expected)
	}
}
