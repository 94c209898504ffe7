package dashboard

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/migrations/serverfiles"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

const (
	stateFormatVersion = 3
	// membersKey is that of savedState.Members.
	membersKey = 30
)

// stateDecoder checks lengths against the data before it allocates.
var stateDecoder, _ = cbor.DecOptions{MaxMapPairs: math.MaxInt32, MaxArrayElements: math.MaxInt32}.DecMode()

// savedState is all that outlasts a restart. Any earlier copy of it is safe to restore, since the coordinators then name the members that it lacks.
type savedState struct {
	FormatVersion int                                 `cbor:"1,keyasint"`
	Members       map[identity.MemberID]*memberRecord `cbor:"30,keyasint"`
	EgressCurve   []Point                             `cbor:"4,keyasint"`
	OtherEgress   otherEgress                         `cbor:"11,keyasint,omitempty"`
	// Releases has the time from the first publication to the deadline, by pack name.
	Releases map[string]timeRange `cbor:"6,keyasint"`
	// Successors has, for a member, the one that has reported next from the location of its last report.
	Successors map[identity.MemberID]identity.MemberID `cbor:"16,keyasint"`
	// Deadlines is by the key of the pack.
	Deadlines map[uint32]*deadlineRecord `cbor:"31,keyasint"`
	Coverage  coverage                   `cbor:"32,keyasint"`
	Takedowns takedownRecords            `cbor:"33,keyasint"`
	Clock     clockReading               `cbor:"34,keyasint"`
	// FirstStartTime, in Unix seconds, is the earliest wire.RecordOrigin.StartTime, or 0 if a coordinator is known to have run before that.
	FirstStartTime int64 `cbor:"35,keyasint,omitempty"`
}

func newSavedState() savedState {
	return savedState{
		FormatVersion: stateFormatVersion, Members: map[identity.MemberID]*memberRecord{}, Releases: map[string]timeRange{},
		Successors: map[identity.MemberID]identity.MemberID{}, Deadlines: map[uint32]*deadlineRecord{}, Coverage: coverage{Sources: map[string]sourceRecord{}},
		Takedowns: takedownRecords{Digests: map[uint32][]manifest.Digest{}, IsIncomplete: map[uint32]bool{}, Audiences: map[string]catalog.MemberSet{},
			Revisions: map[string]audienceRevisions{}},
	}
}

// Save durably replaces the state file. Calls must not overlap with Run.
func (d *Dashboard) Save() error {
	if err := disk.MakeDirectories(d.config.Host.FS(), filepath.Dir(d.config.StatePath), 0o700); err != nil {
		return err
	}
	d.mutex.Lock()
	head, err := cbor.Marshal(d.state)
	records := d.records.takeSnapshot()
	d.mutex.Unlock()
	var data bytes.Buffer
	if err = cmp.Or(err, encodeState(&data, head, records)); err != nil {
		return fmt.Errorf("encode the dashboard state: %w", err)
	}
	return disk.ReplaceFile(d.config.Host.FS(), d.config.StatePath, data.Bytes(), 0o600)
}

// encodeState writes head, an encoded savedState, with records as its Members.
func encodeState(output io.Writer, head []byte, records recordTable) error {
	var fields map[int]cbor.RawMessage
	err, encoder := stateDecoder.Unmarshal(head, &fields), cbor.NewEncoder(output)
	delete(fields, membersKey)
	err = cmp.Or(err, encoder.StartIndefiniteMap())
	for key, value := range fields {
		err = cmp.Or(err, encoder.Encode(key), encoder.Encode(value))
	}
	err = cmp.Or(err, encoder.Encode(membersKey), encoder.StartIndefiniteMap())
	for member, record := range iterateRecords(records) {
		err = cmp.Or(err, encoder.Encode(member), encoder.Encode(record))
	}
	return cmp.Or(err, encoder.EndIndefinite(), encoder.EndIndefinite())
}

// loadState renames a file that it cannot load, so that Save does not overwrite it. The error is fs.ErrNotExist only without a file.
func (d *Dashboard) loadState() error {
	fileSystem, path := d.config.Host.FS(), d.config.StatePath
	if _, err := fileSystem.Lstat(path); errors.Is(err, fs.ErrNotExist) && d.config.FormerStatePath != "" {
		path = d.config.FormerStatePath
	}
	data, err := disk.ReadFile(fileSystem, path, math.MaxInt-bytes.MinRead) // Save has held all of it in memory too.
	if err == nil {
		err = d.restoreState(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("load %s: %w", path, err), fileSystem.Rename(path, path+".damaged"))
	}
	return err
}

func (d *Dashboard) restoreState(data []byte) error {
	state := newSavedState()
	if err := stateDecoder.Unmarshal(data, &state); err != nil {
		return err
	}
	if state.FormatVersion < 1 || state.FormatVersion > stateFormatVersion {
		return fmt.Errorf("format version is %d, expected 1 to %d", state.FormatVersion, stateFormatVersion)
	}
	if err := state.checkRecords(); err != nil {
		return err
	}
	if state.FormatVersion < stateFormatVersion {
		return d.migrateState(data)
	}
	now := d.config.Host.WallTime().Unix()
	for member, record := range state.Members {
		record.deriveFields(now)
		d.records.setValue(member, record)
		if _, hasSuccessor := state.Successors[member]; record.Report.LocationID != 0 && !hasSuccessor {
			d.locationMembers[record.Report.LocationID] = member
		}
	}
	d.recordCount, state.Members = len(state.Members), nil
	d.state = state
	return nil
}

// migrateState is restoreState for an earlier format.
func (d *Dashboard) migrateState(data []byte) error {
	next := d.config.GetJob(nil)
	var packs []serverfiles.DashboardPack
	for _, job := range d.listJobs(next) {
		if !slices.ContainsFunc(packs, func(pack serverfiles.DashboardPack) bool { return pack.Key == job.Pack.Key }) {
			packs = append(packs, serverfiles.DashboardPack{
				Key: job.Pack.Key, Group: job.Pack.Group, Version: job.Version, Content: job.Content, Published: job.Published, Deadline: job.Deadline,
			})
		}
	}
	converted, egressBytes, err := serverfiles.ConvertDashboardState(data, next.Catalog, packs, d.config.Host.WallTime())
	if err != nil {
		return err
	}
	if egressBytes > 0 {
		d.config.AdoptEgressCount(egressBytes)
	}
	return d.restoreState(converted)
}

func (s *savedState) checkRecords() error {
	for member, record := range s.Members {
		if record == nil || record.Report.Validate() != nil || !record.Absence.isValidAbsence() {
			return fmt.Errorf("the record of member %d is invalid", member)
		}
	}
	for key, record := range s.Deadlines {
		if record == nil {
			return fmt.Errorf("the record of the deadline of pack %d is empty", key)
		}
	}
	takedowns := s.Takedowns
	for _, isNil := range []bool{s.Members == nil, s.Releases == nil, s.Successors == nil, s.Deadlines == nil, s.Coverage.Sources == nil,
		takedowns.Digests == nil, takedowns.IsIncomplete == nil, takedowns.Audiences == nil, takedowns.Revisions == nil} {
		if isNil {
			return errors.New("a table is null")
		}
	}
	return nil
}
