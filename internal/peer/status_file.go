package peer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

const (
	statusFileName = "status.json"
	// statusLockName is locked while the status file describes a running process. Readers
	// cannot probe the lock of the directory, since that could make a start fail.
	statusLockName    = "status.lock"
	statusFileVersion = 1
	maxStatusFileSize = 64 << 10

	// statusInterval separates two writes of a status whose state is unchanged.
	statusInterval = 2 * time.Second
	// statusLifetime is the age after which a status file means a suspended process.
	statusLifetime    = 3 * statusInterval
	statusRereadDelay = 100 * time.Millisecond
)

type statusFile struct {
	Format      int                   `json:"format"`
	Fingerprint inventory.Fingerprint `json:"fingerprint,omitempty"`
	Status
}

// publishStatus passes the status to the coordinator and the status file until
// ctx is done. It calls stop when the peer should exit because it is complete.
func (p *Peer) publishStatus(ctx context.Context, stop context.CancelCauseFunc) {
	defer p.lockStatusFile().Close()
	full := p.newFullSignal()
	defer full.recordWrite(nil)
	timer := time.NewTimer(wait.UntilTick(statusInterval))
	defer timer.Stop()
	for writtenState, isRefreshDue := "", false; ; {
		if disk.IsLockLost(p.stateLock) {
			stop(ErrStateLost)
		}
		current, packs := p.observePacks()
		p.planEditions(current, packs)
		p.pollTableRequest(packs)
		p.hurryOrderedFiles()
		p.markFirstFiles()
		status := p.buildStatus(current, packs)
		p.endpoint.Uplink().SetRequiredRate(computeUrgentRate(status))
		if p.config.ExitOnComplete && p.isReadyToExit(status) && !p.hasFileToRestore(packs) {
			stop(errComplete)
		}
		state := status.State + " " + status.Update.State
		if state != writtenState {
			p.writeStatusFile(status, full.observeWrites(replaceStatusFile))
		} else if isRefreshDue {
			p.writeStatusFile(status, full.observeWrites(overwriteStatusFile))
		}
		writtenState, isRefreshDue = state, false
		p.receipts.saveFile()
		select {
		case <-p.statusChanged:
			p.discovery.NotifyChange()
		case <-p.notifyAtDeadline(current):
		case <-timer.C:
			timer.Reset(wait.UntilTick(statusInterval))
			isRefreshDue = true
		case <-ctx.Done():
			status = markStopped(p.CachedStatus())
			if failure := context.Cause(ctx); !errors.Is(failure, context.Canceled) {
				status.Cause, _, _ = strings.Cut(failure.Error(), "\n") // the first of joined errors
			}
			p.writeStatusFile(status, replaceStatusFile)
			return
		}
	}
}

// isReadyToExit is the condition of Config.ExitOnComplete. It checks the takedowns last,
// because a server sends its catalog before its confirmation.
func (p *Peer) isReadyToExit(cached Status) bool {
	isFinished := cached.IsPartial() && p.discovery.IsConfirmed(p.getCatalog()) || cached.IsComplete() && p.buildStatus(p.readProgress((*download.Download).InspectStatus)).IsComplete()
	return isFinished && !p.hasReplacedFiles() && p.hasAppliedDueTakedowns(p.discovery.Catalog())
}

// hasFileToRestore reports whether one of packs still omits a file whose takedown the newest catalog has cancelled.
func (p *Peer) hasFileToRestore(packs []packProgress) bool {
	_, digests := catalog.FindDueTakedowns(p.discovery.Catalog().Takedowns, p.config.Host.WallTime())
	return slices.ContainsFunc(packs, func(pack packProgress) bool {
		return slices.ContainsFunc(pack.TakenDownFiles, func(file manifest.File) bool { return !file.IsListedIn(digests) })
	})
}

// lockStatusFile replaces the status of the previous process, and only then marks the
// file as that of a running one.
func (p *Peer) lockStatusFile() io.Closer {
	p.writeStatusFile(Status{Time: p.config.Host.WallTime(), State: wire.StateStarting.String()}, replaceStatusFile)
	lock, err := p.config.Host.FS().LockFile(filepath.Join(p.config.StateDirectory, statusLockName), true)
	if err != nil {
		p.config.Logger.Warn(`"pollen status" will report this peer as stopped`, "error", err)
		return io.NopCloser(nil)
	}
	return lock
}

