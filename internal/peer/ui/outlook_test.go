package ui

import (
	"context"
	"fmt"
	"io/fs"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/page"
	"pollen/internal/platform/page/pagetest"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
)

type outlookCase struct {
	condition, expectedText string
	response                statusResponse
}

// listOutlookCases changes the status of a member that is on time into each other condition.
func listOutlookCases() (cases []outlookCase) {
	type input struct {
		peer.Status
		preferences
		failure error
	}
	add := func(condition, expectedText string, change func(*input)) {
		now := time.Now()
		in := input{Status: peer.Status{
			Time: now, Deadline: now.Add(10 * time.Hour), State: "downloading", TotalBytes: 4e9, HeldBytes: 4e8, FileCount: 9,
			IsRegistered: true, IsReceiving: true, PartnerCount: 3, DownloadRate: 1e6, RemainingSeconds: 3600,
		}}
		change(&in)
		cases = append(cases, outlookCase{condition, expectedText, statusResponse{
			Settings: settings{StateName: "member", preferences: in.preferences}, Peer: in.Status, Outlook: buildOutlook(in.Status, in.preferences, in.failure),
		}})
	}
	addFault := func(condition, expectedText string, err error) {
		add(condition, expectedText, func(in *input) { in.State, in.StorageError, in.Cause = "paused", err, err.Error() })
	}
	wrap := func(err error) error { return &fs.PathError{Op: "mkdir", Path: "/films", Err: err} }

	add("on-time", "On time", func(in *input) { in.PartnerCount = 0 })
	add("on-time", "replaced 2 files, withdrew 1 file", func(in *input) { in.Correction = lineage.Correction{ReplacedCount: 2, WithdrawnCount: 1} })
	add("on-time", "cannot use a.mp4", func(in *input) { in.LockedFiles = []string{"a.mp4"} })
	add("on-time", "taken down the contents of a.mp4", func(in *input) { in.TakenDownCopies = []string{"a.mp4"} })
	add("on-time", "may not read saved", func(in *input) { in.UnsearchedDirectories = []string{"saved"} })
	add("on-time", "chosen not to give", func(in *input) { in.Status.DeclinesDonation, in.DonorCapBytes = true, 4e8 })
	add("on-time", "given 12 MB extra (at most 400 MB", func(in *input) { in.DonatedBytes, in.DonorCapBytes = 12e6, 4e8 })
	add("blocked", "keeps changing a.mp4", func(in *input) { in.State, in.EditedFiles = "verifying", []string{"a.mp4"} })
	addFault("storage-fault", "a file has the name of a directory", wrap(syscall.ENOTDIR))
	add("on-time", "of an earlier version", func(in *input) { in.Editions = []peer.EditionStatus{{State: peer.EditionHeld, IsSuspended: true}} })
	add("offline", "to another member. The server may be down", func(in *input) { in.IsReceiving, in.IsRegistered, in.PartnerCount = false, false, 0 })
	add("measuring", "Measuring", func(in *input) { in.RemainingSeconds = 0 })
	add("overdue", "has passed", func(in *input) { in.Deadline = in.Time })
	add("limit-too-low", "800 kbit/s of upload. Raise", func(in *input) { in.UploadLimit = 5e4 })
	add("too-few-hours", "more hours", func(in *input) { in.OfflineSeconds, in.RemainingSeconds = 35_000, 1e5 })
	add("too-few-hours", "None of your hours", func(in *input) { in.OfflineSeconds, in.RemainingSeconds, in.UploadLimit = 36_000, 1e5, 5e6 })
	add("starved", "server does not answer", func(in *input) { in.IsReceiving, in.IsRegistered = false, false })
	add("partial", "skipped or removed 1 file.", func(in *input) { in.State, in.SkippedFileCount, in.TakenDownCount = "partial", 3, 2 })
	add("too-slow", "network cable", func(in *input) { in.OfflineSeconds, in.RemainingSeconds, in.DownloadRate = 3600, 1e6, 3600 })
	add("late-without-partners", "server is sending", func(in *input) { in.PartnerCount, in.RemainingSeconds, in.DownloadRate = 0, 1e6, 3600 })
	add("starved", "something to trade", func(in *input) { in.IsReceiving, in.IsRegistered, in.Cause = false, false, "waiting for origin" })
	addObstacle := func(condition, text string, obstacle wire.Obstacle, class wire.Reachability) {
		add(condition, text, func(in *input) {
			in.IsReceiving, in.PartnerCount, in.HeldBytes, in.Obstacle, in.Reachability = false, 0, 0, obstacle.String(), class.String()
		})
	}
	addObstacle("unsupplied", "needs a first piece", wire.ObstacleNoOrigin, wire.Public)
	addObstacle("no-partners", "have all failed. Pollen keeps", wire.ObstacleConnectionsFail, wire.Punchable)
	addObstacle("no-partners", "is known. Your router or provider changes ports", wire.ObstacleNoCandidates, wire.Symmetric)
	addObstacle("no-partners", "swaps with them were lost", wire.ObstacleLostRecords, wire.Restricted)
	add("no-partners", "Looking for members", func(in *input) { in.IsReceiving, in.PartnerCount = false, 0 })
	add("unpublished", "not published", func(in *input) { in.Status = peer.Status{State: "starting", IsRegistered: true} })
	add("starting", "Starting.", func(in *input) { in.Status = peer.Status{State: peer.StateStopped} })
	add("outdated", "until you install", func(in *input) { in.Notice.IsOutdated, in.Notice.MinVersion = true, "1.2.0" })
	addOffer := func(condition, text string, version buildversion.Version, phase wire.UpdatePhase) {
		add(condition, text, func(in *input) {
			in.Notice.IsOutdated, in.Notice.MinVersion, in.Update.Version, in.Update.State = true, "1.2.0", version, phase.String()
		})
	}
	addOffer("updating", "1.2.0 has installed itself", "1.2.0", wire.UpdateDownloading)
	addOffer("outdated", "until you install", "1.1.0", wire.UpdateDownloading)
	addOffer("outdated", "until you install", "1.2.0", wire.UpdateFailed)
	add("ended", "has ended", func(in *input) { in.Notice.HasEnded, in.IsRegistered, in.IsReceiving = true, false, false })
	add("paused", "Choose Resume", func(in *input) { in.IsPaused = true })
	add("verifying", "Checking", func(in *input) { in.IsImporting = true })
	add("partial", "100%", func(in *input) { in.State, in.SkippedBytes, in.SkippedFileCount = "partial", 36e8, 2 })
	add("partial", "You had all files", func(in *input) { in.State, in.WasComplete = "partial", true })
	add("partial", "has taken down 2 files", func(in *input) { in.State, in.SkippedFileCount, in.TakenDownCount = "partial", 2, 2 })
	add("preloaded", "next release is planned for", func(in *input) {
		in.State, in.Embargo = "preloaded", peer.EmbargoStatus{FileCount: 2, NextRelease: in.Deadline}
	})
	add("preloaded", "needs a connection", func(in *input) { in.State, in.IsRegistered = "preloaded", false })
	add("verifying", "unlocking 3 files", func(in *input) { in.State, in.Embargo.UnlockingCount = "verifying", 3 })
	add("unconfirmed", "newer version", func(in *input) { in.State = peer.StateUnconfirmed })
	add("moving", "25%", func(in *input) { in.Output = peer.OutputStatus{IsMoving: true, MovedShare: 0.25} })
	add("unavailable", "cannot find", func(in *input) { in.Output.IsUnavailable = true })
	add("incompatible", "update Pollen", func(in *input) { in.IsIncompatible, in.Cause = true, "update Pollen" })
	add("stopped", "revoked", func(in *input) { in.failure = peer.ErrRevoked })
	add("stopped", "cannot use /films, because it is protected", func(in *input) { in.failure = wrap(fs.ErrPermission) })
	addFault("move-failed", "still in /old", &output.MoveError{Source: "/old", Target: "/new", Err: wrap(disk.ErrFull)})
	addFault("move-failed", "moved to /new, because /films is protected", &output.MoveError{Source: "/old", Target: "/new", Err: wrap(fs.ErrPermission)})
	addFault("storage-fault", "3 GB is needed and 1 GB is free", &space.ShortageError{RequiredBytes: 3e9, AvailableBytes: 1e9})
	addFault("storage-fault", "disk space; free some space, skip", wrap(disk.ErrFull))
	addFault("storage-fault", "/films/a already exists", &fileio.ConflictError{Path: "/films/a"})
	addFault("storage-fault", "swaps in profile, because there is not enough disk space", &ledger.SyncError{Path: "profile/ledger", Err: wrap(disk.ErrFull)})
	addFault("storage-fault", "FAT32", &space.FileSizeError{Path: "a", Size: 5e9, Limit: 1 << 32})
	addFault("storage-fault", "check the drive", wrap(fs.ErrInvalid))
	add("complete", "every one has been checked", func(in *input) { in.State = "complete" })
	return cases
}

