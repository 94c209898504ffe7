package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"pollen/internal/coordinator"
	"pollen/internal/operator"
)

// openRegistrations sets p.registrations if the process has a coordinator.
func (p *Process) openRegistrations() {
	if p.config.Coordinator == nil {
		return
	}
	served := p.roles[len(p.roles)-1]
	name, isFirstStart := fmt.Sprintf("%x %s", served.identity.OperatorKey(), served.getName()), p.config.Directory.ClaimFirstStart(served.getName())
	var err error
	if p.registrations, err = coordinator.OpenRegistrationLog(p.config.Host, served.stateDirectory, name, isFirstStart); err != nil {
		p.config.Logger.Warn("after a crash, members that never join will have no outcome", "error", err)
	}
	if p.registrations.WasIncomplete() || p.config.Directory.CheckCaughtUp() != nil {
		p.replica.RecordPossibleLoss()
	}
}

func (p *Process) closeRegistrations() {
	if err := p.registrations.Close(); err != nil {
		p.config.Logger.Warn("members that never join may have no outcome", "error", err)
	}
}

// FindSequenceBound is catalogsync.Replica.FindSequenceBound. The operator's own directory is evidence too, while commands write their entries there.
func (p *Process) FindSequenceBound(localTime time.Duration) (sequence uint64, isKnown bool) {
	directory, checkTime := p.config.Directory, p.config.Host.LocalTime()
	_, absence := os.Stat(filepath.Join(directory.Path, operator.BucketFileName))
	if isCopy, err := directory.IsCopy(); errors.Is(absence, fs.ErrNotExist) && err == nil && !isCopy && directory.CheckCurrent() == nil && directory.HasStoredCatalog() {
		p.replica.RecordCurrent(checkTime, 0)
	}
	return p.replica.FindSequenceBound(localTime)
}

// MayLackCatalog reports whether the only server serves a log that may be from an old disk, and has no evidence against that yet.
func (p *Process) MayLackCatalog() bool {
	if !p.replica.MayHaveLostCatalog() || p.config.Directory.CheckCaughtUp() != nil {
		return false
	}
	_, isKnown := p.FindSequenceBound(0)
	return !isKnown
}

// FindLastCurrentTime is catalogsync.Replica.FindLastCurrentTime.
func (p *Process) FindLastCurrentTime(sequence uint64) (localTime time.Duration, isKnown bool) {
	return p.replica.FindLastCurrentTime(sequence)
}
