package ui

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
)

const offerMethod = "offer"

// offerInvitation keeps the text of a link, in memory, for the next page that loads. Any web page
// can open a link, so nothing else happens until the member confirms it there.
func (a *api) offerInvitation(_ context.Context, text string) (any, error) {
	a.offeredText.Store(&text)
	return nil, nil
}

// takeOffer returns that text once. It returns nil for the invitation with which the member already runs.
func (a *api) takeOffer(context.Context, struct{}) (any, error) {
	text := a.offeredText.Swap(nil)
	if text == nil {
		return nil, nil
	}
	_, _, failure := a.member.getState()
	invitation, err := identity.ParseInvitation(*text)
	if device := a.loadDevice(); err == nil && device != nil && device.MatchesInvitation(invitation) && !isFinalFailure(failure) {
		return nil, nil
	}
	return *text, nil // The preview explains any error.
}

// loadDevice returns the identity of the current download, or nil.
func (a *api) loadDevice() *identity.Identity {
	device, err := identity.Load(disk.OS{}, filepath.Join(a.getStateDirectory(), identity.FileName))
	if err != nil {
		return nil
	}
	return device
}

// OfferLink passes link to the process that has the profile, and returns the URL of its page. If none
// answers, or its build is older than version, it calls startProgram once and waits for that one.
// startProgram's channel receives the result of the new process.
func OfferLink(ctx context.Context, profileDirectory string, version buildversion.Version, link string, startProgram func() <-chan error) (pageURL string, err error) {
	if len(link) > identity.MaxInvitationSize {
		return "", fmt.Errorf("the link has %d bytes, expected at most %d", len(link), identity.MaxInvitationSize)
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	var results <-chan error
	for {
		if running := readPageURL(profileDirectory); running != nil {
			var state desktopResponse
			client := memberClient{baseURL: running}
			isCurrent := client.callMethod(ctx, "desktop", nil, &state) == nil && !state.Version.IsOlderThan(version)
			if isCurrent && client.callMethod(ctx, offerMethod, link, nil) == nil {
				return running.String(), nil
			}
		}
		if results == nil {
			results = startProgram()
		}
		select {
		case err := <-results:
			if err != nil {
				return "", fmt.Errorf(`the program did not start (%w); run "pollen start" to see the cause`, err)
			}
		default:
		}
		if !wait.Sleep(ctx, lockRetryInterval) {
			return "", errors.New("the program does not take the link; start it, and paste the link into its page")
		}
	}
}
