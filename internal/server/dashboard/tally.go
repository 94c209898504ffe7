package dashboard

import (
	"slices"

	"pollen/internal/protocol/wire"
)

// listedKeyCount keys of a counter are found without hashing.
const listedKeyCount = 16

// counter counts keys of which there are usually few. Its zero value is empty.
type counter[K comparable] struct {
	keys   []K
	counts [listedKeyCount]int
	others map[K]int
}

func (c *counter[K]) addKey(key K) {
	switch index := slices.Index(c.keys, key); {
	case index >= 0:
		c.counts[index]++
	case len(c.keys) < listedKeyCount:
		c.counts[len(c.keys)], c.keys = 1, append(c.keys, key)
	case c.others == nil:
		c.others = map[K]int{key: 1}
	default:
		c.others[key]++
	}
}

func (c *counter[K]) addTo(sums map[K]int) {
	for index, key := range c.keys {
		sums[key] += c.counts[index]
	}
	for key, count := range c.others {
		sums[key] += count
	}
}

// tally is what one goroutine has counted of a view. The fields that Summary has too mean the same.
type tally struct {
	completedCount, onlineCount, stalledCount, sessionCount, restrictedCount int
	verdictMemberCount, onTimeCount, unknownCount                            int
	// absentCount has the persons that have not joined and were not on time.
	absentCount int
	histogram   [histogramBinCount]int
	live        liveTally
	fallbacks   fallbackCounts
	versions    versionTally

	statuses                 counter[Status]
	causes, clients, sources counter[string]
	keyReports               counter[keyReport]
	confirmations            counter[confirmation]
	// knownTimes has the finish times of the members that hold every piece. tallyMembers sorts it.
	knownTimes []int64
	future     estimator
}

// tallyMembers returns one tally for each worker. Each starts with a copy of future, which has no members.
func (v *view) tallyMembers(future estimator) []*tally {
	tallies, indexes := make([]*tally, countWorkers()), v.listBlocks()
	for worker := range tallies {
		tallies[worker] = &tally{future: future}
	}
	holderSets, groups := listDistinct(v.holders), listEmbargoGroups(v.job.Catalog)
	runTasks(len(tallies), len(indexes), func(worker, position int) { tallies[worker].addBlock(v, indexes[position], holderSets, groups) })
	runTasks(len(tallies), len(tallies), func(_, worker int) { slices.Sort(tallies[worker].knownTimes) })
	return tallies
}

// addBlock takes the distinct audiences of the takedowns and of the embargoes.
func (t *tally) addBlock(v *view, index blockIndex, holderSets []*holderSet, groups []string) {
	current, isHolder, isInGroup := v.job.Catalog, make([]blockFlags, len(holderSets)), make([]blockFlags, len(groups))
	for position, holders := range holderSets {
		isHolder[position] = convertToFlags(holders.members, index)
	}
	for position, group := range groups {
		isInGroup[position] = convertToFlags(current.Groups[group], index)
	}
	v.visitBlock(index, true, func(entry *memberEntry) {
		t.addOutcome(entry)
		for position, holders := range holderSets {
			if holders.hasMember(entry, &isHolder[position], current) {
				t.confirmations.addKey(v.describeConfirmation(entry, holders))
			}
		}
		record := entry.record
		if record == nil {
			return
		}
		if !entry.isInherited {
			t.sources.addKey(record.source)
		}
		if entry.isRevoked {
			return
		}
		for position, group := range groups {
			if group == "" || isInGroup[position][entry.member%blockSize] {
				t.keyReports.addKey(keyReport{group, record.Report.Keys, record.Report.EmbargoList, record.isOnline()})
			}
		}
		t.versions.addMember(entry.member, record, current.GetRollout())
		if t.addDevice(record); entry.isInAudience {
			t.addMember(v, entry)
		} else if entry.outcome != "" { // It has left the group since the deadline.
			if _, result := v.assessMember(entry); result.isAtRisk {
				t.causes.addKey(result.cause)
			}
		}
	})
}

func (t *tally) addOutcome(entry *memberEntry) {
	if entry.outcome == "" {
		return
	}
	t.verdictMemberCount++
	t.onTimeCount += countIf(entry.outcome == OutcomeOnTime)
	t.unknownCount += countIf(entry.outcome == OutcomeUnknown)
	t.absentCount += countIf(entry.record == nil && entry.outcome != OutcomeOnTime && !entry.isRevoked)
}

// addDevice counts what depends on no pack.
func (t *tally) addDevice(record *memberRecord) {
	if record.isOnline() {
		t.sessionCount++
		t.restrictedCount += countIf(record.Reachability.LacksUDP())
	}
	t.live.addReport(&record.Report, record.isOnline())
}

// addMember takes an unrevoked member of the audience that has joined.
func (t *tally) addMember(v *view, entry *memberEntry) {
	record, result := v.assessMember(entry)
	t.clients.addKey(record.getClientVersion())
	if t.statuses.addKey(result.status); result.isAtRisk {
		t.causes.addKey(result.cause)
	}
	if result.hasCompleted() {
		t.completedCount++
		t.knownTimes = append(t.knownTimes, result.finishTime)
	} else {
		t.histogram[min(int(result.progress)*histogramBinCount/wire.FullProgress, histogramBinCount-1)]++
	}
	if result.status == StatusProbablyComplete || result.status == StatusVerifying {
		t.knownTimes = append(t.knownTimes, v.now+1)
	}
	t.fallbacks.addMember(v.job, record, result)
	t.onlineCount += countIf(record.isOnline())
	t.stalledCount += countIf(result.status == StatusStalled && record.Report.Stall != wire.StallUserPaused)
	t.future.addMember(entry.member, record, result)
}

// addTally adds the counts that have a field in s.
func (s *Summary) addTally(t *tally) {
	s.CompletedCount += t.completedCount
	s.OnlineCount += t.onlineCount
	s.stalledCount += t.stalledCount
	s.sessionCount += t.sessionCount
	s.restrictedCount += t.restrictedCount
	s.VerdictMemberCount += t.verdictMemberCount
	s.OnTimeCount += t.onTimeCount
	s.UnknownCount += t.unknownCount
	for bin, count := range t.histogram {
		s.Histogram[bin] += count
	}
	s.live.addTally(t.live)
	s.Live = s.live.summarize()
	s.addFallbacks(t.fallbacks)
	t.statuses.addTo(s.StatusCounts)
	t.causes.addTo(s.CauseCounts)
	t.clients.addTo(s.ClientCounts)
}
