package scenario

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"pollen/internal/platform/textfile"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
)

// Load reads and validates the scenario file at path. Each override, such as
// "members=40" or "pack.size=10MB", replaces one key of the file.
func Load(path string, overrides ...string) (*Scenario, error) {
	text, err := textfile.ReadFile(path, textfile.MaxTOMLSize)
	if err != nil {
		return nil, err
	}
	return Parse(path, text, overrides...)
}

// Parse is Load for the text of the file at path.
func Parse(path string, text []byte, overrides ...string) (*Scenario, error) {
	s := newDefaultScenario(strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	document, err := textfile.DecodeDocument(path, text, s)
	if err != nil {
		return nil, err
	}
	for _, override := range overrides {
		if err := s.applyOverride(document, override); err != nil {
			return nil, err
		}
	}
	s.applyDerivedDefaults()
	if err := s.validateKeys(validator{document}); err != nil {
		return nil, err
	}
	return s, nil
}

func newDefaultScenario(name string) *Scenario {
	const second = units.Duration(time.Second)
	return &Scenario{
		Name: name, Seed: 1, Regions: 1, Coordinators: 1,
		Pack:    Pack{Files: 1},
		Live:    Live{ChunkDuration: 4 * second, ChunkDeadline: 12 * second, ViewerShare: 1, MinOnTimeShare: 0.5},
		Origin:  Origin{Count: 1, Budget: units.Budget{BytesPerSecond: 20e6}, MatchedRescuePercent: catalog.DefaultMatchedRescuePercent},
		Policy:  Policy{Matching: MatchingGroups, PieceChoice: PieceChoiceFiles, Rescue: true, LivePacing: true},
		Network: Network{RateScale: 1, Queue: second / 10, GSOSize: 32 << 10, CongestionControl: "bbr", Shaped: true},
		NAT:     NAT{Punching: true, PunchSuccess: 1, MembersPerRouter: 1},
		Crashes: Crashes{Downtime: 2 * second},
	}
}

// listStandardLinks returns the classes of a scenario that states none.
func listStandardLinks() []Link {
	const megabit = 1e6 / 8
	return []Link{
		{Upload: 5 * megabit, Share: 0.15},
		{Upload: 10 * megabit, Share: 0.25},
		{Upload: 20 * megabit, Share: 0.35},
		{Upload: 50 * megabit, Share: 0.17},
		{Upload: 200 * megabit, Share: 0.08},
	}
}

// applyOverride decodes "key=value" as one line of TOML. A value that is not
// valid TOML is taken as a string, so a shell user needs no nested quotes.
func (s *Scenario) applyOverride(document *textfile.Document, override string) error {
	key, value, found := strings.Cut(override, "=")
	if !found {
		return fmt.Errorf("override %q has no value; write it like members=40", override)
	}
	if toml.Unmarshal([]byte("value="+value), new(map[string]any)) != nil {
		value = strconv.Quote(value)
	}
	return document.ApplyText(fmt.Sprintf("override %q", override), []byte(key+"="+value), s)
}

func (s *Scenario) applyDerivedDefaults() {
	if s.HasLive() {
		s.Deadline = cmp.Or(s.Deadline, units.Duration(s.Live.End()))
	}
	if len(s.Links) == 0 {
		s.Links = listStandardLinks()
	}
	for index, link := range s.Links {
		s.Links[index].Name = cmp.Or(link.Name, (link.Upload * units.Rate(s.Network.RateScale)).String())
	}
	for index, offline := range s.Offline {
		s.Offline[index].Period = cmp.Or(offline.Period, units.Duration(24*time.Hour))
	}
	for index, rule := range s.Faults {
		s.Faults[index].Role = cmp.Or(rule.Role, RoleMember)
		s.Faults[index].Repeat = cmp.Or(rule.Repeat, 1)
	}
}
