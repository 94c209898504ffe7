package peer

import (
	"fmt"
	"time"

	"pollen/internal/live/viewer"
	"pollen/internal/peer/download"
	"pollen/internal/peer/install"
	"pollen/internal/peer/store/copies"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/update"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// The values of Status.State besides the names of wire.MemberState.
const (
	// StateStopped means that the peer's process is not running.
	StateStopped = "stopped"
	// StateUnconfirmed means that every file is in place and verified, but that no
	// server has confirmed the version as current since the process started.
	StateUnconfirmed = "unconfirmed"
)

// Status is a snapshot of a peer, for its member.
type Status struct {
	Time   time.Time         `json:"time"`
	Member identity.MemberID `json:"member"`
	// State is the name of a wire.MemberState, StateStopped or StateUnconfirmed.
	State string `json:"state"`
	// Cause says why the peer is waiting. It is empty while it makes progress, unless SharesUplink is set.
	Cause string `json:"cause,omitempty"`
	// IsIncompatible reports that the servers have another wire version. Cause has the remedy.
	IsIncompatible bool `json:"incompatible,omitempty"`

	// Update describes the build that the operator offers for this platform.
	Update update.Status `json:"update,omitzero"`

	// ProxyError says why the proxy has not reached a coordinator, while none is reached otherwise.
	ProxyError string `json:"proxy_error,omitempty"`
	// SharesUplink reports that another upload in the household slows the download. A link that has just become much slower looks the same.
	SharesUplink bool `json:"shares_uplink,omitempty"`

	Name string `json:"name,omitempty"`
	// Packs is empty if the member has only the default pack. The other fields cover all packs: Version
	// is the highest, and Deadline the first that the member has missed, or else the one that needs the highest rate.
	Packs    []PackStatus `json:"packs,omitempty"`
	Version  uint64       `json:"version"`
	Deadline time.Time    `json:"deadline,omitzero"`
	// Editions has the smaller edition of each unfinished pack that has one.
	Editions []EditionStatus `json:"editions,omitempty"`
	// LaterBytes are missing from packs that are due after Deadline.
	LaterBytes int64 `json:"later_bytes,omitempty"`
	// OfflineSeconds is the time before Deadline that is outside the member's online hours.
	OfflineSeconds float64 `json:"offline_seconds,omitzero"`

	TotalBytes        int64 `json:"total_bytes"`
	HeldBytes         int64 `json:"held_bytes"`
	FileCount         int   `json:"files"`
	FinishedFileCount int   `json:"finished_files"`
	// CarriedBytes estimates what a correction will add to HeldBytes from the previous version. It may keep less.
	CarriedBytes int64 `json:"carried_bytes"`
	// SkippedBytes and SkippedFileCount are what the member lacks because it skips or has removed it.
	SkippedBytes     int64 `json:"skipped_bytes"`
	SkippedFileCount int   `json:"skipped_files"`
	// TakenDownCount counts those of the skipped files that the operator has taken down.
	TakenDownCount int `json:"taken_down_files,omitempty"`
	// TakenDownBytes is their part of SkippedBytes.
	TakenDownBytes int64 `json:"taken_down_bytes,omitempty"`
	// AppliedTakedowns has a bit for each of the catalog's takedowns whose files are deleted.
	AppliedTakedowns bitmap.Mask `json:"applied_takedowns,omitzero"`
	// IsTakedownPending means that AppliedTakedowns lacks a due takedown, so a copy may remain, also in ".pollen".
	IsTakedownPending bool `json:"takedown_pending,omitempty"`
	// TakenDownCopies are the first files that keep a takedown from being confirmed, and that Pollen may not or cannot delete by itself.
	TakenDownCopies []string `json:"taken_down_copies,omitempty"`
	// UnsearchedDirectories are the first directories and files that keep a takedown from being confirmed, because Pollen cannot read them.
	UnsearchedDirectories []string `json:"unsearched_directories,omitempty"`
	// AbsentDirectories are the first former output directories that keep a takedown from being confirmed, because they had its contents and are absent.
	AbsentDirectories []string `json:"absent_directories,omitempty"`
	// WasComplete means that this version was complete before the member removed files.
	WasComplete bool               `json:"was_complete,omitempty"`
	Correction  lineage.Correction `json:"correction,omitzero"`
	// LockedFiles are some of the files that another program or their permissions keep from being used.
	LockedFiles []string `json:"locked_files,omitempty"`
	// RefusedFiles are those of LockedFiles whose names the volume does not allow.
	RefusedFiles []string `json:"refused_files,omitempty"`
	// EditedFiles are some of the files that are not restored, because they have too many edited copies.
	EditedFiles []string `json:"edited_files,omitempty"`
	// RecentFiles are the last files to finish, newest first.
	RecentFiles []string `json:"recent_files"`
	// RemainingSeconds covers what is due by Deadline. It is zero if there is no estimate.
	RemainingSeconds float64 `json:"remaining_seconds"`
	// TotalRemainingSeconds also covers LaterBytes. It is zero without them, or without an estimate.
	TotalRemainingSeconds float64 `json:"total_remaining_seconds,omitzero"`

	// IsImporting means that files on disk are being searched for missing pieces.
	IsImporting bool `json:"importing,omitempty"`
	// IsReceiving means that pieces are arriving, and IsRegistered that a coordinator answers.
	IsReceiving  bool `json:"receiving,omitempty"`
	IsRegistered bool `json:"registered,omitempty"`
	PartnerCount int  `json:"partners"`
	// Obstacle is the name of a wire.Obstacle, and Reachability that of the member's wire.Reachability once it is known.
	Obstacle     string `json:"obstacle,omitempty"`
	Reachability string `json:"reachability,omitempty"`
	// Rates are in bytes per second. UploadRate is the capacity of the uplink
	// within the upload limit, or zero if it is unknown.
	DownloadRate float64 `json:"download_rate"`
	UploadRate   float64 `json:"upload_rate"`
	// SentBytes and ReceivedBytes count the swaps of this process.
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
	// DonatedBytes and DonationReceivedBytes count the extra pieces of all uneven swaps.
	// DonorCapBytes limits the first, and is zero unless the operator enables them.
	DonatedBytes          int64 `json:"donated_bytes,omitempty"`
	DonationReceivedBytes int64 `json:"donation_received_bytes,omitempty"`
	DeclinesDonation      bool  `json:"declines_donation,omitempty"`
	DonorCapBytes         int64 `json:"donor_cap_bytes,omitempty"`

	Program install.Status `json:"program,omitzero"`
	Embargo EmbargoStatus  `json:"embargo,omitzero"`
	Notice  Notice         `json:"notice,omitzero"`
	Output  OutputStatus   `json:"output"`
	Live    viewer.Status  `json:"live"`

	// StorageError is the error that Cause states, if there is one.
	StorageError error `json:"-"`

	fingerprint inventory.Fingerprint // if IsComplete
}

// CountProgressBytes returns the bytes that are shown as progress.
func (s Status) CountProgressBytes() int64 { return s.HeldBytes + s.CarriedBytes }

// Progress returns the share of the pack that is held or carried, from 0 to 1.
func (s Status) Progress() float64 {
	return float64(s.CountProgressBytes()) / float64(max(s.TotalBytes, 1))
}

// IsComplete reports whether every file of every pack is in place and verified.
func (s Status) IsComplete() bool { return s.State == wire.StateComplete.String() }

// IsPartial reports whether every file is finished except some that the member skips or has removed.
func (s Status) IsPartial() bool { return s.State == wire.StatePartial.String() }

// IsPreloaded reports whether the member lacks nothing that it has selected, except the keys of some files.
func (s Status) IsPreloaded() bool { return s.State == wire.StatePreloaded.String() }

// RemainingTime returns the estimated time to completion, or zero.
func (s Status) RemainingTime() time.Duration {
	return time.Duration(s.RemainingSeconds * float64(time.Second))
}

// IsLate reports whether the estimated completion is after the deadline.
func (s Status) IsLate() bool {
	return s.RemainingSeconds > 0 && s.Time.Add(s.RemainingTime()).After(s.Deadline)
}

// RequiredRate returns the upload rate, in bytes per second, that would complete
// the pack by the deadline. It is zero once the deadline has passed.
func (s Status) RequiredRate() float64 {
	seconds := s.Deadline.Sub(s.Time).Seconds()
	if seconds <= 0 {
		return 0
	}
	return float64(s.countDueBytes()) / max(seconds-s.OfflineSeconds, min(seconds, 1))
}

// IsOfflineUntilDeadline reports whether no online hour precedes the deadline, so that no rate suffices.
func (s Status) IsOfflineUntilDeadline() bool {
	return s.OfflineSeconds > 0 && s.Deadline.Sub(s.Time).Seconds()-s.OfflineSeconds < 1
}

func (s Status) countDueBytes() int64 {
	return max(s.TotalBytes-s.SkippedBytes-s.CountProgressBytes()-s.LaterBytes, 0)
}

// Status returns the current state. It is complete only if every file is unchanged
// now, which takes one stat call a file. If those take over a second, the store's last scan counts.
func (p *Peer) Status() Status {
	return p.buildStatus(p.readProgress((*download.Download).ConfirmStatus))
}

// CachedStatus is Status as of the store's last scan of the files, for frequent callers.
func (p *Peer) CachedStatus() Status {
	return p.buildStatus(p.readProgress((*download.Download).Status))
}

func (p *Peer) buildStatus(current *catalog.Catalog, packs []packProgress) Status {
	totals, progress := p.engine.Totals(), sumProgress(packs)
	status := Status{
		Time:                  p.config.Host.WallTime(),
		Member:                p.identity.Member(),
		State:                 progress.State.String(),
		Cause:                 describeWait(current, len(packs), progress),
		HeldBytes:             progress.HeldBytes - progress.CarriedBytes,
		CarriedBytes:          progress.CarriedBytes,
		FinishedFileCount:     progress.FinishedFileCount,
		SkippedBytes:          progress.SkippedBytes,
		SkippedFileCount:      progress.SkippedFileCount,
		TakenDownCount:        progress.TakenDownCount,
		AppliedTakedowns:      p.findAppliedTakedowns(current),
		TakenDownCopies:       p.listCopyPaths(copies.FileCopy),
		UnsearchedDirectories: p.listCopyPaths(copies.Unreadable),
		AbsentDirectories:     p.listCopyPaths(copies.AbsentDirectory),
		WasComplete:           progress.WasComplete,
		RecentFiles:           progress.RecentFiles,
		PartnerCount:          progress.PartnerCount,
		DownloadRate:          progress.DownloadRate,
		UploadRate:            p.endpoint.Uplink().Rate(),
		SentBytes:             totals.SentBytes,
		ReceivedBytes:         totals.ReceivedBytes,
		Live:                  p.viewer.Status(),
		Output:                p.describeOutput(progress.StorageError),
		Correction:            progress.Correction,
		LockedFiles:           progress.LockedFiles,
		RefusedFiles:          progress.RefusedFiles,
		EditedFiles:           progress.EditedFiles,
		IsImporting:           progress.IsImporting,
		IsReceiving:           progress.IsReceiving,
		IsRegistered:          p.discovery.IsRegistered(),
		DonatedBytes:          totals.DonatedBytes,
		DonationReceivedBytes: totals.DonationReceivedBytes,
		DeclinesDonation:      p.declinesDonation.Load(),
		StorageError:          progress.StorageError,
		Notice:                p.Notice(),
		Update:                p.updater.Status(),
		fingerprint:           progress.Fingerprint,
	}
	if !status.IsReceiving {
		status.DownloadRate = 0
	}
	if p.config.DescribeProgram != nil {
		status.Program = p.config.DescribeProgram()
	}
	p.describeObstacle(&status, progress)
	p.describePaths(&status, progress)
	p.describeTakedowns(current, &status)
	if status.IsComplete() && progress.AwaitsLeftover { // The reports stay complete, since the member has every file.
		status.State = wire.StateVerifying.String()
	}
	if status.IsComplete() && !p.discovery.IsConfirmed(current) {
		status.State, status.Cause = StateUnconfirmed, "no server has confirmed that this is the newest version"
	}
	if status.Notice.IsOutdated && progress.Stall == wire.StallUserPaused {
		status.Cause = fmt.Sprintf("install Pollen %s or later from %s", status.Notice.MinVersion, status.Notice.DownloadURL)
	}
	if err := p.endpoint.CheckServerVersions(); err != nil {
		status.IsIncompatible, status.Cause = true, err.Error()
	}
	if status.AwaitsUpdate() && (status.IsIncompatible || progress.Stall == wire.StallUserPaused) {
		status.Cause = fmt.Sprintf("waiting for Pollen %s, which installs itself", status.Update.Version)
	}
	if current == nil {
		return status
	}
	status.Name = current.Name
	nextRelease, _ := current.FindNextRelease(status.Member, p.getReleasedKeys())
	status.Embargo = EmbargoStatus{progress.EmbargoedFileCount, progress.UnlockingFileCount, nextRelease}
	status.addPacks(packs, p.discovery.IsConfirmed(current), *p.onlineHours.Load())
	status.Editions = describeEditions(current, packs)
	if remaining := p.estimateDuration(status.countDueBytes()+status.countEditionBytes(), status.DownloadRate); remaining < download.MaxEstimate {
		status.RemainingSeconds = remaining.Seconds()
	}
	if remaining := p.estimateDuration(status.countDueBytes()+status.countEditionBytes()+status.LaterBytes, status.DownloadRate); status.LaterBytes > 0 {
		status.TotalRemainingSeconds = min(remaining, download.MaxEstimate).Seconds()
	}
	for _, pack := range packs {
		status.TakenDownBytes += pack.countTakenDownBytes()
	}
	status.DonorCapBytes = status.TotalBytes * int64(current.DonorPercent) / 100
	return status
}

// countTakenDownBytes gives the takedowns all skipped pieces unless the member skips files too.
func (p packProgress) countTakenDownBytes() (total int64) {
	if p.TakenDownCount > 0 && p.TakenDownCount == p.SkippedFileCount {
		return p.SkippedBytes
	}
	for _, file := range p.TakenDownFiles {
		total += file.Size
	}
	return min(total, p.SkippedBytes)
}

func describeWait(current *catalog.Catalog, packCount int, progress download.Status) string {
	switch {
	case current == nil:
		return "waiting for a coordinator"
	case packCount == 0:
		return "no pack is published yet"
	case progress.StorageError != nil:
		return progress.StorageError.Error()
	case progress.AwaitsPatch:
		return "waiting for this member's turn to get a correction"
	case len(progress.RefusedFiles) > 0:
		return fmt.Sprintf("the drive does not allow the name %q; skip that file, or choose another output directory", progress.RefusedFiles[0])
	case len(progress.LockedFiles) > 0:
		return fmt.Sprintf("%q is locked or unreadable", progress.LockedFiles[0])
	case len(progress.EditedFiles) > 0:
		return fmt.Sprintf("%q keeps being edited; delete it or an edited copy to restore it", progress.EditedFiles[0])
	case progress.State == wire.StateDownloading && progress.IsReceiving:
		return ""
	default:
		return progress.Stall.String()
	}
}
