package install

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
)

const (
	defaultPollInterval = 2 * time.Second
	// quietPeriod follows playback, because a player is behind the stream.
	quietPeriod = 2 * time.Minute
	// retryDelay follows a trial that decided nothing, because each stops the member.
	retryDelay = 10 * time.Minute
	// permitLifetime bounds how long after the operator has stopped a rollout a member can still begin its trial.
	permitLifetime = 10 * time.Second
)

// The results of Supervise besides those of the member.
var (
	// ErrRestart asks the caller to release everything and to call Restart.
	ErrRestart = errors.New("a newer build is accepted")
	// ErrResume asks the caller to run the member again.
	ErrResume = errors.New("the member was stopped for a trial, and no build was accepted")
)

// Member is the running peer.
type Member interface {
	// HasPlayer reports whether a stop would interrupt a player.
	HasPlayer() bool
	// HasAudience reports whether HasPlayer is true, or players are expected soon.
	HasAudience() bool
	// HasCoordinator reports whether the member can get updates.
	HasCoordinator() bool
	// RetryRegistration ends the delay before the next attempt to reach a coordinator. It never blocks.
	RetryRegistration()
}

// Supervise returns the result of runMember, unless there is a permitted candidate and member.HasAudience has been false for quietPeriod. It then
// cancels runMember, makes the candidate's trial, and returns ErrRestart or ErrResume. Calls must not overlap.
func (i *Installer) Supervise(ctx context.Context, member Member, runMember func(context.Context) error) error {
	if !i.canUpdate() {
		return runMember(ctx)
	}
	memberContext, stopMember := context.WithCancel(ctx)
	defer stopMember()
	var candidate program
	var unlock func()
	stopWaiting := wait.StartTask(ctx, func(ctx context.Context) {
		defer stopMember()
		candidate, unlock = i.awaitCandidate(ctx, member)
	})
	err := runMember(memberContext)
	stopWaiting()
	if unlock == nil {
		return err
	}
	defer unlock()
	if err != nil || ctx.Err() != nil {
		return err
	}
	i.changeState(func(s *state) { s.activity, s.problem = ActivityTrial, nil })
	defer i.changeState(func(s *state) { s.activity = "" })
	trialContext, stopTrial := context.WithCancel(ctx)
	defer stopTrial()
	defer wait.StartTask(trialContext, func(ctx context.Context) {
		defer stopTrial()
		for !member.HasAudience() && wait.Sleep(ctx, i.pollInterval/10) {
		}
	})()
	isAccepted, err := i.tryCandidate(trialContext, candidate)
	switch {
	case ctx.Err() != nil:
		return nil
	case isAccepted:
		return ErrRestart
	case err != nil && trialContext.Err() == nil:
		i.config.Logger.Warn("the update is postponed", "version", candidate.version, "error", err)
		i.changeState(func(s *state) { s.problem, s.retryTime = err, time.Now().Add(retryDelay) })
	}
	return ErrResume
}

// awaitCandidate returns with what prepareCandidate has locked, or with a nil unlock when ctx is done.
func (i *Installer) awaitCandidate(ctx context.Context, member Member) (candidate program, unlock func()) {
	for pollCount, contactCount := 0, 0; i.judgeFirstRun(member, pollCount, contactCount) && wait.Sleep(ctx, wait.UntilTick(i.pollInterval)); pollCount++ {
		if contactCount++; !member.HasCoordinator() {
			contactCount = 0
		}
		i.refreshState(ctx)
		if i.locksRunningProgram {
			i.removeSupersededBuilds()
		}
		if member.HasAudience() {
			i.changeState(func(s *state) { s.playTime = time.Now() })
		}
		current := i.getState()
		if i.findCandidate(current).path == "" || time.Now().Before(current.retryTime) {
			continue
		}
		if time.Since(current.playTime) < quietPeriod {
			i.changeState(func(s *state) { s.activity = ActivityDeferred })
		} else if i.findCandidate(current).path == i.getStagedPath() && measureAge(current.permitTime) >= permitLifetime {
			i.changeState(func(s *state) { s.activity = ActivityAwaitingPermit })
		} else if candidate, unlock = i.prepareCandidate(ctx); unlock != nil {
			return candidate, unlock
		}
	}
	return program{}, nil
}

