package server

import (
	"cmp"
	"context"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"pollen/internal/origin"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	assistCountsFileName = "assist"
	// movedKeyPrefix and an address are the key of the part of its count that a renamed origin now reports under another.
	movedKeyPrefix = "moved "
	// countInterval is shorter than the time between two polls.
	countInterval = time.Second
)

// assistCounts has the highest wire.ServerStatus.AssistBytes of each origin, by address. That of
// this origin's address may include a predecessor's.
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
	defer p.recordGrantor()
	processIDs := map[string]uint64{}
	for p.detectOriginRestarts(processIDs); err == nil && wait.Sleep(ctx, countInterval); p.detectOriginRestarts(processIDs) {
		if err = p.checkOwnEntry(ctx); err == nil {
			p.recordPolledCounts()
		}
		if running := p.origin.Load(); running != nil {
			p.recordOwnAssist(running)
		}
	}
	return err
}

// detectOriginRestarts updates processIDs, which has the last wire.ServerStatus.ProcessID of each other origin by address.
func (p *Process) detectOriginRestarts(processIDs map[string]uint64) {
	for _, result := range p.replica.ListResults() {
		if result.Server.Role != identity.RoleOrigin || result.Status == nil {
			continue
		}
		if formerID, isKnown := processIDs[result.Server.Address]; isKnown && formerID != result.Status.ProcessID {
			p.originRestarted.Notify()
		}
		processIDs[result.Server.Address] = result.Status.ProcessID
	}
}

// recordGrantor covers an origin that has granted a lease before its first poll.
func (p *Process) recordGrantor() {
	if address, ok := p.account.GetGrantorAddress(); ok {
		p.recordOtherOrigin(address)
	}
}

func (p *Process) recordPolledCounts() {
	p.recordGrantor()
	for _, result := range p.replica.ListResults() {
		p.recordCounts(result.Server, result.Status)
	}
}

// recordCounts keeps what another server has spent of the total and of the assist limit. status may be nil.
func (p *Process) recordCounts(server catalogsync.Server, status *wire.ServerStatus) {
	if status == nil || status.ProcessID == p.id {
		return
	}
	if server.Role == identity.RoleOrigin {
		p.recordOtherOrigin(server.Address)
	}
	if p.config.Origin != nil {
		p.account.RecordOtherCount(status.Account, status.SentBytes)
		for account, sentBytes := range status.OtherSentBytes {
			p.account.RecordOtherCount(account, sentBytes)
		}
	}
	reported := maps.Collect(maps.All(status.OtherAssistBytes)) // A coordinator has those of the origin beside it.
	if address := cmp.Or(status.OriginAddress, server.Address); server.Role == identity.RoleOrigin {
		reported[address] = max(reported[address], status.AssistBytes)
	}
	p.raiseAssistCounts(reported)
}

func (p *Process) recordOwnAssist(running *origin.Origin) {
	p.raiseAssistCounts(map[string]int64{running.GetAddress(): running.Status().AssistBytes})
}

// moveAssistCount records that the count of running includes that of its former address.
func (p *Process) moveAssistCount(running *origin.Origin, former string) {
	byteCount := max(running.Status().AssistBytes, p.assistCounts.getByteCounts()[former])
	p.raiseAssistCounts(map[string]int64{running.GetAddress(): byteCount, movedKeyPrefix + former: byteCount})
}

func (p *Process) raiseAssistCounts(reported map[string]int64) {
	counts := &p.assistCounts
	counts.mutex.Lock()
	defer counts.mutex.Unlock()
	byteCounts := maps.Collect(maps.All(counts.byteCounts)) // It may be nil.
	for key, byteCount := range reported {
		if byteCount > byteCounts[key] {
			byteCounts[key] = byteCount
		}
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
	byteCounts := p.assistCounts.getByteCounts()
	for address, byteCount := range byteCounts {
		if catalog.FindShare(current.Origins, address) == 0 {
			byteCount -= byteCounts[movedKeyPrefix+address]
		}
		if address != p.roles[0].getAddress() && !strings.HasPrefix(address, movedKeyPrefix) {
			excessBytes += max(byteCount-int64(float64(current.AssistLimit)*catalog.FindShare(current.Origins, address)/shareSum), 0)
		}
	}
	return excessBytes
}
