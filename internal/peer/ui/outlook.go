package ui

import (
	"errors"
	"fmt"
	"strings"

	"pollen/internal/peer"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/output"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/wire"
)

const deadlineLayout = "Mon 2 Jan 15:04"

// The tones are classes of the style sheet.
const (
	toneGood   = "good"
	toneActive = "active"
	toneError  = "error"
)

// verdict is the one condition that the page states, with its remedy.
type verdict struct {
	Condition string `json:"condition"`
	Tone      string `json:"tone"`
	Message   string `json:"message"`
}

// outlook is everything that the page concludes from a status. An empty text is not shown.
type outlook struct {
	verdict
	// Share is the progress on the selected files, or of a move or of the editions that go first, from 0 to 1. It is nil if unknown.
	Share *float64 `json:"share"`
	// EditionAmount replaces the amount of the packs while Share is that of editions.
	EditionAmount string `json:"edition_amount"`
	Correction    string `json:"correction"`
	LockedFiles   string `json:"locked_files"`
	EditedFiles   string `json:"edited_files"`
	Takedown      string `json:"takedown"`
	Embargo       string `json:"embargo"`
	Edition       string `json:"edition"`
	Donations     string `json:"donations"`
}

// buildOutlook takes the error that stopped the peer, if there is one.
func buildOutlook(status peer.Status, chosen preferences, failure error) outlook {
	result := outlook{verdict: judgeStatus(status, chosen, failure), Share: computeShare(status), Correction: describeCorrection(status.Correction, len(status.Packs))}
	if len(status.RefusedFiles) > 0 {
		result.LockedFiles = fmt.Sprintf("Your drive does not allow the name of %s. Skip it, or choose another location. The other files continue.", strings.Join(status.RefusedFiles, ", "))
	} else if len(status.LockedFiles) > 0 {
		result.LockedFiles = fmt.Sprintf("Pollen cannot use %s. Close any program that has it open, or check its permissions. The other files continue.",
			strings.Join(status.LockedFiles, ", "))
	}
	if len(status.EditedFiles) > 0 {
		result.EditedFiles = fmt.Sprintf("Something keeps changing %s, so Pollen leaves it as it is. To get the original back, delete it or one of its edited copies.",
			strings.Join(status.EditedFiles, ", "))
	}
	if heldBytes, totalBytes := sumFetchedEditions(status.Editions); totalBytes > 0 {
		result.EditionAmount = fmt.Sprintf("%s of %s of the smaller edition", units.FormatSize(heldBytes), units.FormatSize(totalBytes))
	}
	result.Takedown = describeTakedown(status)
	result.Embargo, result.Edition = describeEmbargo(status), describeEditions(status.Editions)
	if status.DonorCapBytes > 0 && status.DeclinesDonation {
		result.Donations = fmt.Sprintf("The organizer lets fast computers help slow ones, and you have chosen not to give. You have given %s extra and received %s extra.",
			units.FormatSize(status.DonatedBytes), units.FormatSize(status.DonationReceivedBytes))
	} else if status.DonorCapBytes > 0 {
		result.Donations = fmt.Sprintf("The organizer lets fast computers help slow ones. You have given %s extra (at most %s, and only while you are on time) and received %s extra.",
			units.FormatSize(status.DonatedBytes), units.FormatSize(status.DonorCapBytes), units.FormatSize(status.DonationReceivedBytes))
	}
	return result
}

func describeTakedown(status peer.Status) string {
	switch {
	case len(status.TakenDownCopies) > 0:
		return fmt.Sprintf("The organizer has taken down the contents of %s. Pollen deletes a file that it did not download only if you say so.", strings.Join(status.TakenDownCopies, ", "))
	case len(status.UnsearchedDirectories) > 0:
		return fmt.Sprintf("Pollen may not read %s, so it cannot tell the organizer that no taken-down file is left. Allow that, or move the folder elsewhere.", strings.Join(status.UnsearchedDirectories, ", "))
	case len(status.AbsentDirectories) > 0:
		return fmt.Sprintf("%s had a file that the organizer has taken down, and is absent. Connect its drive, or say that you have deleted it.", strings.Join(status.AbsentDirectories, ", "))
	case status.TakenDownCount == 0:
		return ""
	case status.IsTakedownPending:
		return fmt.Sprintf("The organizer has taken down %s, which Pollen is deleting from this computer.", formatFileCount(status.TakenDownCount))
	}
	return fmt.Sprintf("The organizer has taken down %s, which Pollen has deleted from this computer. Files that you added or edited stay.", formatFileCount(status.TakenDownCount))
}

// nameTakenDownFiles returns a sentence with the first few paths that are not under embargo, or "".
func nameTakenDownFiles(packs []peer.PackListing) string {
	const maxPathCount = 5
	var paths []string
	for _, pack := range packs {
		if pack.Selection == nil || pack.IsEdition() {
			continue
		}
		for _, file := range pack.Selection.TakenDownFiles {
			if !file.IsEmbargoed() {
				paths = append(paths, file.Path)
			}
		}
	}
	if len(paths) == 0 {
		return ""
	} else if len(paths) > maxPathCount {
		paths = append(paths[:maxPathCount], "and others")
	}
	return " Taken down: " + strings.Join(paths, ", ") + "."
}

