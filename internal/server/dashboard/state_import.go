package dashboard

import (
	"cmp"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// formerState has the fields of formats 1 and 2 that savedState does not share with them. Times are Unix seconds.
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
	Absences         map[identity.MemberID]timeRange                   `cbor:"5,keyasint"`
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

// importState fills state from data of format 1 or 2. Their completions become periods that need no
// receipt, and a deadline that had passed when data was saved keeps its verdict.
func (d *Dashboard) importState(data []byte, state *savedState) error {
	var former formerState
	if err := stateDecoder.Unmarshal(data, &former); err != nil {
		return err
	}
	next, saveTime := d.config.GetJob(nil), int64(0)
	for _, point := range state.EgressCurve {
		saveTime = max(saveTime, point.Time)
	}
	for member, stored := range former.Members {
		record := &memberRecord{
			Report: stored.Report, Reachability: stored.Reachability, JoinTime: stored.LastSeen, LastSeen: stored.LastSeen,
			ReportedMilli: cmp.Or(former.ReportedMillis[member], stored.LastSeen*1000), Absence: former.Absences[member],
		}
		report := &record.Report
		report.TakedownList = cmp.Or(report.TakedownList, next.Catalog.ComputeTakedownChecksum(report.Takedowns))
		report.EmbargoList = cmp.Or(report.EmbargoList, next.Catalog.ComputeEmbargoChecksum(report.Keys))
		report.HasExited, state.Members[member], saveTime = true, record, max(saveTime, stored.LastSeen)
	}
	for _, job := range d.listJobs(next) {
		if state.Deadlines[job.Pack.Key] == nil {
			if err := former.importPack(state, job, saveTime); err != nil {
				return fmt.Errorf("import pack %q: %w", job.Pack.Name, err)
			}
		}
	}
	state.FormatVersion, state.Clock.Milli = stateFormatVersion, saveTime*1000
	if state.Coverage.Gaps.addRange(saveTime, d.config.Host.WallTime().Unix()); former.HasLostReports {
		state.Coverage.Gaps.addRange(0, saveTime)
	}
	if former.EgressBytes > 0 {
		d.config.AdoptEgressCount(former.EgressBytes)
	}
	return state.checkRecords()
}

// importPack adds the deadline and the periods of the pack of job.
func (f *formerState) importPack(state *savedState, job Job, saveTime int64) error {
	key, deadline := job.Pack.Key, job.Deadline.Unix()
	record, outcome, termsJob := &deadlineRecord{Deadline: deadline}, f.Outcomes[job.Pack.Key], job
	if audience := f.Audiences[key]; audience.Deadline == deadline {
		members := catalog.Catalog{Takedowns: job.Catalog.Takedowns}
		if err := stateDecoder.Unmarshal(audience.Members, &members); err != nil {
			return err
		}
		members.Sequence, termsJob.Catalog, termsJob.Pack.Group = job.Catalog.Sequence, &members, audience.Group
	}
	if job.Published.After(job.Deadline) { // The number of the version before this correction was not stored.
		termsJob.Version, termsJob.Content = job.Version-1, outcome.Content
	}
	if termsJob.Content == job.Content || outcome.Deadline == deadline {
		if record.Before = describeTerms(&termsJob); saveTime > deadline {
			record.After = record.Before
		}
	}
	state.Deadlines[key] = record
	for member, stored := range f.Members {
		completion := f.NamedCompletions[member][key]
		if key == 0 {
			completion = formerCompletion{Time: stored.CompletionTime, Content: stored.CompletedContent}
		}
		periods, lossTime := periodList{}, f.LossTimes[member][key]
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
			state.Members[member].importCompletion(&periods[len(periods)-1].Period, job.Catalog, lossTime != 0)
		}
		if lossTime != 0 {
			addPeriod(0, lossTime, stored.LastSeen)
		}
		state.Members[member].Periods = state.Members[member].Periods.replaceList(key, periods)
	}
	return nil
}

// importCompletion adds the takedowns to held, and its version to a report that was sent while the member started.
func (r *memberRecord) importCompletion(held *wire.Period, current *catalog.Catalog, isLost bool) {
	pack, _ := findPackReport(&r.Report, held.Pack)
	for index, takedown := range current.Takedowns {
		if pack.State == wire.StatePartial && !pack.SkipsFiles && r.Report.Takedowns.Has(index) && len(takedown.Digests) > 0 {
			held.TakedownIDs = append(held.TakedownIDs, takedown.ID)
		}
	}
	if pack.Content != 0 || isLost {
		return
	}
	if pack.Content = held.Content; !isFinished(pack) {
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
