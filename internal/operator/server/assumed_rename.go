package server

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"pollen/internal/operator/egress"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
)

const (
	assumedRenameFileName = "rename"
	// maxRenameCheckCount limits the dials under one catalog. Behind NAT, a server may never reach its own entry.
	maxRenameCheckCount = 64
)

// assumedRename is a silent entry that serve took at its start as the new name of its origin. The origin may instead have moved.
type assumedRename struct {
	Former  string `cbor:"1,keyasint,omitempty"`
	Address string `cbor:"2,keyasint,omitempty"`
}

// verifyRename repeats checkRename for the assumption of this start or an earlier one, until that decides it or ctx is done.
func (p *Process) verifyRename(ctx context.Context) {
	path, assumed := filepath.Join(p.roles[0].stateDirectory, assumedRenameFileName), p.assumedRename
	storeAssumption := func(value assumedRename) {
		if err := storeRecord(p.config.Host.FS(), path, value); err != nil {
			p.config.Logger.Warn("the record of this origin's unverified address was not stored", "error", err)
		}
	}
	if assumed.Former != "" && assumed.Former != assumed.Address {
		storeAssumption(assumed)
	} else {
		assumed = loadRecord[assumedRename](p.config.Host.FS(), path)
	}
	backoff := wait.Backoff{Initial: minConfirmationDelay, Maximum: maxProbeDelay}
	for checkCount := 1; ctx.Err() == nil && assumed.Address == p.roles[0].getAddress(); checkCount++ {
		var retry <-chan time.Time
		if checkCount <= maxRenameCheckCount {
			retry = time.After(backoff.ComputeDelay(checkCount))
		}
		select {
		case <-ctx.Done():
			return
		case <-p.config.Directory.Catalogs.Changed():
			checkCount = 0
		case <-retry:
		}
		if p.checkRename(ctx, assumed) {
			storeAssumption(assumedRename{})
			return
		}
	}
}

// checkRename dials the assumed address. If another process answers there, this origin returns to its former one, and so stops.
func (p *Process) checkRename(ctx context.Context, assumed assumedRename) (isDecided bool) {
	p.claimMutex.Lock()
	defer p.claimMutex.Unlock()
	offered, stopCause := p.config.Directory.Catalogs.List()[0], p.account.Status().StopCause
	if assumed.Address != p.roles[0].getAddress() || catalog.FindShare(offered.Origins, assumed.Former) > 0 {
		return true
	}
	// While the share is awaited, the name may still lead to the origin that this one replaces.
	if errors.Is(stopCause, egress.ErrSpent) || stopCause == nil && p.checkShare() != nil {
		return false
	}
	status, _ := p.offerCatalog(ctx, shortConfirmationTimeout, assumed.Address, offered) // Only an answer decides.
	if status != nil && status.ProcessID != p.id {
		p.config.Logger.Warn("the origin has moved to another process, so only the coordinator continues", "address", assumed.Address)
		p.storeAddress(p.roles[0], assumed.Former)
		p.setOriginAddress(assumed.Former)
		p.recordOtherOrigin(assumed.Address)
	}
	return status != nil
}
