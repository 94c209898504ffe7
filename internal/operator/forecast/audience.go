package forecast

import (
	"bytes"
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/platform/textfile"
	"pollen/internal/scenario"
)

//go:embed households.toml
var householdsText []byte

// householdsDeadline is the time to which the crash count in householdsText refers.
const householdsDeadline = 36 * time.Hour

// maxFaultsPerMember bounds the time and memory of a forecast. Households have 46 in 1,000 hours.
const maxFaultsPerMember = 100

// HouseholdsAssumption describes the audience that LoadHouseholds returns.
const HouseholdsAssumption = "a household audience: uplinks of 1 to 200 Mbit/s, half of the members start 1 to 16 hours late, " +
	"and half switch off for 9 or 16 hours a day"

// LoadHouseholds returns the audience that is assumed unless the operator describes another.
func LoadHouseholds() *scenario.Scenario { return mustParseAudience(householdsText) }

// AudienceFileName is the file in the operator's directory that describes the members unless a command is given another.
const AudienceFileName = "audience.toml"

// LoadAudience returns the audience in the file at path and what it assumes. With an empty path it reads AudienceFileName
// in directory, and assumes households if that is absent.
func LoadAudience(directory, path string, deadline time.Duration) (_ *scenario.Scenario, assumptions []string, _ error) {
	isOptional, path := path == "", cmp.Or(path, filepath.Join(directory, AudienceFileName))
	text, err := textfile.ReadFile(path, textfile.MaxTOMLSize)
	if isOptional && errors.Is(err, fs.ErrNotExist) {
		return LoadHouseholds(), []string{HouseholdsAssumption}, nil
	}
	if err != nil {
		return nil, nil, err
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, nil, fmt.Errorf("%s is empty; describe the members in it, or omit it to assume households", path)
	}
	audience, err := ParseAudience(path, text, deadline)
	if err != nil {
		return nil, nil, err
	}
	return audience, ListAssumptions(audience), nil
}

func mustParseAudience(text []byte) *scenario.Scenario {
	audience, err := ParseAudience("built-in audience", text, householdsDeadline)
	if err != nil {
		panic(err)
	}
	return audience
}

// ParseAudience reads the links, arrivals, offline hours, crashes and NAT types of the members from
// the text of a scenario file. ListAssumptions describes what replaces the parts that it omits.
func ParseAudience(path string, text []byte, deadline time.Duration) (*scenario.Scenario, error) {
	overrides := []string{fmt.Sprint("members=", sampleSize), `pack.size="1TB"`} // Any valid size: a Release supplies the real one.
	audience, err := scenario.Parse(path, text, append(overrides, fmt.Sprintf("deadline=%q", deadline))...)
	if err != nil {
		return nil, err
	}
	if stated, err := scenario.Parse(path, text, overrides...); err == nil { // The file has the deadline to which its crash count refers.
		audience.Crashes.PerMember *= float64(deadline) / float64(stated.Deadline)
	}
	if count := audience.EstimateFaultCount() / sampleSize; count > maxFaultsPerMember {
		return nil, fmt.Errorf("%s has %.0f crashes, faults and offline periods for each member before the deadline, and a forecast takes at most %d; merge the short ones",
			path, count, maxFaultsPerMember)
	}
	return audience, nil
}

// ListAssumptions describes the parts of audience that have their optimistic defaults.
func ListAssumptions(audience *scenario.Scenario) (assumptions []string) {
	if slices.Equal(audience.Links, mustParseAudience(nil).Links) {
		assumptions = append(assumptions, "uplinks of 5 to 200 Mbit/s")
	}
	if len(audience.Arrivals) == 0 {
		assumptions = append(assumptions, "that every member starts at the release")
	}
	if len(audience.Offline) == 0 {
		assumptions = append(assumptions, "that no member switches its computer off")
	}
	return assumptions
}
