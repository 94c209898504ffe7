// Package update gets a member the newer build that the operator offers for its platform.
//
// The build is a pack of one file. The member trades it beside its other packs, through the same engine, ledger and
// origin client, so the trade rule, the pair bound and the budget cover it. The Installer gets a build only if
// release.Program accepts its description, the file matches that, and a coordinator has given a permit.
//
// All that the package stores can be downloaded again. Run owns the state, and the other methods are safe for concurrent use.
package update

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"pollen/internal/peer/discovery"
	"pollen/internal/peer/download"
	"pollen/internal/peer/originclient"
	"pollen/internal/peer/trade"
	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/release"
	"pollen/internal/protocol/wire"
)

const (
	pollInterval = time.Second
	// retryDelay follows a query without an answer, and an error of the disk.
	retryDelay = 5 * time.Second
	// stageRetryDelay is longer, because each attempt can fill the disk.
	stageRetryDelay = 30 * time.Second
	// spaceRetryDelay follows the deletion of a build for a pack, because each further download costs the budget.
	spaceRetryDelay = 2 * time.Minute
	// idleQueryInterval is the least time between equal queries of a member that awaits no permit.
	idleQueryInterval = 15 * time.Second
	// maxQueryInterval limits what a coordinator can ask for.
	maxQueryInterval = 6 * time.Hour
)

var errSpaceNeeded = errors.New("the files that are still to come need the free disk space")

// Installer replaces the member's program.
type Installer interface {
	// Facts must not block.
	Facts() release.InstallFacts
	// Stage copies content, which is the file that build describes, and starts it at a suitable time.
	Stage(ctx context.Context, build *release.Build, content io.Reader) error
	// FindFailure returns the cause if version has failed its first start. It must not block.
	FindFailure(version buildversion.Version) (cause string, hasFailed bool)
	// IsOnProbation reports whether the running build may be rolled back, and then tried again. It must not block.
	IsOnProbation() bool
	// RenewPermit answers release.InstallFacts.NeedsPermit.
	RenewPermit()
	// Discard drops a staged build that has not started.
	Discard() error
}

// Config holds the dependencies of an Updater.
type Config struct {
	Program release.Program
	// Installer is nil in a member that only shows a notice.
	Installer   Installer
	OperatorKey ed25519.PublicKey
	// Directory belongs to the Updater, which creates it.
	Directory string
	Engine    *trade.Engine
	Discovery *discovery.Service
	// Download and Origins have the fields that do not depend on a pack.
	Download download.Config
	Origins  originclient.Config
	// IsPaused reports whether the member's uplink is not to be used for a build.
	IsPaused func() bool
	// IsSpaceNeeded reports whether a pack needs the space of a build that has heldBytes on disk, and takes totalBytes in the end.
	IsSpaceNeeded func(heldBytes, totalBytes int64) bool
	// AddArchive lets pairs write off their open swaps of a build whose pieces are lost. It returns nil if there are none.
	AddArchive func(manifest.Header) (removeArchive func(context.Context))
	// OnChange is called when the result of Report has changed. It must not block.
	OnChange func()
	Logger   *slog.Logger
}

// Status describes the offered build to the member. It is zero while there is none for its platform.
type Status struct {
	Version buildversion.Version `json:"version"`
	// State is the name of a wire.UpdatePhase.
	State string `json:"state"`
	// Cause says why the build is refused, or cannot be stored or installed yet.
	Cause string `json:"cause,omitempty"`
	// HeldBytes of the compressed Size are downloaded.
	HeldBytes int64 `json:"held_bytes"`
	Size      int64 `json:"size"`
}

// Updater follows the operator's rollouts.
type Updater struct {
	config  Config
	changed wait.Signal
	status  atomic.Pointer[Status]
	report  atomic.Pointer[wire.UpdateState]

	// Run owns the other fields.
	rollout *release.Rollout // the newest one, or nil
	// build is the accepted description of the offer in rollout. If it is nil, refusal may say why.
	build           *release.Build
	refusal         error
	stored          map[string]*storedBuild          // by the name of the directory
	archives        map[string]func(context.Context) // the results of Config.AddArchive, likewise
	hasOpenedStored bool
	// answer is the last one about rollout, or nil. It was given to lastQuery.
	answer    *wire.UpdateAnswer
	lastQuery wire.UpdateQuery
	queryTime time.Time // when lastQuery may be repeated
	// servers is from the last answer under wire.UpdateProtocol, or nil.
	servers *catalog.Catalog
	// diskError lasts until retryTime.
	diskError error
	retryTime time.Time
	// openRetryTime is apart from retryTime, so that a store that does not open delays no other build.
	openRetryTime time.Time
	// lacksSpace means that the offered build leaves its space to a pack, at least until spaceRetryTime.
	lacksSpace     bool
	spaceRetryTime time.Time
}

