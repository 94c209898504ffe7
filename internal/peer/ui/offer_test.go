package ui

import (
	"errors"
	"strings"
	"testing"

	"pollen/internal/protocol/identity"
)

func TestLinkIsShownOnceAndJoinsNothing(t *testing.T) {
	profile := t.TempDir()
	pageURL, err := OfferLink(t.Context(), profile, "", "pollen:text", func() <-chan error {
		startPage(t, profile)
		return make(chan error)
	})
	if expected := readPageURL(profile).String(); err != nil || pageURL != expected {
		t.Fatalf("actual %s, %v, expected %s", pageURL, err, expected)
	}
	for _, expected := range []string{"pollen:text", ""} {
		var actual string
		if callRunningProcess(t.Context(), readPageURL(profile), "take-offer", nil, &actual); actual != expected {
			t.Errorf("actual offer %q, expected %q", actual, expected)
		}
	}
	if saved, err := loadSettings(profile); err != nil || saved.StateName != "" {
		t.Errorf("actual state %q, %v, expected none", saved.StateName, err)
	}
}

func TestLinkThatCannotBeOfferedNamesTheCause(t *testing.T) {
	startProgram := func() <-chan error {
		result := make(chan error, 1)
		result <- errors.New("exit status 1")
		return result
	}
	for link, expected := range map[string]string{"pollen:text": "did not start (exit status 1)", strings.Repeat("a", identity.MaxInvitationSize+1): "expected at most"} {
		if _, err := OfferLink(t.Context(), t.TempDir(), "", link, startProgram); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.20s: actual %v, expected %q", link, err, expected)
		}
	}
}