// measureAge also reads the wall clock, because the monotonic one may stop while the computer sleeps.
func measureAge(instant time.Time) time.Duration {
	return max(time.Since(instant), time.Since(instant.Round(0)).Abs())
}

// prepareCandidate locks and verifies a staged build. unlock is nil if no trial is possible now.
func (i *Installer) prepareCandidate(ctx context.Context) (candidate program, unlock func()) {
	if candidate = i.findCandidate(i.getState()); candidate.path != i.getStagedPath() {
		if candidate.path == "" {
			return candidate, nil
		}
		return candidate, func() {} // Another process has accepted it.
	}
	unlock, err := i.lockDirectory()
	if err != nil {
		if !errors.Is(err, disk.ErrLocked) { // Another process is making the trial.
			i.changeState(func(s *state) { s.problem = err })
		}
		return candidate, nil
	}
	i.forgetProgramInfo() // The program may have been replaced between the start of this process and Open.
	i.refreshState(ctx)
	if current := i.getState(); i.findCandidate(current) == candidate {
		if err = i.verifyStagedFile(current.staged); err == nil {
			return candidate, unlock
		}
		i.config.Logger.Info("the staged build must be copied again", "version", candidate.version, "error", err)
		i.changeState(func(s *state) { s.staged = nil })
	}
	unlock()
	return candidate, nil
}

// tryCandidate makes the trial, and accepts or rejects the build. After an error it has done neither.
func (i *Installer) tryCandidate(ctx context.Context, candidate program) (isAccepted bool, err error) {
	logger, isStaged := i.config.Logger.With("version", candidate.version), candidate.path == i.getStagedPath()
	logger.Info("trying the first start of a new build")
	if failure := i.runTrial(ctx, candidate.path, candidate.version); failure != nil {
		// A fault of the machine, or a signal to all processes, fails this trial too.
		if err := i.runTrial(ctx, i.runningPath, i.config.Program.Version); err != nil {
			return false, fmt.Errorf("neither version %s nor this one passes a trial start: %w", candidate.version, err)
		}
		if isStaged {
			i.removeStagedFile() // That makes room for the record.
		} else if !i.isStillAccepted(ctx, candidate) { // Another process has rolled it back, so the trial may have run another file.
			return false, nil
		}
		recordErr := i.recordFailure(candidate.version, sanitizeCause(failure.Error()))
		logger.Warn("the new build has failed its first start, so this one stays", "cause", failure, "record_error", recordErr)
		return false, nil
	}
	i.refreshState(ctx)
	if i.findCandidate(i.getState()) != candidate || ctx.Err() != nil { // For example, the member has turned updates off meanwhile.
		return false, nil
	}
	if isStaged {
		i.keepFormerBuild(candidate.version)
		if candidate.path, err = i.acceptStagedFile(candidate.version); err != nil {
			return false, fmt.Errorf("replace %s: %w", i.programPath, err)
		}
		i.changeState(func(s *state) { s.accepted, s.staged = candidate, nil })
	}
	// The build must not convert anything before its name is durable, whichever process has renamed it.
	if err := i.fileSystem.SyncDirectory(filepath.Dir(candidate.path)); err != nil {
		return false, err
	}
	if directories := i.listRecordDirectories(); len(directories) > 1 {
		if err := i.writeRecord(directories[1], updatedProgramFileName, i.programPath); err != nil {
			logger.Warn("older copies of the program will not start the new build", "error", err)
		}
	}
	logger.Info("the new build is accepted; restarting")
	return true, nil
}

func (i *Installer) isStillAccepted(ctx context.Context, candidate program) bool {
	i.forgetProgramInfo()
	i.refreshState(ctx)
	return i.getState().accepted == candidate
}

func (i *Installer) forgetProgramInfo() {
	i.refreshMutex.Lock()
	defer i.refreshMutex.Unlock()
	i.programInfo.Size = -1
}