// New returns an Updater that works once Run is called.
func New(config Config) *Updater {
	return &Updater{config: config, changed: wait.NewSignal(), stored: map[string]*storedBuild{}, archives: map[string]func(context.Context){}}
}

// NotifyChange is to be called for each catalog, and when no coordinator accepts the member. It never blocks.
func (u *Updater) NotifyChange() { u.changed.Notify() }

// Status returns a snapshot.
func (u *Updater) Status() Status { return *cmp.Or(u.status.Load(), &Status{}) }

// Report returns nil while the member knows no rollout. The caller must not modify the result.
func (u *Updater) Report() *wire.UpdateState { return u.report.Load() }

// Run works until ctx is done. The engine must run until it returns.
func (u *Updater) Run(ctx context.Context) {
	defer u.closeBuilds()
	for ctx.Err() == nil {
		if u.adoptRollout(u.config.Discovery.Catalog().GetRollout()); !u.hasOpenedStored && !time.Now().Before(u.openRetryTime) {
			if err := u.openStoredBuilds(ctx); err != nil && u.openRetryTime.IsZero() {
				u.config.Logger.Warn("a downloaded build cannot be opened yet", "error", err)
			}
			u.openRetryTime = time.Now().Add(retryDelay)
		}
		phase := u.advanceUpdate(ctx)
		u.takePermit() // One that was not used at once has expired.
		if u.queryCoordinator(ctx, u.publishState(phase)) {
			continue
		}
		var poll <-chan time.Time
		if isFinal := phase == wire.UpdateUnavailable || phase == wire.UpdateCurrent; !isFinal || len(u.stored) > 0 || !u.hasOpenedStored {
			poll = time.After(wait.UntilTick(pollInterval))
		}
		select {
		case <-ctx.Done():
		case <-u.changed:
		case <-poll:
		}
	}
}

// adoptRollout ignores a rollout that is nil or not the newest, so that no server can bring back one that was stopped.
func (u *Updater) adoptRollout(rollout *release.Rollout) {
	if rollout.GetTime() <= u.rollout.GetTime() {
		return
	}
	u.rollout, u.answer, u.build, u.refusal = rollout, nil, nil, nil
	u.diskError = nil // Its delay would make the member miss the first cohort.
	if offer := rollout.FindOffer(u.config.Program.Platform); offer != nil {
		u.build, u.refusal = u.config.Program.Accept(offer.Description)
	}
	if u.refusal != nil && !errors.Is(u.refusal, release.ErrNotNewer) {
		u.config.Logger.Warn("refused an update", "version", rollout.Version(), "error", u.refusal)
	}
}

// readFacts prefers a failure of the rollout's version, because a report names only one, and the halt counts that.
func (u *Updater) readFacts() release.InstallFacts {
	if u.config.Installer == nil {
		return release.InstallFacts{}
	}
	facts := u.config.Installer.Facts()
	if u.rollout != nil {
		if cause, hasFailed := u.config.Installer.FindFailure(u.rollout.Version()); hasFailed {
			facts.FailedVersion, facts.FailureCause = u.rollout.Version(), cause
		}
	}
	return facts
}

// classifyOffer returns wire.UpdateDownloading if the member is to get the build, whatever it has of it.
func (u *Updater) classifyOffer(facts release.InstallFacts) wire.UpdatePhase {
	own := u.config.Program
	switch offer := u.rollout.FindOffer(own.Platform); {
	case offer == nil:
		return wire.UpdateUnavailable
	case own.Version.IsValid() && !own.Version.IsOlderThan(offer.Build.Version):
		return wire.UpdateCurrent
	case u.build == nil:
		return wire.UpdateRefused
	case facts.FailedVersion == u.build.Version:
		return wire.UpdateFailed
	case !u.rollout.IncludesMember(u.config.Download.Member):
		return wire.UpdateLaterStage
	case u.answer != nil && u.answer.IsHalted:
		return wire.UpdateHalted
	case !facts.IsEnabled:
		return wire.UpdateDisabled
	}
	return wire.UpdateDownloading
}

