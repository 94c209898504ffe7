// Package scenario reads the TOML files that describe a test swarm and expands
// them into a Plan: one record per member and a timeline of faults.
//
// Expansion is a pure function of the scenario and its seed. The simulator,
// the real test bed and every machine of a distributed run therefore derive
// the same Plan without communicating. A Scenario and its Plan are not
// modified after Expand and are safe for concurrent reads.
package scenario

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"pollen/internal/platform/units"
)

// Scenario is the content of a scenario file. Every time is an offset from
// the start of the run, and every share is a fraction of Members.
type Scenario struct {
	// Name is the file name without directory and extension.
	Name    string `toml:"-"`
	Seed    uint64 `toml:"seed"`
	Members int    `toml:"members"`
	// AbsentMembers are invited besides Members, and never arrive.
	AbsentMembers int `toml:"absent_members"`
	// Deadline ends the run. It defaults to the end of the live stream.
	Deadline units.Duration `toml:"deadline"`
	// RequireCompletion makes under 90% complete a violation, however few
	// members are feasible.
	RequireCompletion bool `toml:"require_completion"`
	// Regions divides the members into equal ranges of consecutive indexes.
	Regions      int `toml:"regions"`
	Coordinators int `toml:"coordinators"`
	// ServerMachines is the number of machines of a real run that have the servers and no member. With 0 all have both.
	ServerMachines int `toml:"server_machines"`
	// UnevenSwapsPercent is the operator's setting of the same name.
	UnevenSwapsPercent int `toml:"uneven_swaps_percent"`
	// DecliningShare is the share of members that decline to donate.
	DecliningShare float64 `toml:"declining_share"`
	// Day is the length of a day for members and servers, in a scenario that compresses time. Zero is 24 hours.
	Day units.Duration `toml:"day"`

	Pack        Pack          `toml:"pack"`
	Live        Live          `toml:"live"`
	Viewing     Viewing       `toml:"viewing"`
	Origin      Origin        `toml:"origin"`
	Policy      Policy        `toml:"policy"`
	Network     Network       `toml:"network"`
	Broadcaster Broadcaster   `toml:"broadcaster"`
	Disk        Disk          `toml:"disk"`
	NAT         NAT           `toml:"nat"`
	Links       []Link        `toml:"links"`
	Arrivals    []Arrival     `toml:"arrivals"`
	Offline     []Offline     `toml:"offline"`
	Crashes     Crashes       `toml:"crashes"`
	Faults      []FaultRule   `toml:"faults"`
	Misbehavior []Misbehavior `toml:"misbehavior"`
}

// Pack describes generated files with log-normal sizes.
type Pack struct {
	// Size is zero in a scenario with only a live stream.
	Size  units.Size `toml:"size"`
	Files int        `toml:"files"`
	// Films makes the first files equal in size and, together, 95% of the pack.
	Films int `toml:"films"`
	// OrderedFiles is the number of files, from the first, in the operator's order.
	OrderedFiles int `toml:"ordered_files"`
	// EditionSize, unless it is zero, is the size of a smaller edition that has the same files in the same proportions.
	EditionSize units.Size `toml:"edition_size"`
	// PieceSize is zero to use the size that publishing would choose.
	PieceSize units.Size `toml:"piece_size"`
	// Release, unless it is zero, puts the pack under an embargo until that time. The simulator ignores it.
	Release units.Duration `toml:"release"`
}

// Live describes a generated stream. It starts at Start with PreRoll of chunks
// that are not measured, followed by Duration of chunks that are.
type Live struct {
	// Bitrate is zero in a scenario with only a pack.
	Bitrate units.Rate `toml:"bitrate"`
	// LowerBitrates are those of further renditions.
	LowerBitrates []units.Rate   `toml:"lower_bitrates"`
	Start         units.Duration `toml:"start"`
	PreRoll       units.Duration `toml:"pre_roll"`
	Duration      units.Duration `toml:"duration"`
	ChunkDuration units.Duration `toml:"chunk_duration"`
	// ChunkDeadline is measured from the publication of the chunk.
	ChunkDeadline units.Duration `toml:"chunk_deadline"`
	// SizeSpread varies each chunk's size uniformly by this fraction.
	SizeSpread float64 `toml:"size_spread"`
	// ViewerShare is the share of members that watch.
	ViewerShare float64 `toml:"viewer_share"`
	// MinOnTimeShare is the on_time_share below which a real run has a violation.
	MinOnTimeShare float64 `toml:"min_on_time_share"`
}

// ListRates returns the rate of each rendition in bytes per second, in ascending order.
func (l Live) ListRates() (rates []int64) {
	for _, rate := range append(slices.Sorted(slices.Values(l.LowerBitrates)), l.Bitrate) {
		rates = append(rates, int64(rate))
	}
	return rates
}

