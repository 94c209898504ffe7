package server

import (
	"cmp"
	"context"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/migrations/serverfiles"
	"pollen/internal/origin"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	assistCountsFileName = "assist"
	// countInterval is shorter than the time between two polls.
	countInterval = time.Second
)

// assistCounts has the highest wire.ServerStatus.AssistBytes of each origin, by name. That of
// this origin's name may include a predecessor's. It also has the baseline of each statement.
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

func (p *Process) loadAssistCounts() map[string]int64 {
	byteCounts := loadRecord[map[string]int64](p.config.Host.FS(), p.getAssistCountsPath())
	serverfiles.ConvertAssistCounts(byteCounts, p.config.Directory.Catalog().Origins)
	return byteCounts
}

// followOtherServers records what the other servers report, until ctx is done or checkOwnEntry fails.
func (p *Process) followOtherServers(ctx context.Context) (err error) {
	for err == nil && wait.Sleep(ctx, countInterval) {
		if err = p.checkOwnEntry(ctx); err == nil {
			p.recordPolledCounts()
		}
		if running := p.origin.Load(); running != nil {
			p.recordOwnAssist(running)
			running.SetOtherLargeSwarms(p.listOtherLargeSwarms())
		}
	}
	return err
}

func (p *Process) listOtherLargeSwarms() (contents []wire.ContentID) {
	for _, result := range p.replica.ListResults() {
		if result.Status != nil && result.Status.ProcessID != p.id {
			contents = append(contents, result.Status.LargeSwarms...)
		}
	}
	return contents
}

// detectOriginRestart ignores a result that is no answer of an origin.
func (p *Process) detectOriginRestart(result catalogsync.Result) {
	if result.Server.Role != identity.RoleOrigin || result.Status == nil {
		return
	}
	if formerID, isKnown := p.originProcessIDs.Swap(result.Server.Address, result.Status.ProcessID); isKnown && formerID != result.Status.ProcessID {
		p.originRestarted.Notify()
	}
}

func (p *Process) recordPolledCounts() {
	for _, result := range p.replica.ListResults() {
		p.detectOriginRestart(result)
		p.recordCounts(result.Server, result.Status)
	}
}

// recordCounts keeps what another server has spent of the total and of the assist limit. status may be nil.
func (p *Process) recordCounts(server catalogsync.Server, status *wire.ServerStatus) {
	if status == nil || status.ProcessID == p.id {
		return
	}
	if p.config.Origin != nil {
		p.account.RecordOtherCount(status.Account, status.SentBytes)
		for account, sentBytes := range status.OtherSentBytes {
			p.account.RecordOtherCount(account, sentBytes)
		}
	}
	reported := maps.Collect(maps.All(status.OtherAssistBytes)) // A coordinator has those of the origin beside it.
	if name := cmp.Or(status.OriginName, server.Address); server.Role == identity.RoleOrigin {
		reported[name] = max(reported[name], status.AssistBytes)
	}
	p.raiseAssistCounts(reported)
}

// recordOwnAssist also records, at the first origin, the sum of all counts when it first sees a statement of the operator.
func (p *Process) recordOwnAssist(running *origin.Origin) {
	p.raiseAssistCounts(map[string]int64{p.roles[0].getName(): running.Status().AssistBytes})
	current, byteCounts := p.config.Directory.Catalog(), p.assistCounts.getByteCounts()
	if key := current.EgressStart.FormatBaselineKey(); current.EgressStart.StatementTime != 0 && current.Origins[0].Address == p.getOriginAddress() {
		if _, isRecorded := byteCounts[key]; !isRecorded {
			p.raiseAssistCounts(map[string]int64{key: sumAssistCounts(byteCounts)})
		}
	}
}

func (p *Process) raiseAssistCounts(reported map[string]int64) {
	counts := &p.assistCounts
	counts.mutex.Lock()
	defer counts.mutex.Unlock()
	byteCounts, current := map[string]int64{}, p.config.Directory.Catalog()
	for _, source := range []map[string]int64{counts.byteCounts, reported, current.EgressStart.ListMinAssistCounts()} {
		for name, byteCount := range source {
			if strings.HasPrefix(name, catalog.BaselineKeyPrefix) {
				byteCounts[name] = max(byteCounts[name], byteCount)
			} else if entry, _ := current.FindServerEntry(identity.RoleOrigin, name); byteCount > byteCounts[entry.Name] { // The entry may have been given a name.
				byteCounts[entry.Name] = byteCount
			}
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
		running.RaiseAssistCount(byteCounts[p.roles[0].getName()])
		running.ReapplyCatalog()
	}
}

// sumAssistCounts returns the sum of the origins' counts in byteCounts.
func sumAssistCounts(byteCounts map[string]int64) (sum int64) {
	for name, byteCount := range byteCounts {
		if !strings.HasPrefix(name, catalog.BaselineKeyPrefix) {
			sum += byteCount
		}
	}
	return sum
}

// computeAssistOffset returns what the other origins have spent on assist. The operator's statement in current replaces all that was spent before it.
func (p *Process) computeAssistOffset(current *catalog.Catalog) int64 {
	byteCounts := p.assistCounts.getByteCounts()
	offset := sumAssistCounts(byteCounts) - byteCounts[p.roles[0].getName()]
	if start := current.EgressStart; start.StatementTime != 0 {
		offset += start.AssistBytes - byteCounts[start.FormatBaselineKey()]
	}
	return offset
}
