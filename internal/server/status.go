package server

import (
	"cmp"
	"context"
	"errors"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/origin"
	"pollen/internal/origin/egress"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

// Status is a snapshot of a process.
type Status struct {
	// Problem is why the process cannot serve all of the current pack, or nil.
	Problem error
	Egress  egress.Status
	// OriginName is that of the process's origin. OriginAddress is its address, or its name if the catalog does not list it.
	OriginName, OriginAddress string
	// CoordinatorAddress is that of the process's coordinator, if it has one.
	CoordinatorAddress string
	// Origin is zero unless an origin listens.
	Origin origin.Status
	// Others has the last answer of each server in another process.
	Others []catalogsync.Result
}

// Status returns a snapshot.
func (p *Process) Status() Status {
	status := Status{Egress: p.account.Status(), Others: p.replica.ListResults(), CoordinatorAddress: p.getCoordinatorAddress()}
	if p.config.Origin != nil {
		entry := p.roles[0].entry.Load()
		status.OriginName, status.OriginAddress = entry.Name, cmp.Or(entry.Address, entry.Name)
	}
	status.Problem = cmp.Or(status.Egress.StopCause, p.config.Directory.CheckCaughtUp(), p.checkShare(), p.config.Directory.CheckCurrent(), p.getMirrorError(), p.checkCapacity())
	if running := p.origin.Load(); running != nil {
		status.Origin, status.Problem = running.Status(), cmp.Or(status.Problem, running.CheckReady())
		if err := p.getMirrorError(); err != nil && !errors.Is(err, origin.ErrCopyingSource) {
			status.Origin.BlockedContents = append(status.Origin.BlockedContents, status.Origin.CopyingContents...)
		}
	}
	return status
}

func (p *Process) checkCapacity() error {
	return cmp.Or(p.coordinatorEndpoint.Load().CheckCapacity(), p.findOriginEndpoint().CheckCapacity())
}

// logRefusals logs each period in which checkCapacity fails, until ctx is done.
func (p *Process) logRefusals(ctx context.Context) {
	for wasFull := false; wait.Sleep(ctx, countInterval); {
		err := p.checkCapacity()
		if err != nil && !wasFull {
			p.config.Logger.Error("this server is full", "error", err)
		}
		wasFull = err != nil
	}
}

// CheckReady returns Status.Problem, or else the result of CheckListening.
func (p *Process) CheckReady() error { return cmp.Or(p.Status().Problem, p.CheckListening()) }

// CheckListening fails until every role of the process accepts connections. That is no Status.Problem, so a start raises no alert.
func (p *Process) CheckListening() error {
	if p.config.Origin != nil && p.origin.Load() == nil || p.config.Coordinator != nil && p.coordinatorEndpoint.Load() == nil {
		return errStarting
	}
	return nil
}

func (p *Process) describeServer() wire.ServerStatus {
	status := p.Status()
	described := wire.ServerStatus{
		Account: status.Egress.Account, SentBytes: status.Egress.SentBytes, SessionCount: status.Origin.SessionCount, LiveAlert: status.Origin.Live.Alert,
		AssistBytes: status.Origin.AssistBytes, Time: p.config.Host.WallTime().Unix(), ProcessID: p.id, UnassignedBytes: status.Origin.UnassignedBytes,
		OtherAssistBytes: p.assistCounts.getByteCounts(), OtherSentBytes: status.Egress.RecordedCounts, OriginName: status.OriginName,
		LargeSwarms: status.Origin.LargeSwarms, GrantedSentBytes: status.Egress.OthersSentBytes, LogHeads: p.replica.ListLogHeads(),
	}
	// The caller takes the answer as confirmation that a restart keeps the catalog that it has offered.
	described.IsCatalogUnsaved = p.replica.SaveState() != nil && !p.config.Directory.HasStoredCatalog() // KeepSaved logs the error.
	if status.Problem != nil {
		described.Problem = status.Problem.Error()
	}
	return described
}
