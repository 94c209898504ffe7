package dashboard

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const stateFormatVersion = 2

type savedState struct {
	FormatVersion    int                                             `cbor:"1,keyasint"`
	Members          map[identity.MemberID]*memberRecord             `cbor:"2,keyasint"`
	EgressBytes      int64                                           `cbor:"3,keyasint,omitempty"` // only in format 1
	EgressCurve      []Point                                         `cbor:"4,keyasint"`
	Absences         map[identity.MemberID]timeRange                 `cbor:"5,keyasint,omitempty"`
	Releases         map[string]timeRange                            `cbor:"6,keyasint,omitempty"`
	NamedCompletions map[identity.MemberID]map[uint32]packCompletion `cbor:"7,keyasint,omitempty"`
	// ReportTimes has the reportedMilli of each member. A file without it is of an earlier release.
	ReportTimes     map[identity.MemberID]int64             `cbor:"8,keyasint"`
	LossTimes       map[identity.MemberID]map[uint32]int64  `cbor:"9,keyasint,omitempty"`
	HasLostReports  bool                                    `cbor:"10,keyasint,omitempty"`
	OtherEgress     otherEgress                             `cbor:"11,keyasint,omitempty"`
	Outcomes        deadlineOutcomes                        `cbor:"12,keyasint,omitempty"`
	ConclusiveTimes map[identity.MemberID]int64             `cbor:"13,keyasint,omitempty"`
	Clock           clockMonitor                            `cbor:"14,keyasint"`
	Successors      map[identity.MemberID]identity.MemberID `cbor:"16,keyasint,omitempty"`
	Audiences       map[uint32]deadlineAudience             `cbor:"17,keyasint,omitempty"`
	UndatedTimes    map[identity.MemberID]int64             `cbor:"18,keyasint,omitempty"`
	// FileID is the file's own disk.ReadFileID. A copy may lack members that joined after it was made.
	FileID       string       `cbor:"19,keyasint,omitempty"`
	Observations observations `cbor:"20,keyasint,omitempty"`
	// FirstStartTime, in Unix seconds, is only in a file without FirstStart.
	FirstStartTime int64                                            `cbor:"21,keyasint,omitempty"`
	FirstStart     observationTime                                  `cbor:"22,keyasint"`
	WithdrawnPacks map[identity.MemberID]map[uint32]wire.PackReport `cbor:"23,keyasint,omitempty"`
}

// Save durably replaces the state file. Calls must not overlap with Run.
func (d *Dashboard) Save() error {
	if err := os.MkdirAll(filepath.Dir(d.config.StatePath), 0o700); err != nil {
		return err
	}
	fileID, err := disk.ReadReplacementID(disk.OS{}, d.config.StatePath, 0o600)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	state := savedState{
		FormatVersion: stateFormatVersion, Members: d.members, EgressCurve: d.egressCurve, Releases: d.releases, HasLostReports: d.hasLostReports,
		OtherEgress: d.egress, Outcomes: d.outcomes, Clock: d.clock, Successors: d.successors, ConclusiveTimes: map[identity.MemberID]int64{},
		Absences: map[identity.MemberID]timeRange{}, NamedCompletions: map[identity.MemberID]map[uint32]packCompletion{},
		Audiences: d.audiences, UndatedTimes: map[identity.MemberID]int64{}, FileID: fileID, Observations: d.observations, FirstStart: d.firstStartTime,
		WithdrawnPacks: map[identity.MemberID]map[uint32]wire.PackReport{},
		ReportTimes:    map[identity.MemberID]int64{}, LossTimes: map[identity.MemberID]map[uint32]int64{},
	}
	for member, record := range d.members {
		state.ReportTimes[member], state.ConclusiveTimes[member] = record.reportedMilli, record.conclusiveTime
		if record.absence != (timeRange{}) {
			state.Absences[member] = record.absence
		}
		if len(record.namedCompletions) > 0 {
			state.NamedCompletions[member] = record.namedCompletions
		}
		if record.undatedTime != 0 {
			state.UndatedTimes[member] = record.undatedTime
		}
		if len(record.withdrawnPacks) > 0 {
			state.WithdrawnPacks[member] = record.withdrawnPacks
		}
		if len(record.lossTimes) > 0 {
			state.LossTimes[member] = record.lossTimes
		}
	}
	data, err := cbor.Marshal(state)
	d.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("encode the dashboard state: %w", err)
	}
	return disk.WriteFile(d.config.StatePath, data, 0o600)
}