func isStatusFileLocked(stateDirectory string) bool { return isLocked(stateDirectory, statusLockName) }

func isLocked(stateDirectory, name string) bool {
	lock := flock.New(filepath.Join(stateDirectory, name), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	isFree, err := lock.TryRLock()
	return err == nil && !isFree
}

type statusWriter func(fileSystem disk.FS, path string, data []byte) error

// writeStatusFile does not sync, because the file describes a running process.
func (p *Peer) writeStatusFile(status Status, write statusWriter) {
	path := filepath.Join(p.config.StateDirectory, statusFileName)
	data, err := json.Marshal(statusFile{statusFileVersion, status.fingerprint, status})
	if err == nil {
		err = write(p.config.Host.FS(), path, data)
	}
	if err != nil {
		p.config.Logger.Debug("could not write the status file", "error", err)
	}
}

// replaceStatusFile overwrites path in place if a new file cannot be written, so
// that the status can name a full disk.
func replaceStatusFile(fileSystem disk.FS, path string, data []byte) error {
	if overwriteStatusFile(fileSystem, path+".new", data) == nil {
		return fileSystem.Rename(path+".new", path)
	}
	return overwriteStatusFile(fileSystem, path, data)
}

// overwriteStatusFile costs a fraction of the CPU time of creating and renaming a
// file (journal/viewer-cost.md). It pads data with spaces to the file's size, so
// that one write replaces the whole contents.
func overwriteStatusFile(fileSystem disk.FS, path string, data []byte) error {
	file, err := fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := fileSystem.Lstat(path)
	if err == nil {
		_, err = file.WriteAt(append(data, strings.Repeat(" ", max(0, int(info.Size)-len(data)))...), 0)
	}
	return errors.Join(err, file.Close())
}

// ReadStatus returns the status of the peer that uses stateDirectory, from
// outside its process. A directory that no peer has used gives fs.ErrNotExist.
// A stopped peer is never complete, because nothing watches its files, and a running
// one only if its files are unchanged now.
func ReadStatus(stateDirectory string) (Status, error) {
	isRunning := isStatusFileLocked(stateDirectory)
	file, err := readStatusFile(stateDirectory)
	switch {
	case err != nil:
		return Status{}, err
	case isRunning && isLocked(stateDirectory, fullLockName):
		return markFull(file.Status), nil
	case !isRunning || time.Since(file.Time).Abs() > statusLifetime:
		return markStopped(file.Status), nil
	case file.Fingerprint != "" && !file.Fingerprint.Matches(disk.OS{}, stateDirectory):
		file.State, file.Cause = wire.StateVerifying.String(), ""
	}
	for index, pack := range file.Packs {
		if pack.Fingerprint != "" && !file.IsComplete() && !pack.Fingerprint.Matches(disk.OS{}, stateDirectory, pack.Name) {
			file.Packs[index].State = wire.StateVerifying.String()
		}
	}
	return file.Status, nil
}

func readStatusFile(stateDirectory string) (file statusFile, err error) {
	path := filepath.Join(stateDirectory, statusFileName)
	data, err := disk.ReadFile(disk.OS{}, path, maxStatusFileSize)
	if err == nil && !json.Valid(data) { // The read may have overlapped overwriteStatusFile.
		time.Sleep(statusRereadDelay)
		data, err = disk.ReadFile(disk.OS{}, path, maxStatusFileSize)
	}
	if err != nil {
		return file, err
	}
	if len(data) == 0 { // A full disk can hold a new file, but not its contents.
		return statusFile{Status: markFull(Status{Time: time.Now()})}, nil
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return file, fmt.Errorf("%s is damaged; starting the peer rewrites it: %w", path, err)
	}
	if file.Format != statusFileVersion {
		return file, fmt.Errorf("%s has format %d, expected %d", path, file.Format, statusFileVersion)
	}
	return file, nil
}

func markStopped(status Status) Status {
	if status.State == StateStopped {
		return status // Its Cause is that of the stop.
	}
	status.State, status.Cause, status.Output = StateStopped, "", OutputStatus{}
	for index := range status.Packs {
		status.Packs[index].State = StateStopped
	}
	status.Live = status.Live.KeepOnlyCounts()
	status.PartnerCount, status.DownloadRate, status.RemainingSeconds, status.TotalRemainingSeconds = 0, 0, 0, 0
	status.IsImporting, status.IsReceiving, status.IsRegistered = false, false, false
	return status
}
