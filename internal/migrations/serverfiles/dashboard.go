package serverfiles

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// formerState has the fields of formats 1 and 2 that format 3 lacks. Times are Unix seconds.
type formerState struct {
	Members map[identity.MemberID]struct {
		_            struct{} `cbor:",toarray"`
		Report       wire.Report
		Reachability wire.Reachability
		LastSeen     int64
		// These are the formerCompletion of the default pack.
		CompletionTime   int64
		CompletedContent wire.ContentID
	} `cbor:"2,keyasint"`
	EgressBytes      int64                                             `cbor:"3,keyasint"`
	Absences         map[identity.MemberID][2]int64                    `cbor:"5,keyasint"`
	NamedCompletions map[identity.MemberID]map[uint32]formerCompletion `cbor:"7,keyasint"`
	ReportedMillis   map[identity.MemberID]int64                       `cbor:"8,keyasint"`
	LossTimes        map[identity.MemberID]map[uint32]int64            `cbor:"9,keyasint"`
	HasLostReports   bool                                              `cbor:"10,keyasint"`
	// Outcomes has the last version before each deadline and, once a correction has followed, who had it in time.
	Outcomes map[uint32]struct {
		_        struct{} `cbor:",toarray"`
		Deadline int64
		Content  wire.ContentID
		OnTime   map[identity.MemberID]bool
	} `cbor:"12,keyasint"`
	Audiences map[uint32]struct {
		Deadline int64           `cbor:"1,keyasint"`
		Group    string          `cbor:"2,keyasint"`
		Members  cbor.RawMessage `cbor:"3,keyasint"`
	} `cbor:"17,keyasint"`
	// UndatedTimes has, for a member, a time at which its completions were found after the reports had been lost.
	UndatedTimes map[identity.MemberID]int64 `cbor:"18,keyasint"`
}

type formerCompletion struct {
	_       struct{} `cbor:",toarray"`
	Time    int64
	Content wire.ContentID
}

// DashboardPack is the current version of a published pack.
type DashboardPack struct {
	Key                 uint32
	Group               string
	Version             uint64
	Content             wire.ContentID
	Published, Deadline time.Time
}

// ConvertDashboardState returns a dashboard's state of format 1 or 2 in format 3, and the egress count that only format 1 has.
// Completions become periods that need no receipt, and a deadline that had passed when data was saved keeps its verdict.
func ConvertDashboardState(data []byte, current *catalog.Catalog, packs []DashboardPack, now time.Time) (converted []byte, egressBytes int64, err error) {
	var former formerState
	state := dashboardState{Members: map[identity.MemberID]*memberRecord{}, Deadlines: map[uint32]*deadlineRecord{}}
	if err := cmp.Or(stateDecoder.Unmarshal(data, &former), stateDecoder.Unmarshal(data, &state.unchangedFields)); err != nil {
		return nil, 0, err
	}
	saveTime := int64(0)
	for _, point := range state.EgressCurve {
		saveTime = max(saveTime, point[0])
	}
	for member, stored := range former.Members {
		record := &memberRecord{
			Report: stored.Report, Reachability: stored.Reachability, JoinTime: stored.LastSeen, LastSeen: stored.LastSeen,
			ReportedMilli: cmp.Or(former.ReportedMillis[member], stored.LastSeen*1000), Absence: former.Absences[member], Periods: map[uint32][]keptPeriod{},
		}
		report := &record.Report
		report.TakedownList = cmp.Or(report.TakedownList, current.ComputeTakedownChecksum(report.Takedowns))
		report.EmbargoList = cmp.Or(report.EmbargoList, current.ComputeEmbargoChecksum(report.Keys))
		report.HasExited, state.Members[member], saveTime = true, record, max(saveTime, stored.LastSeen)
	}
	for _, pack := range packs {
		if state.Deadlines[pack.Key], err = former.convertDeadline(current, pack, saveTime); err != nil {
			return nil, 0, fmt.Errorf("convert the deadline of pack %d: %w", pack.Key, err)
		}
		former.addPeriods(&state, current, pack, saveTime)
	}
	state.FormatVersion, state.Clock.Milli = 3, saveTime*1000
	state.Coverage.Gaps = [][2]int64{{min(saveTime, now.Unix()), max(saveTime, now.Unix())}}
	if former.HasLostReports {
		state.Coverage.Gaps[0][0] = 0
	}
	state.Coverage.Sources = map[string]sourceRecord{}
	for _, address := range current.Coordinators { // Without a record, all time is a gap until the coordinator's first page.
		state.Coverage.Sources[address] = sourceRecord{Time: min(saveTime, now.Unix())}
	}
	converted, err = cbor.Marshal(state)
	return converted, former.EgressBytes, err
}