func computeShare(status peer.Status) *float64 {
	switch {
	case status.Output.IsMoving:
		return &status.Output.MovedShare
	case status.TotalBytes == 0 || status.Output.IsUnavailable:
		return nil
	case status.IsPartial() || status.IsPreloaded():
		return new(1.0)
	}
	if heldBytes, totalBytes := sumFetchedEditions(status.Editions); totalBytes > 0 {
		return new(float64(heldBytes) / float64(totalBytes))
	}
	return new(min(float64(status.CountProgressBytes())/float64(max(status.TotalBytes-status.SkippedBytes, 1)), 1))
}

func judgeStatus(status peer.Status, chosen preferences, failure error) verdict {
	moveError, isMoveFailed := errors.AsType[*output.MoveError](status.StorageError)
	switch {
	case failure != nil:
		return verdict{"stopped", toneError, fmt.Sprintf("Stopped: %s.", describeError(failure))}
	case status.AwaitsUpdate():
		return verdict{"updating", toneActive, fmt.Sprintf("Paused until Pollen %s has installed itself. Your progress is kept.", status.Update.Version)}
	case status.IsIncompatible:
		return verdict{"incompatible", toneError, fmt.Sprintf("Cannot connect: %s.", status.Cause)}
	case status.Output.IsMoving:
		return verdict{"moving", toneActive, "Moving your files to the new location. Keep both drives connected."}
	case status.Output.IsUnavailable:
		return verdict{"unavailable", toneError, "Pollen cannot find the directory with your files: connect its drive, or show Pollen where it is now. " +
			"Nothing is downloaded again unless you choose that."}
	case isMoveFailed:
		return verdict{"move-failed", toneError, fmt.Sprintf("Your files cannot be moved to %s, because %s. Those not yet moved are still in %s. Correct that, or choose Change location.",
			moveError.Target, describeMoveFault(moveError.Err), moveError.Source)}
	case status.StorageError != nil:
		return verdict{"storage-fault", toneError, fmt.Sprintf("Paused: %s. Pollen then continues by itself.", describeStorageError(status.StorageError))}
	case status.State == peer.StateUnconfirmed && !status.Notice.HasEnded:
		return verdict{"unconfirmed", toneActive, "All files are here and checked. Pollen has not yet reached the organizer's server to ask for a newer version."}
	case status.State == peer.StateUnconfirmed || status.IsComplete():
		return verdict{"complete", toneGood, "All files are here, and every one has been checked."}
	case status.IsPreloaded() && !status.IsRegistered:
		return verdict{"preloaded", toneActive, "Everything is downloaded and checked. The release needs a connection to the organizer's server, and Pollen keeps trying."}
	case status.IsPreloaded():
		return verdict{"preloaded", toneGood, "Everything is downloaded and checked. Keep Pollen running and connected for the release."}
	case status.IsPartial() && status.TakenDownCount >= max(status.SkippedFileCount, 1):
		return verdict{"partial", toneGood, "All files that are still available are here and checked."}
	case status.IsPartial() && status.WasComplete:
		return verdict{"partial", toneGood, fmt.Sprintf("You had all files, and have since skipped or removed %s.", formatFileCount(status.SkippedFileCount-status.TakenDownCount))}
	case status.IsPartial():
		return verdict{"partial", toneGood, fmt.Sprintf("The files that you chose are here and checked. You have skipped or removed %s.", formatFileCount(status.SkippedFileCount-status.TakenDownCount))}
	case isBlockedByFiles(status):
		return verdict{"blocked", toneActive, "Everything is downloaded, but not every file is in place."}
	case status.State == wire.StateVerifying.String() || status.IsImporting:
		return verdict{"verifying", toneActive, "Checking your files."}
	case status.Notice.IsOutdated:
		return verdict{"outdated", toneError, fmt.Sprintf("Paused until you install Pollen %s or later. Your progress is kept.", status.Notice.MinVersion)}
	case chosen.IsPaused:
		return verdict{"paused", toneActive, "Paused. Choose Resume to continue."}
	case !status.IsReceiving:
		return judgeWait(status)
	}
	return judgeDeadline(status, chosen.UploadLimit)
}

// isBlockedByFiles reports whether completion waits for the member, which may take indefinitely.
func isBlockedByFiles(status peer.Status) bool {
	return status.State == wire.StateVerifying.String() && len(status.LockedFiles)+len(status.EditedFiles) > 0
}