func TestOutlookNamesEachConditionWithoutSystemErrors(t *testing.T) {
	jargon := regexp.MustCompile(`mkdir|\borigin\b|coordinator|denied|device|invalid argument`)
	for _, test := range listOutlookCases() {
		actual := test.response.Outlook
		text := fmt.Sprint(actual)
		if actual.Share != nil {
			text += fmt.Sprint(100**actual.Share, "%")
		}
		if actual.Condition != test.condition || !strings.Contains(text, test.expectedText) || jargon.MatchString(text) {
			t.Errorf("actual %s, expected condition %s with %q and nothing of %s", text, test.condition, test.expectedText, jargon)
		}
	}
}

func TestPageShowsEachCondition(t *testing.T) {
	t.Parallel()
	var current atomic.Pointer[statusResponse]
	cases := listOutlookCases()
	current.Store(&cases[0].response)
	routes := page.NewRoutes(assets, "index.html")
	routes.Handle("POST /api/status", adaptMethod(func(context.Context, struct{}) (any, error) { return current.Load(), nil }))
	server := httptest.NewServer(routes)
	defer server.Close()
	browser := pagetest.Open(t, server.URL)
	for _, test := range cases {
		current.Store(&test.response)
		pagetest.Evaluate[bool](browser, `document.dispatchEvent(new Event("visibilitychange"))`)
		browser.CheckAcrossReload(func() {
			browser.WaitUntil(fmt.Sprintf(`[%q, %q].every((text) => document.body.innerText.includes(text))`, test.expectedText, test.response.Outlook.Message))
		})
		if text := pagetest.Evaluate[string](browser, "document.body.innerText"); regexp.MustCompile(`undefined|NaN|null|Invalid Date`).MatchString(text) {
			t.Errorf("%s: the page has a missing value:\n%s", test.condition, text)
		}
		browser.CheckLayouts("member-" + test.condition)
	}
	withPacks := cases[0].response
	withPacks.Peer.Packs = []peer.PackStatus{{State: "complete"}, {Name: "<b>Day 2", State: peer.StateQueued, Deadline: time.Now()}}
	current.Store(&withPacks)
	browser.WaitForText("#packs li:last-child", "<b>Day 2")
	browser.CheckLayouts("member-packs")
}
