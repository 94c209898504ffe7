package ui

import (
	"context"
	"net/http"

	"pollen/internal/peer/library"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
)

// spaceMarginDivisor keeps that part of the free space for the pieces and clusters that files fill only in part.
const spaceMarginDivisor = 50

// filmChoices is what a member needs to choose films that fit.
type filmChoices struct {
	Choices []library.Choice `json:"choices"`
	// AvailableBytes is the space for the chosen ones, or nil if the volume does not say.
	AvailableBytes *int64 `json:"available_bytes"`
}

type filmPreferenceRequest struct {
	IDs        []string             `json:"ids"`
	Preference selection.Preference `json:"preference"`
}

func (a *api) addFilmMethods(methods *http.ServeMux) {
	methods.Handle("/api/"+screensMethod, adaptMethod(a.changeSwitch))
	methods.Handle("/api/positions", adaptMethod(a.mergePositions))
	methods.Handle("/api/film-choices", adaptMethod(a.listFilmChoices))
	methods.Handle("/api/film-preference", a.requireMembership(adaptMethod(a.setFilmPreference)))
}

// getScreenService returns that of the running peer.
func (a *api) getScreenService() (*screenService, error) {
	_, member, _ := a.member.getState()
	if service := a.member.player.service.Load(); service != nil && service.member.Load() == member {
		return service, nil
	}
	return nil, errNotRunning
}

func (a *api) changeSwitch(ctx context.Context, request ScreensRequest) (any, error) {
	service, err := a.getScreenService()
	if err != nil {
		return nil, err
	}
	return service.changeSwitch(ctx, request)
}

func (a *api) listFilmChoices(context.Context, struct{}) (any, error) {
	service, err := a.getScreenService()
	if err != nil {
		return nil, err
	}
	current, _, _ := a.member.getState()
	choices, artworkBytes := service.library.ListChoices()
	result := filmChoices{Choices: choices}
	if freeBytes, err := (disk.OS{}).FreeSpace(current.OutputDirectory); err == nil && freeBytes != disk.UnknownSpace {
		result.AvailableBytes = new(max(freeBytes-freeBytes/spaceMarginDivisor-artworkBytes, 0))
	}
	return result, nil
}

// setFilmPreference applies to the unfinished videos, subtitles and extras of films. Get also restores their artwork.
func (a *api) setFilmPreference(_ context.Context, request filmPreferenceRequest) (any, error) {
	service, err := a.getScreenService()
	if err != nil {
		return nil, err
	}
	paths, err := service.library.ListPaths(request.IDs, !request.Preference.IsSkipped())
	if err != nil || len(paths) == 0 {
		return nil, err
	}
	defer service.library.Refresh()
	return nil, service.member.Load().SetPreference(request.Preference, paths...)
}
