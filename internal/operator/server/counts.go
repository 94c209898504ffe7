package server

import (
	"context"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	assistCountsFileName = "assist"
	// countInterval is shorter than the time between two polls.
	countInterval = time.Second
)

// assistCounts has the highest wire.ServerStatus.AssistBytes of each origin, by address. That of
// this origin's address is what the others report, and may be a predecessor's.
type assistCounts struct {
	mutex      sync.Mutex
	byteCounts map[string]int64 // replaced, never modified
}

func (c *assistCounts) getByteCounts() map[string]int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byteCounts
}

func (p *Process) getAssistCountsPath() string {
	return filepath.Join(p.roles[0].stateDirectory, assistCountsFileName)
}

// followOtherServers records what the other servers report, until ctx is done or checkOwnEntry fails.
func (p *Process) followOtherServers(ctx context.Context) (err error) {
	for err == nil && wait.Sleep(ctx, countInterval) {
		if err = p.checkOwnEntry(ctx); err == nil {
			p.recordPolledCounts()
		}
	}
	return err
}

func (p *Process) recordPolledCounts() {
	for _, result := range p.replica.ListResults() {
		p.recordCounts(result.Server, result.Status)
	}
}

// recordCounts keeps what another server has spent of the total and of the assist limit. status may be nil.
func (p *Process) recordCounts(server catalogsync.Server, status *wire.ServerStatus) {
	if status == nil || status.ProcessID == p.id {
		return
	}
	p.account.RecordOtherCount(status.Account, status.SentBytes)
	for account, sentBytes := range status.OtherSentBytes {
		p.account.RecordOtherCount(account, sentBytes)
	}
	counts := &p.assistCounts
	counts.mutex.Lock()
	defer counts.mutex.Unlock()
	if server.Role != identity.RoleOrigin {
		return
	}
	byteCounts := maps.Collect(maps.All(counts.byteCounts)) // It may be nil.
	raiseCount := func(address string, byteCount int64) {
		if byteCount > byteCounts[address] {
			byteCounts[address] = byteCount
		}
	}
	raiseCount(server.Address, status.AssistBytes)
	for address, byteCount := range status.OtherAssistBytes {
		raiseCount(address, byteCount)
	}
	if maps.Equal(byteCounts, counts.byteCounts) {
		return
	}
	counts.byteCounts = byteCounts
	if err := storeRecord(p.config.Host.FS(), p.getAssistCountsPath(), counts.byteCounts); err != nil {
		p.config.Logger.Warn("after a restart this origin must learn the others' assist again", "error", err)
	}
	p.applyAssistCounts(byteCounts)
}

func (p *Process) applyAssistCounts(byteCounts map[string]int64) {
	if running := p.origin.Load(); running != nil {
		running.RaiseAssistCount(byteCounts[p.roles[0].getAddress()])
		running.ReapplyCatalog()
	}
}

// computeAssistExcess returns what the other origins have spent on assist beyond their shares in current.
func (p *Process) computeAssistExcess(current *catalog.Catalog) (excessBytes int64) {
	var shareSum float64
	for _, listed := range current.Origins {
		shareSum += listed.Share
	}
	for address, byteCount := range p.assistCounts.getByteCounts() {
		if address != p.roles[0].getAddress() {
			excessBytes += max(byteCount-int64(float64(current.AssistLimit)*catalog.FindShare(current.Origins, address)/shareSum), 0)
		}
	}
	return excessBytes
}
