package ui

import (
	"context"
	"fmt"

	"pollen/internal/peer"
	"pollen/internal/peer/autostart"
	"pollen/internal/platform/units"
)

// minUploadLimit is 0.1 Mbit/s. A lower value is almost certainly a typing error.
const minUploadLimit = 12_500

// api holds the methods that the page calls.
type api struct {
	config Config
	member *supervisor
	stop   context.CancelFunc
}

type statusResponse struct {
	Settings      settings    `json:"settings"`
	StartsAtLogin bool        `json:"starts_at_login"`
	Peer          peer.Status `json:"peer"`
	IsLate        bool        `json:"late"`
	RequiredRate  float64     `json:"required_rate"`
}

func (a *api) getStatus(context.Context, struct{}) (any, error) {
	current, member, failure := a.member.getState()
	status := peer.Status{State: peer.StateStopped}
	if member != nil {
		status = member.Status()
	} else if failure != nil {
		status.Cause = failure.Error()
	}
	return statusResponse{current, autostart.IsEnabled(), status, status.IsLate(), status.RequiredRate()}, nil
}

func (a *api) setPreferences(_ context.Context, next preferences) (any, error) {
	if next.UploadLimit != 0 && next.UploadLimit < minUploadLimit {
		return nil, fmt.Errorf("the upload limit must be at least %v", units.FormatBitRate(minUploadLimit))
	}
	return nil, a.member.updateSettings(nil, func(current *settings) { current.preferences = next })
}

// setLocation restarts the peer, which then moves its files.
func (a *api) setLocation(_ context.Context, text string) (any, error) {
	outputDirectory, err := a.createOutputDirectory(text)
	if err != nil {
		return nil, err
	}
	return nil, a.member.updateSettings(nil, func(current *settings) { current.OutputDirectory = outputDirectory })
}

func (a *api) downloadAgain(context.Context, struct{}) (any, error) {
	_, member, _ := a.member.getState()
	if member == nil {
		return nil, errNotRunning
	}
	return nil, member.DownloadAgain()
}

func (a *api) setAutostart(_ context.Context, isEnabled bool) (any, error) {
	if isEnabled {
		return nil, autostart.Enable(a.config.LoginCommand)
	}
	return nil, autostart.Disable()
}

func (a *api) openOutput(context.Context, struct{}) (any, error) {
	current, _, _ := a.member.getState()
	return nil, a.config.OpenDirectory(current.OutputDirectory)
}

func (a *api) quitProgram(context.Context, struct{}) (any, error) {
	a.stop()
	return nil, nil
}
