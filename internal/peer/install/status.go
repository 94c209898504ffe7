package install

import (
	"fmt"
	"path/filepath"

	"pollen/internal/platform/buildversion"
)

// Mode says whether the program replaces itself.
type Mode string

// The modes. In all but ModeAutomatic the member only gets a notice of a new version.
const (
	ModeAutomatic   Mode = "automatic"
	ModeOff         Mode = "off"
	ModePackaged    Mode = "packaged"
	ModeUnwritable  Mode = "unwritable"
	ModeUnsupported Mode = "unsupported" // The build has no release key or no version.
)

// Activity is the step that a candidate has reached.
type Activity string

// The activities.
const (
	ActivityDeferred       Activity = "deferred" // until nothing is playing
	ActivityAwaitingPermit Activity = "awaiting permit"
	ActivityTrial          Activity = "trial"
)

// Status describes the program to its member.
type Status struct {
	Version buildversion.Version `json:"version"`
	Mode    Mode                 `json:"mode"`
	// NextVersion, unless empty, is on this computer and starts soon.
	NextVersion buildversion.Version `json:"next_version,omitempty"`
	Activity    Activity             `json:"activity,omitempty"`
	// FailedVersion, unless empty, is newer than Version and has failed its first start, for FailureCause.
	FailedVersion buildversion.Version `json:"failed_version,omitempty"`
	FailureCause  string               `json:"failure_cause,omitempty"`
	// Problem has postponed NextVersion.
	Problem string `json:"problem,omitempty"`
	// Description states the other fields, except Version, in one clause.
	Description string `json:"description"`
}

func (i *Installer) getMode(current state) Mode {
	switch {
	case i.config.Packager != "":
		return ModePackaged
	case !i.canUpdate():
		return ModeUnsupported
	case current.isUnwritable:
		return ModeUnwritable
	case current.isOff:
		return ModeOff
	}
	return ModeAutomatic
}

// Status does no I/O.
func (i *Installer) Status() Status {
	current := i.getState()
	status := Status{Version: i.config.Program.Version, Mode: i.getMode(current), NextVersion: i.findCandidate(current).version}
	if status.NextVersion != "" {
		status.Activity = current.activity
	}
	if version, cause := current.findHighestFailure(); status.Version.IsOlderThan(version) {
		status.FailedVersion, status.FailureCause = version, cause
	}
	if current.problem != nil && status.NextVersion != "" {
		status.Problem = sanitizeCause(current.problem.Error())
	}
	status.Description = i.describeStatus(status)
	return status
}

func (i *Installer) describeStatus(status Status) string {
	switch {
	case status.Mode == ModePackaged:
		return fmt.Sprintf("this installation (%s) does not update itself", i.config.Packager)
	case status.Mode == ModeUnsupported:
		return "this build does not update itself"
	case status.Mode == ModeUnwritable:
		return fmt.Sprintf("Pollen cannot update itself, because it may not write to %s", filepath.Dir(i.programPath))
	case status.Mode == ModeOff:
		return "automatic updates are off"
	case status.Activity == ActivityTrial:
		return fmt.Sprintf("version %s is making its first start", status.NextVersion)
	case status.Activity == ActivityDeferred:
		return fmt.Sprintf("version %s starts once nothing is playing", status.NextVersion)
	case status.Activity == ActivityAwaitingPermit:
		return fmt.Sprintf("version %s starts once a server of the organizer confirms it", status.NextVersion)
	case status.Problem != "":
		return "an update is postponed: " + status.Problem
	case status.NextVersion != "":
		return fmt.Sprintf("version %s starts in a moment", status.NextVersion)
	case status.FailedVersion != "":
		return fmt.Sprintf("version %s did not start on this computer (%s), so this one stays", status.FailedVersion, status.FailureCause)
	}
	return "automatic updates are on"
}