// loadState renames a file that it cannot load, so that Save does not overwrite it.
func (d *Dashboard) loadState() error {
	data, err := os.ReadFile(d.config.StatePath)
	if errors.Is(err, fs.ErrNotExist) {
		data, err = os.ReadFile(d.config.FormerStatePath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		d.hasLostReports, d.firstStartTime = d.config.MayHaveServed, d.readObservationTime()
		return nil
	}
	if err == nil {
		err = d.restoreState(data)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("load %s: %w", d.config.StatePath, err), os.Rename(d.config.StatePath, d.config.StatePath+".damaged"))
	}
	return nil
}

func (d *Dashboard) restoreState(data []byte) error {
	// The decoder checks lengths against the data before it allocates.
	decoder, err := cbor.DecOptions{MaxMapPairs: math.MaxInt32}.DecMode()
	if err != nil {
		return err
	}
	var state savedState
	if err := decoder.Unmarshal(data, &state); err != nil {
		return err
	}
	if state.FormatVersion < 1 || state.FormatVersion > stateFormatVersion {
		return fmt.Errorf("format version is %d, expected 1 to %d", state.FormatVersion, stateFormatVersion)
	}
	current := d.config.GetJob(nil).Catalog
	for member, record := range state.Members {
		if record == nil || record.Report.Validate() != nil || !state.Absences[member].isValidAbsence() {
			return fmt.Errorf("the record of member %d is invalid", member)
		}
		record.namedCompletions, record.lossTimes, record.reportedMilli = state.NamedCompletions[member], state.LossTimes[member], state.ReportTimes[member]
		record.conclusiveTime, record.undatedTime, record.withdrawnPacks = state.ConclusiveTimes[member], state.UndatedTimes[member], state.WithdrawnPacks[member]
		if state.ReportTimes == nil {
			record.migrateReport(current)
		}
		record.absence, record.statedSchedule = state.Absences[member], buildStatedSchedule(&record.Report, d.config.Now().Unix())
	}
	maps.Copy(d.members, state.Members)
	maps.Copy(d.successors, state.Successors)
	for member, record := range d.members {
		if _, hasSuccessor := d.successors[member]; record.Report.LocationID != 0 && !hasSuccessor {
			d.locationMembers[record.Report.LocationID] = member
		}
	}
	firstStartMilli := state.FirstStartTime * 1000
	d.firstStartTime = cmp.Or(state.FirstStart, observationTime{Milli: firstStartMilli, OriginalMilli: firstStartMilli})
	maps.Copy(d.audiences, state.Audiences)
	maps.Copy(d.releases, state.Releases)
	maps.Copy(d.outcomes, state.Outcomes)
	maps.Copy(d.observations.Versions, state.Observations.Versions)
	maps.Copy(d.observations.Takedowns, state.Observations.Takedowns)
	d.egressCurve, d.hasLostReports, d.egress, d.clock = state.EgressCurve, state.HasLostReports, state.OtherEgress, state.Clock
	isOriginal := func(path string) bool { hasID, err := disk.HasFileID(path, state.FileID); return hasID && err == nil }
	if state.FileID != "" && !isOriginal(d.config.StatePath) && !isOriginal(d.config.FormerStatePath) {
		d.hasLostReports = true
	}
	if state.EgressBytes > 0 {
		d.config.AdoptEgressCount(state.EgressBytes)
	}
	return nil
}

// migrateReport converts the record of an earlier release, in which a member that was starting kept
// its completion but not its state.
func (r *memberRecord) migrateReport(current *catalog.Catalog) {
	convertState := func(pack wire.PackReport) wire.MemberState {
		if pack.Content == 0 && !isFinished(pack) && r.getCompletion(pack.Pack).Content != 0 {
			return wire.StateComplete
		}
		return pack.State
	}
	for index, other := range r.Report.OtherPacks {
		r.Report.OtherPacks[index].State = convertState(other)
	}
	r.Report.State, r.reportedMilli = convertState(describeCurrentPack(&r.Report)), r.LastSeen*1000
	fillListChecksums(&r.Report, current)
}