func judgeWait(status peer.Status) verdict {
	switch {
	case status.State == peer.StateStopped || status.State == wire.StateStarting.String() && status.TotalBytes > 0:
		return verdict{"starting", toneActive, "Starting."}
	case status.Notice.HasEnded && !status.IsRegistered:
		return verdict{"ended", toneActive, "The release has ended, so the remaining files may no longer be available."}
	case status.ProxyError != "" && status.PartnerCount == 0:
		return verdict{"offline", toneError, fmt.Sprintf("No connection to the organizer's server: %s. Check the proxy below. Pollen keeps trying by itself.", status.ProxyError)}
	case !status.IsRegistered && status.PartnerCount == 0:
		return verdict{"offline", toneError, "No connection to the organizer's server or to another member. The server may be down; if other sites fail too, check your internet connection. Pollen keeps trying by itself."}
	case status.TotalBytes == 0:
		return verdict{"unpublished", toneActive, "The files are not published yet. The download starts by itself when they are."}
	case status.Obstacle == wire.ObstacleNoOrigin.String():
		return verdict{"unsupplied", toneError, "Waiting." + explainObstacle(status) + " Pollen keeps trying by itself."}
	case status.PartnerCount == 0:
		return verdict{"no-partners", toneActive, "Looking for members to trade with." + explainObstacle(status) + " Pollen keeps trying by itself."}
	}
	message := "Waiting until the other members have something to trade. Pollen keeps trying by itself."
	if !status.IsRegistered {
		message = "The organizer's server does not answer. " + message
	}
	return verdict{"starved", toneActive, message}
}

func judgeDeadline(status peer.Status, uploadLimit float64) verdict {
	requiredRate := status.RequiredRate()
	requirement := fmt.Sprintf("To finish by %s you need %s of upload.", status.Deadline.Local().Format(deadlineLayout), units.FormatBitRate(requiredRate))
	alwaysOnline := status
	alwaysOnline.OfflineSeconds = 0
	switch {
	case !status.Deadline.After(status.Time):
		return verdict{"overdue", toneActive, "The deadline has passed. The download continues."}
	case status.IsOfflineUntilDeadline():
		return verdict{"too-few-hours", toneError, fmt.Sprintf("None of your hours is before %s. Leave this computer on, and enter more hours below.", status.Deadline.Local().Format(deadlineLayout))}
	case uploadLimit > 0 && uploadLimit < requiredRate:
		return verdict{"limit-too-low", toneError, requirement + " Raise or remove your upload limit below."}
	case status.RemainingSeconds == 0:
		return verdict{"measuring", toneActive, "Measuring your speed."}
	case status.SharesUplink && status.IsLate():
		return verdict{"too-slow", toneError, "Too slow at the moment, probably because another upload, such as a backup, shares your connection. " + requirement + " Pause that upload."}
	case status.SharesUplink:
		return verdict{"on-time", toneGood, "On time, but probably slowed by another upload, such as a backup, that shares your connection."}
	case !status.IsLate():
		return verdict{"on-time", toneGood, "On time. Keep this computer switched on and connected."}
	case status.DownloadRate >= alwaysOnline.RequiredRate():
		return verdict{"too-few-hours", toneError, requirement + " Leave this computer on for more hours, and enter them below."}
	case status.PartnerCount == 0:
		return verdict{"late-without-partners", toneActive, "Too slow at the moment, because only the organizer's server is sending. Pollen is looking for members to trade with." + explainObstacle(status)}
	}
	return verdict{"too-slow", toneError, "Too slow at the moment. " + requirement + " Stop other uploads, use a network cable, or move to a faster connection."}
}

func describeEmbargo(status peer.Status) string {
	var sentences []string
	if count := status.Embargo.UnlockingCount; count > 0 {
		sentences = append(sentences, fmt.Sprintf("Pollen is unlocking %s. Each can be opened as soon as it is ready.", formatFileCount(count)))
	}
	if count, release := status.Embargo.FileCount, status.Embargo.NextRelease; count > 0 {
		sentences = append(sentences, fmt.Sprintf("The organizer has %s under embargo. Names and contents stay encrypted until the release.", formatFileCount(count)))
		if !release.IsZero() {
			sentences = append(sentences, fmt.Sprintf("The next release is planned for %s.", release.Local().Format(deadlineLayout)))
		}
	}
	return strings.Join(sentences, " ")
}

func describeCorrection(correction lineage.Correction, packCount int) string {
	var parts []string
	counts := []int{correction.ReplacedCount, correction.AddedCount, correction.RenamedCount, correction.WithdrawnCount}
	for index, verb := range []string{"replaced", "added", "renamed", "withdrew"} {
		if counts[index] > 0 {
			parts = append(parts, verb+" "+formatFileCount(counts[index]))
		}
	}
	if len(parts) == 0 {
		return ""
	}
	if packCount > 1 {
		return "The organizer's last corrections of your packs " + strings.Join(parts, ", ") + "."
	}
	return "The organizer's last correction " + strings.Join(parts, ", ") + "."
}

func formatFileCount(count int) string {
	if count == 1 {
		return "1 file"
	}
	return fmt.Sprintf("%d files", count)
}