// advanceUpdate does what is due, and returns the resulting phase.
func (u *Updater) advanceUpdate(ctx context.Context) wire.UpdatePhase {
	facts := u.readFacts()
	phase := u.classifyOffer(facts)
	isStaged := phase == wire.UpdateDownloading && facts.StagedVersion == u.build.Version
	if facts.StagedVersion != "" && !isStaged && u.rollout != nil {
		if err := u.config.Installer.Discard(); err != nil {
			u.config.Logger.Warn("a build that is no longer offered stays staged", "error", err)
		}
	}
	u.checkSpace(phase == wire.UpdateDownloading && !isStaged)
	u.retireBuilds(ctx, phase)
	if isStaged {
		if facts.NeedsPermit && !u.takePermit() {
			return wire.UpdateAwaitingPermit
		} else if facts.NeedsPermit {
			u.config.Installer.RenewPermit()
		}
		return wire.UpdateInstalling
	}
	if phase != wire.UpdateDownloading || u.lacksSpace {
		return phase
	}
	stored := u.findOfferedBuild()
	if stored == nil {
		if u.answer != nil { // Until then the rollout may be from a saved catalog that an earlier process had already replaced.
			u.tryDiskOperation(func() error { return u.createBuild(ctx) })
		}
		return phase
	}
	if !stored.isWhole() {
		stored.setTrading(ctx, u.answer != nil && !u.config.IsPaused(), u.rollout, u.getServers())
		return phase
	}
	return u.installBuild(ctx, stored)
}

// installBuild verifies a whole build, and stages it once the member has a permit.
func (u *Updater) installBuild(ctx context.Context, stored *storedBuild) wire.UpdatePhase {
	stored.setTrading(ctx, false, nil, nil)
	if stored.verifiedBuild != u.build {
		u.tryDiskOperation(func() error { return stored.verifyProgram(u.build) })
	}
	switch {
	case errors.Is(u.diskError, release.ErrWrongContents):
		u.build, u.refusal, u.diskError = nil, u.diskError, nil
		return wire.UpdateRefused
	case stored.verifiedBuild != u.build || stored.isSettling():
		return wire.UpdateDownloading
	case !u.takePermit():
		return wire.UpdateAwaitingPermit
	}
	u.tryDiskOperationEvery(stageRetryDelay, func() error {
		return stored.readProgram(func(program io.Reader) error { return u.config.Installer.Stage(ctx, u.build, program) })
	})
	if u.diskError != nil {
		return wire.UpdateAwaitingPermit
	}
	return wire.UpdateInstalling
}

// takePermit reports whether the answer that has just arrived has one. A later attempt asks again, since the rollout may be halted by then.
func (u *Updater) takePermit() bool {
	hasPermit := u.answer != nil && u.answer.HasPermit
	if hasPermit {
		u.answer.HasPermit = false
	}
	return hasPermit
}

// checkSpace sets lacksSpace. willGrow means that the build is yet to be downloaded or staged.
func (u *Updater) checkSpace(willGrow bool) {
	if time.Now().Before(u.spaceRetryTime) {
		return
	}
	var heldBytes int64
	if stored := u.findOfferedBuild(); stored != nil {
		heldBytes = stored.download.Status().HeldBytes
	}
	totalBytes := heldBytes
	if willGrow {
		totalBytes = u.rollout.FindOffer(u.config.Program.Platform).Manifest.TotalSize + u.build.Size
	}
	if u.lacksSpace = totalBytes > 0 && u.config.IsSpaceNeeded(heldBytes, totalBytes); u.lacksSpace && heldBytes > 0 {
		u.spaceRetryTime = time.Now().Add(spaceRetryDelay)
	}
}

func (u *Updater) tryDiskOperation(operation func() error) {
	u.tryDiskOperationEvery(retryDelay, operation)
}

