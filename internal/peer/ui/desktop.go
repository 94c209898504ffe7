package ui

import (
	"context"
	"errors"
	"net/http"

	"pollen/internal/live/viewer"
	"pollen/internal/peer"
	"pollen/internal/peer/desktop"
	"pollen/internal/peer/install"
	"pollen/internal/platform/buildversion"
	"pollen/internal/protocol/wire"
)

// desktopResponse describes the program itself. A later build reads Version to decide whether to take over.
type desktopResponse struct {
	Version         buildversion.Version `json:"version"`
	StartsAtLogin   bool                 `json:"starts_at_login"`
	KeepsAwake      bool                 `json:"keeps_awake"`
	Notice          peer.Notice          `json:"notice"`
	UpdateMode      install.Mode         `json:"update_mode"`
	UpdateText      string               `json:"update_text"`
	HasUpdateNotice bool                 `json:"update_notice"`
	Successors      []successor          `json:"successors"`
}

func (a *api) addDesktopMethods(methods *http.ServeMux) {
	program := a.config.Desktop
	methods.Handle("/api/desktop", adaptMethod(a.describeDesktop))
	methods.Handle("/api/autostart", adaptSwitch(program.SetStartAtLogin))
	methods.Handle("/api/keep-awake", adaptSwitch(program.SetKeepAwake))
	methods.Handle("/api/auto-update", adaptSwitch(a.config.getInstaller().SetEnabled))
}

func adaptSwitch(set func(isEnabled bool) error) http.HandlerFunc {
	return adaptMethod(func(_ context.Context, isEnabled bool) (any, error) { return nil, set(isEnabled) })
}

func (a *api) describeDesktop(ctx context.Context, _ struct{}) (any, error) {
	if a.isQuitting.Load() {
		return nil, errors.New("the program is quitting") // A new process would take this one for running, and exit.
	}
	program := a.config.Desktop
	response := desktopResponse{Version: program.Version, StartsAtLogin: program.StartsAtLogin(), KeepsAwake: program.KeepsAwake()}
	if getRemotePlayerPath(ctx) == "" {
		for _, token := range a.config.SuccessorTokens {
			response.Successors = append(response.Successors, successor{token, computeTokenProof(token)})
		}
	}
	status := peer.Status{Program: a.config.getInstaller().Status()}
	if _, member, _ := a.member.getState(); member != nil {
		status.Notice, status.Update = member.Notice(), member.CachedStatus().Update
	}
	response.Notice, response.UpdateMode = status.Notice, status.Program.Mode
	response.UpdateText, response.HasUpdateNotice = status.DescribeUpdate()
	response.Notice.IsOutdated = status.Notice.IsOutdated && !status.AwaitsUpdate() // The member need not download anything.
	return response, nil
}

func (s *supervisor) getActivity() desktop.Activity {
	_, member, _ := s.getState()
	if member == nil {
		return desktop.Activity{}
	}
	status := member.CachedStatus()
	return desktop.Activity{
		IsDownloading:   status.State == wire.StateDownloading.String() || status.State == wire.StateVerifying.String() && !isBlockedByFiles(status) || status.Output.IsMoving,
		IsWatching:      status.Live.IsOnAir && status.Live.State != viewer.StateIdle || s.playback.IsPlaying(),
		HasReleaseEnded: member.Notice().HasEnded,
	}
}
