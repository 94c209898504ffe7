package dashboard

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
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
}

// Save durably replaces the state file. Calls must not overlap with Run.
func (d *Dashboard) Save() error {
	d.mutex.Lock()
	absences, completions := map[identity.MemberID]timeRange{}, map[identity.MemberID]map[uint32]packCompletion{}
	for member, record := range d.members {
		if record.absence != (timeRange{}) {
			absences[member] = record.absence
		}
		if record.namedCompletions != nil {
			completions[member] = record.namedCompletions
		}
	}
	data, err := cbor.Marshal(savedState{stateFormatVersion, d.members, 0, d.egressCurve, absences, d.releases, completions})
	d.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("encode the dashboard state: %w", err)
	}
	if err := os.MkdirAll(filepath.Dir(d.config.StatePath), 0o700); err != nil {
		return err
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
	for member, record := range state.Members {
		if record == nil || record.Report.Validate() != nil || !state.Absences[member].isValidAbsence() {
			return fmt.Errorf("the record of member %d is invalid", member)
		}
		record.namedCompletions = state.NamedCompletions[member]
		record.absence, record.statedSchedule = state.Absences[member], buildStatedSchedule(&record.Report, d.config.Now().Unix())
	}
	maps.Copy(d.members, state.Members)
	maps.Copy(d.releases, state.Releases)
	d.egressCurve = state.EgressCurve
	if state.EgressBytes > 0 {
		d.config.AdoptEgressCount(state.EgressBytes)
	}
	return nil
}