// tryDiskOperationEvery sets diskError to the result of operation. After an error, every operation is skipped for delay.
func (u *Updater) tryDiskOperationEvery(delay time.Duration, operation func() error) {
	if u.diskError != nil && time.Now().Before(u.retryTime) {
		return
	}
	err := operation()
	if err != nil && (u.diskError == nil || u.diskError.Error() != err.Error()) {
		u.config.Logger.Warn("the update cannot proceed", "error", err)
	}
	u.diskError, u.retryTime = err, time.Now().Add(delay)
}

// getServers returns a catalog that has at least the origins and the budget, or nil.
func (u *Updater) getServers() *catalog.Catalog {
	if u.servers != nil && !u.config.Discovery.IsRegistered() {
		return u.servers
	}
	return u.config.Discovery.Catalog()
}

func (u *Updater) publishState(phase wire.UpdatePhase) wire.UpdateState {
	facts, status := u.readFacts(), Status{}
	state := wire.UpdateState{
		Platform: u.config.Program.Platform, Phase: phase, FailedVersion: string(facts.FailedVersion),
		FailureCause: strings.ToValidUTF8(facts.FailureCause[:min(len(facts.FailureCause), wire.MaxUpdateCauseBytes)], ""),
	}
	if u.rollout != nil {
		state.Version = string(u.rollout.Version())
	}
	if offer := u.rollout.FindOffer(state.Platform); offer != nil {
		status = Status{Version: offer.Build.Version, State: phase.String(), Size: offer.Manifest.TotalSize}
	}
	cause := cmp.Or(u.refusal, u.diskError)
	if u.lacksSpace && phase == wire.UpdateDownloading {
		cause = errSpaceNeeded
	}
	if stored := u.findOfferedBuild(); stored != nil {
		progress := stored.download.Status()
		if status.HeldBytes, cause = progress.HeldBytes, cmp.Or(cause, progress.StorageError); progress.Trading {
			state.Content = stored.getContent()
		}
	}
	if cause != nil && phase != wire.UpdateCurrent {
		status.Cause = cause.Error()
	}
	u.status.Store(&status)
	if previous := u.report.Load(); u.rollout != nil && (previous == nil || *previous != state) {
		u.report.Store(&state)
		u.config.OnChange()
	}
	return state
}

// queryCoordinator sends state if that is due, and reports whether it got an answer. A member
// with a session asks only while it gets a build, because its catalog and its reports do the rest.
func (u *Updater) queryCoordinator(ctx context.Context, state wire.UpdateState) bool {
	isGettingBuild := state.Phase >= wire.UpdateHalted && state.Phase <= wire.UpdateInstalling
	if !isGettingBuild && !u.config.Discovery.HasOtherWireVersion() {
		return false
	}
	state.Content = 0
	version := u.config.Program.Version
	query := wire.UpdateQuery{ClientVersion: string(version[:min(len(version), wire.MaxClientVersionBytes)]), State: state, RolloutTime: u.rollout.GetTime()}
	if query == u.lastQuery && time.Now().Before(u.queryTime) {
		return false
	}
	answer, err := u.config.Discovery.QueryUpdate(ctx, &query)
	delay := retryDelay
	if err == nil {
		delay = min(max(answer.RetryAfter, pollInterval), maxQueryInterval)
		if state.Phase != wire.UpdateAwaitingPermit {
			delay = max(delay, idleQueryInterval)
		}
		u.applyAnswer(answer)
	}
	u.lastQuery, u.queryTime = query, time.Now().Add(delay+u.config.Download.Host.RandomDuration(delay/2))
	return err == nil
}

func (u *Updater) applyAnswer(answer *wire.UpdateAnswer) {
	if u.answer = answer; len(answer.OriginShares) > 0 {
		u.servers = &catalog.Catalog{Budget: answer.Budget}
		for _, address := range slices.Sorted(maps.Keys(answer.OriginShares)) {
			u.servers.Origins = append(u.servers.Origins, catalog.Origin{Address: address, Share: answer.OriginShares[address]})
		}
	}
	if len(answer.Rollout) == 0 {
		return
	}
	rollout, err := release.DecodeRollout(u.config.OperatorKey, answer.Rollout)
	if err != nil {
		u.config.Logger.Warn("refused a coordinator's rollout", "error", err)
	}
	u.adoptRollout(rollout)
}
