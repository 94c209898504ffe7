package peer

import (
	"fmt"
	"slices"

	"pollen/internal/peer/install"
	"pollen/internal/protocol/wire"
)

// AwaitsUpdate reports whether this build is too old for the servers or the operator, and a sufficient one is on its way.
func (s Status) AwaitsUpdate() bool {
	activePhases := []string{wire.UpdateDownloading.String(), wire.UpdateAwaitingPermit.String(), wire.UpdateInstalling.String()}
	isSufficient := !s.Update.Version.IsOlderThan(s.Notice.MinVersion)
	return (s.IsIncompatible || s.Notice.IsOutdated) && isSufficient && slices.Contains(activePhases, s.Update.State)
}

// DescribeUpdate states Program and Update in one clause. isNotice means that only the member can install the offered version.
func (s Status) DescribeUpdate() (text string, isNotice bool) {
	offer, program := s.Update, s.Program
	isInPhase := func(phase wire.UpdatePhase) bool { return offer.State == phase.String() }
	switch {
	case isInPhase(wire.UpdateDisabled), isInPhase(wire.UpdateRefused) && program.Mode == install.ModeUnsupported:
		text = fmt.Sprintf("version %s is available, but %s", offer.Version, program.Description)
		if s.Notice.DownloadURL != "" {
			text += "; get it from " + s.Notice.DownloadURL
		}
		return text, true
	case program.Mode != install.ModeAutomatic, program.NextVersion != "", isInPhase(wire.UpdateFailed), s.State == StateStopped:
	case isInPhase(wire.UpdateRefused):
		return fmt.Sprintf("version %s was refused: %s", offer.Version, offer.Cause), false
	case offer.Cause != "":
		return fmt.Sprintf("version %s is postponed: %s", offer.Version, offer.Cause), false
	case isInPhase(wire.UpdateDownloading):
		return fmt.Sprintf("downloading version %s, %d%%", offer.Version, 100*offer.HeldBytes/max(offer.Size, 1)), false
	case isInPhase(wire.UpdateAwaitingPermit):
		return fmt.Sprintf("version %s is downloaded, and waits for its turn", offer.Version), false
	case isInPhase(wire.UpdateHalted):
		return fmt.Sprintf("version %s is held back, because it did not start on other computers", offer.Version), false
	}
	return program.Description, false
}