func (f *formerState) convertDeadline(current *catalog.Catalog, pack DashboardPack, saveTime int64) (*deadlineRecord, error) {
	deadline, outcome := pack.Deadline.Unix(), f.Outcomes[pack.Key]
	members, group := current, pack.Group
	if audience := f.Audiences[pack.Key]; audience.Deadline == deadline {
		members, group = &catalog.Catalog{Takedowns: current.Takedowns}, audience.Group
		if err := stateDecoder.Unmarshal(audience.Members, members); err != nil {
			return nil, err
		}
	}
	terms := &deadlineTerms{Sequence: current.Sequence, Deadline: deadline, Version: pack.Version, Content: pack.Content, Takedowns: map[uint32][]manifest.Digest{}}
	if terms.Audience = slices.Clone(members.Groups[group]); group == "" {
		terms.Audience = slices.Sorted(members.Members())
	}
	terms.Audience = slices.DeleteFunc(terms.Audience, members.IsRevoked)
	for _, takedown := range members.Takedowns {
		if takedown.IsDue(pack.Deadline) || len(takedown.Digests) == 0 {
			terms.Takedowns[takedown.ID] = takedown.Digests
		}
	}
	if pack.Published.After(pack.Deadline) { // The number of the version before this correction was not stored.
		terms.Version, terms.Content = pack.Version-1, outcome.Content
	}
	record := &deadlineRecord{Deadline: deadline}
	if terms.Content == pack.Content || outcome.Deadline == deadline {
		if record.Before = terms; saveTime > deadline {
			record.After = terms
		}
	}
	return record, nil
}

// addPeriods converts each member's completion and loss of pack.
func (f *formerState) addPeriods(state *dashboardState, current *catalog.Catalog, pack DashboardPack, saveTime int64) {
	key, deadline, outcome := pack.Key, pack.Deadline.Unix(), f.Outcomes[pack.Key]
	for member, stored := range f.Members {
		completion := f.NamedCompletions[member][key]
		if key == 0 {
			completion = formerCompletion{Time: stored.CompletionTime, Content: stored.CompletedContent}
		}
		periods, lossTime := []keptPeriod{}, f.LossTimes[member][key]
		addPeriod := func(content wire.ContentID, startTime, lastTime int64) {
			period := wire.Period{ID: math.MaxUint32 - uint32(len(periods)), Pack: key, Content: content, Receipt: wire.Receipt{Time: startTime}, LastTime: lastTime}
			periods = append(periods, keptPeriod{period, true})
		}
		// A member that was seen after a passed deadline keeps its outcome, as does one that had the pack then.
		isUndated := completion.Time != 0 && completion.Time == f.UndatedTimes[member]
		switch {
		case outcome.Deadline == deadline && outcome.OnTime[member] && completion.Content != outcome.Content:
			addPeriod(outcome.Content, deadline, deadline)
		case stored.LastSeen != 0 && !isUndated && (completion.Content == 0 || completion.Time > deadline):
			addPeriod(0, min(stored.LastSeen, deadline), stored.LastSeen)
		}
		if completion.Content != 0 {
			addPeriod(completion.Content, completion.Time, cmp.Or(lossTime, saveTime))
			state.Members[member].addCompletion(&periods[len(periods)-1].Period, current, lossTime != 0)
		}
		if lossTime != 0 {
			addPeriod(0, lossTime, stored.LastSeen)
		}
		state.Members[member].Periods[key] = periods
	}
}

// addCompletion adds the takedowns to held, and its version to a report that was sent while the member started.
func (r *memberRecord) addCompletion(held *wire.Period, current *catalog.Catalog, isLost bool) {
	pack := findPackReport(&r.Report, held.Pack)
	for index, takedown := range current.Takedowns {
		if pack.State == wire.StatePartial && !pack.SkipsFiles && r.Report.Takedowns.Has(index) && len(takedown.Digests) > 0 {
			held.TakedownIDs = append(held.TakedownIDs, takedown.ID)
		}
	}
	if pack.Content != 0 || isLost {
		return
	}
	if pack.Content = held.Content; pack.State != wire.StatePreloaded && !pack.WasComplete {
		pack.State = wire.StateComplete
	}
	if r.Report.Pack == held.Pack {
		r.Report.Content, r.Report.State = pack.Content, pack.State
	}
	for index, other := range r.Report.OtherPacks {
		if other.Pack == held.Pack {
			r.Report.OtherPacks[index] = pack
		}
	}
}

func findPackReport(report *wire.Report, key uint32) wire.PackReport {
	if report.Pack == key {
		return wire.PackReport{Pack: key, Content: report.Content, Progress: report.Progress, State: report.State, WasComplete: report.WasComplete, SkipsFiles: report.SkipsFiles}
	}
	if index := slices.IndexFunc(report.OtherPacks, func(other wire.PackReport) bool { return other.Pack == key }); index >= 0 {
		return report.OtherPacks[index]
	}
	return wire.PackReport{Pack: key}
}
