// Package desktop lets the member's program work unattended: it keeps the computer awake
// while there is work, and starts the program at login until the release ends, and for invitation links.
//
// Its only state is in the profile directory and the system's login items and link handlers, so a Program
// is a plain value. Only the process that holds the profile's lock may use it.
package desktop

import (
	"context"
	"log/slog"
	"time"

	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/wait"
)

const pollInterval = 2 * time.Second

// Program describes the running program.
type Program struct {
	ProfileDirectory string
	Version          buildversion.Version
	// Executable and LoginArguments repeat this start silently.
	Executable     string
	LoginArguments []string
	// LinkArguments open an invitation link that follows them. Without any, the program does not register for links.
	LinkArguments []string
	// IsDistrusted, unless nil, reports whether a copy of a version must be replaced even by an older one.
	IsDistrusted func(buildversion.Version) bool
	// IsOnProbation, unless nil, reports whether this build may still be rolled back for lack of a coordinator.
	IsOnProbation func() bool
	// Power may be nil, which lets the computer sleep.
	Power Power
}

// Activity is what the member is doing.
type Activity struct {
	IsDownloading, IsWatching bool
	HasReleaseEnded           bool
}

// Run follows getActivity until ctx is done. It logs failures, because the download does not depend on it.
func (p Program) Run(ctx context.Context, getActivity func() Activity, logger *slog.Logger) {
	wasOnProbation := p.isOnProbation()
	p.registerProgram(ctx, logger)
	request := powerRequest{power: p.Power, logger: logger}
	defer request.update("")
	for wait.Sleep(ctx, pollInterval) {
		if wasOnProbation && !p.isOnProbation() {
			wasOnProbation = false
			p.registerProgram(ctx, logger)
		}
		activity := getActivity()
		request.update(p.chooseReason(activity))
		if activity.HasReleaseEnded && p.StartsAtLogin() {
			logger.Info("turning off start at login, because the release has ended", "error", p.SetStartAtLogin(false))
		}
	}
}

func (p Program) isOnProbation() bool { return p.IsOnProbation != nil && p.IsOnProbation() }

// registerProgram renews the login item and the link handler, and the copy that they start.
func (p Program) registerProgram(ctx context.Context, logger *slog.Logger) {
	if p.StartsAtLogin() {
		if err := p.SetStartAtLogin(true); err != nil {
			logger.Warn("an earlier build will start at login", "error", err)
		}
	}
	if p.LinkArguments != nil {
		if err := p.registerForLinks(ctx); err != nil {
			logger.Warn("links will not open this program; paste the invitation instead", "error", err)
		}
	}
}
