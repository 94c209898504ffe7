package server

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/wire"
)

const (
	// releaseCheckInterval is the most by which a scheduled release is late on a server that kept running, and whose other servers answer.
	releaseCheckInterval = time.Second
	// suspensionThreshold is the time between two checks, by either clock, from which the process counts as having been suspended.
	suspensionThreshold = 10 * time.Second
)

// releaseKeys ends each embargo when this server's clock reaches its time and the other servers agree, until ctx is done.
func (p *Process) releaseKeys(ctx context.Context) {
	host, address := p.config.Host, p.roles[0].getAddress()
	witnesses := keyrelease.NewWitnesses(getHostName(address), host.LocalTime)
	witnesses.ReadBucket = func() bool { return p.readBucketOnce(ctx) == nil }
	witnesses.AskServers = func() bool { return p.askWitnesses(ctx, witnesses) }
	witnesses.IsCurrentSince = func(localTime time.Duration) bool {
		_, isKnown := p.FindSequenceBound(localTime)
		return isKnown
	}
	var schedule *keyrelease.Schedule
	var lastCheck, lastWallTime time.Time
	var loggedError string
	seenAnswers := map[catalogsync.Server]*wire.ServerStatus{}
	for isActive := true; isActive; isActive = wait.Sleep(ctx, releaseCheckInterval) {
		if p.findStopCause() != nil { // Its ports are closed.
			schedule = nil
			continue
		}
		// The monotonic clock stops while the machine sleeps. The wall clock does not, and also shows a step.
		wallTime := host.WallTime().Round(0)
		if schedule == nil || max(time.Since(lastCheck), wallTime.Sub(lastWallTime)) > suspensionThreshold {
			schedule = keyrelease.NewSchedule(p.config.Directory)
			schedule.Witnesses = witnesses
			for _, result := range p.replica.ListResults() { // The age of these answers is unknown.
				seenAnswers[result.Server] = result.Status
			}
		}
		lastCheck, lastWallTime = time.Now(), wallTime
		p.recordPolledClocks(witnesses, seenAnswers)
		if err := schedule.ReleaseDueKeys(wallTime); err != nil && err.Error() != loggedError {
			loggedError = err.Error()
			p.config.Logger.Warn("this server has not released an embargo that is due", "error", err)
		}
	}
}

func getHostName(address string) string {
	name, _, _ := net.SplitHostPort(address) // A catalog's addresses are valid.
	return name
}

// recordPolledClocks gives witnesses the clock of each answer that seenAnswers lacks, and adds it to that.
func (p *Process) recordPolledClocks(witnesses *keyrelease.Witnesses, seenAnswers map[catalogsync.Server]*wire.ServerStatus) {
	var names []string
	for _, result := range p.replica.ListResults() {
		if names = append(names, result.Server.String()); result.Clock.Time != 0 && result.Status != seenAnswers[result.Server] {
			seenAnswers[result.Server] = result.Status
			witnesses.RecordClock(result.Server.String(), getHostName(result.Server.Address), result.Clock.Time+result.Clock.MinOffset)
		}
	}
	witnesses.KeepServers(names)
}

// askWitnesses takes the catalogs and the clock of every other server, and reports whether all have answered. Unlike a poll it waits for no earlier one.
func (p *Process) askWitnesses(ctx context.Context, witnesses *keyrelease.Witnesses) bool {
	results, catalogs := p.replica.ListResults(), p.config.Directory.Catalogs
	ctx, cancel := context.WithTimeout(ctx, shortConfirmationTimeout)
	defer cancel()
	hasAnswered := make([]bool, len(results))
	var exchanges sync.WaitGroup
	for index, result := range results {
		exchanges.Go(func() {
			status, err := p.exchangeCatalogs(ctx, result.Server, catalogs.Current())
			if hasAnswered[index] = err == nil; status != nil && status.Time != 0 {
				witnesses.RecordClock(result.Server.String(), getHostName(result.Server.Address), status.Time)
			}
		})
	}
	exchanges.Wait()
	return !slices.Contains(hasAnswered, false)
}