// Origin describes the origins, which share Budget equally.
type Origin struct {
	Count  int          `toml:"count"`
	Budget units.Budget `toml:"budget"`
	// Assist spends spare budget on members that would narrowly miss the deadline.
	Assist bool `toml:"assist"`
	// AssistLimit caps the total that Assist spends; zero is no cap.
	AssistLimit units.Size `toml:"assist_limit"`
	// MatchedRescuePercent is the operator's setting of the same name.
	MatchedRescuePercent int `toml:"matched_rescue_percent"`
}

// Matching selects how members are introduced to partners.
type Matching string

// The matching policies.
const (
	MatchingGroups Matching = "grouped" // recursive splitting by upload rate
	MatchingRandom Matching = "random"  // uniformly random introductions
	MatchingFixed  Matching = "fixed"   // one random set that is never replaced
)

// PieceChoice selects which piece a member requests from a partner.
type PieceChoice string

// The piece choice policies.
const (
	PieceChoiceFiles  PieceChoice = "files"
	PieceChoiceRarest PieceChoice = "rarest"
	PieceChoiceRandom PieceChoice = "random"
)

// Policy selects alternatives to the product's scheduling, for comparison.
type Policy struct {
	Matching    Matching    `toml:"matching"`
	PieceChoice PieceChoice `toml:"piece_choice"`
	// Partners overrides the partner count; zero is the product's own.
	Partners   int  `toml:"partners"`
	Rescue     bool `toml:"rescue"`
	LivePacing bool `toml:"live_pacing"`
}

// Network holds the parameters that all links share.
type Network struct {
	// RateScale multiplies the upload and download rates of every link.
	RateScale float64 `toml:"rate_scale"`
	// RoundTrip and Impairment apply to the servers and to links that state none.
	RoundTrip units.Duration `toml:"round_trip"`
	Impairment
	// Queue is the capacity of a link's queue, as time at the link's rate.
	Queue units.Duration `toml:"queue"`
	// GSOSize is the largest segment batch that enters a queue as one unit.
	GSOSize           units.Size `toml:"gso_size"`
	CongestionControl string     `toml:"congestion_control"`
	// Shaped is false to run real processes without rate limits.
	Shaped bool `toml:"shaped"`
	// Portable gives members only the system calls that Windows has.
	Portable bool `toml:"portable"`
	// ForceQUIC puts every pair of members on UDP.
	ForceQUIC bool `toml:"force_quic"`
}

// Disk describes the members' disks.
type Disk struct {
	// FlushDelay is added to every system call that flushes to stable storage.
	FlushDelay units.Duration `toml:"flush_delay"`
}

// Link is one class of access link.
type Link struct {
	// Name labels the class in reports and defaults to its upload rate.
	Name   string     `toml:"name"`
	Share  float64    `toml:"share"`
	Upload units.Rate `toml:"upload"`
	// Download is zero for no limit.
	Download units.Rate `toml:"download"`
	// Spread varies each member's rates uniformly by this fraction.
	Spread float64 `toml:"spread"`
	// RoundTrip is the round-trip time between two members of this class.
	RoundTrip units.Duration `toml:"round_trip"`
	Impairment
}

// Arrival is a wave of members that start uniformly in [Start, Start+Over].
type Arrival struct {
	Share float64        `toml:"share"`
	Start units.Duration `toml:"start"`
	Over  units.Duration `toml:"over"`
}

// Offline shuts members down for Duration once every Period, each beginning
// at its own time in [Start, Start+Over].
type Offline struct {
	Share    float64        `toml:"share"`
	Start    units.Duration `toml:"start"`
	Over     units.Duration `toml:"over"`
	Duration units.Duration `toml:"duration"`
	// Period defaults to 24 hours.
	Period units.Duration `toml:"period"`
}

// Crashes kills members as a Poisson process.
type Crashes struct {
	// PerMember is the expected crash count of a member that runs from time
	// zero to the deadline.
	PerMember float64 `toml:"per_member"`
	// Downtime is the mean; each one is uniform in [0.5, 1.5] times it.
	Downtime units.Duration `toml:"downtime"`
	// PermanentShare is the share of crashes that no restart follows.
	PermanentShare float64 `toml:"permanent_share"`
}

// Misbehavior gives a share of the members a dishonest behavior.
type Misbehavior struct {
	Kind  Behavior `toml:"kind"`
	Share float64  `toml:"share"`
}

// Digest identifies the values of all keys, whatever the file's name or layout.
func (s *Scenario) Digest() string {
	unnamed := *s
	unnamed.Name = ""
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendf(nil, "%#v", unnamed)))
}

// HasPack reports whether the scenario distributes a pack.
func (s *Scenario) HasPack() bool { return s.Pack.Size > 0 }

// HasLive reports whether the scenario broadcasts a stream.
func (s *Scenario) HasLive() bool { return s.Live.Bitrate > 0 }

// BudgetRate returns the budget of all origins together, in bytes per second.
func (s *Scenario) BudgetRate() float64 {
	return float64(s.Origin.Budget.Rate(int64(s.Pack.Size)))
}

// End returns the deadline of the padding chunk that follows the last chunk.
func (l Live) End() time.Duration {
	return time.Duration(l.Start + l.PreRoll + l.Duration + l.ChunkDuration + l.ChunkDeadline)
}
