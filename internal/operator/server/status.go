package server

import (
	"cmp"

	"pollen/internal/operator/egress"
	"pollen/internal/origin"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/wire"
)

// Status is a snapshot of a process.
type Status struct {
	// Problem is why the process cannot serve all of the current pack, or nil.
	Problem error
	Egress  egress.Status
	// OriginAddress is the entry of the process's origin, which the catalog may no longer list.
	OriginAddress string
	// Origin is zero unless an origin listens.
	Origin origin.Status
	// Others has the last answer of each server in another process.
	Others []catalogsync.Result
}

// Status returns a snapshot.
func (p *Process) Status() Status {
	status := Status{Egress: p.account.Status(), Others: p.replica.ListResults()}
	if p.config.Origin != nil {
		status.OriginAddress = p.roles[0].getAddress()
	}
	status.Problem = cmp.Or(status.Egress.StopCause, p.checkShare(), p.config.Directory.CheckCurrent())
	if running := p.origin.Load(); running != nil {
		status.Origin, status.Problem = running.Status(), cmp.Or(status.Problem, running.CheckReady())
	}
	return status
}

// CheckReady returns Status.Problem.
func (p *Process) CheckReady() error { return p.Status().Problem }

func (p *Process) describeServer() wire.ServerStatus {
	status := p.Status()
	described := wire.ServerStatus{
		Account: status.Egress.Account, SentBytes: status.Egress.SentBytes, SessionCount: status.Origin.SessionCount, LiveAlert: status.Origin.Live.Alert,
		AssistBytes: status.Origin.AssistBytes, Time: p.config.Host.WallTime().Unix(), ProcessID: p.id, UnassignedBytes: status.Origin.UnassignedBytes,
		OtherAssistBytes: p.assistCounts.getByteCounts(), OtherSentBytes: status.Egress.RecordedCounts, OriginAddress: status.OriginAddress,
		GrantedSentBytes: status.Egress.OthersSentBytes,
	}
	// The caller takes the answer as confirmation that a restart keeps the catalog that it has offered.
	if p.config.Directory.CheckCurrent() != nil {
		described.IsCatalogUnsaved = p.replica.SaveNewCatalogs(p.roles[0].stateDirectory) != nil // SaveCatalogs logs the error.
	}
	if status.Problem != nil {
		described.Problem = status.Problem.Error()
	}
	return described
}
