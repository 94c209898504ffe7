package forecast

import (
	_ "embed"
	"fmt"
	"slices"
	"time"

	"pollen/internal/testbed/scenario"
)

//go:embed households.toml
var householdsText []byte

// householdsDeadline is the time to which the crash count in householdsText refers.
const householdsDeadline = 36 * time.Hour

// HouseholdsAssumption describes the audience that LoadHouseholds returns.
const HouseholdsAssumption = "a household audience: uplinks of 1 to 200 Mbit/s, half of the members start 1 to 16 hours late, " +
	"and half switch off for 9 or 16 hours a day"

// LoadHouseholds returns the audience that is assumed unless the operator describes another.
func LoadHouseholds() *scenario.Scenario { return mustParseAudience(householdsText) }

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
	return scenario.Parse(path, text, fmt.Sprint("members=", sampleSize), fmt.Sprintf("deadline=%q", deadline),
		`pack.size="1TB"`) // Any valid size: a Release supplies the real one.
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
