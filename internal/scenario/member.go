package scenario

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
)

// Behavior is the way a member treats the protocol.
type Behavior string

// The behaviors.
const (
	Honest         Behavior = ""
	FreeRider      Behavior = "free-rider"      // takes, never gives, and seeks new strangers
	Staller        Behavior = "staller"         // stops sending in the middle of a swap
	Corrupter      Behavior = "corrupter"       // sends blocks that fail verification
	HoldingsLiar   Behavior = "holdings-liar"   // announces pieces that it lacks
	CounterLiar    Behavior = "counter-liar"    // states false pair counters
	RateLiar       Behavior = "rate-liar"       // overstates its upload rate
	StarvationLiar Behavior = "starvation-liar" // always tells the origin that it is starved
	NeedLiar       Behavior = "need-liar"       // overstates its shortfall at the deadline
	LagLiar        Behavior = "lag-liar"        // uploads nothing, and poses as a stranded member
	Wiper          Behavior = "wiper"           // discards its ledger and device key
	LateDefector   Behavior = "late-defector"   // earns trust, then stops giving
	Withholder     Behavior = "withholder"      // never offers pieces assigned by the origin
)

// Misbehaviors lists every Behavior except Honest.
func Misbehaviors() []Behavior {
	return []Behavior{
		FreeRider, Staller, Corrupter, HoldingsLiar, CounterLiar,
		RateLiar, StarvationLiar, NeedLiar, LagLiar, Wiper, LateDefector, Withholder,
	}
}

// UploadsNothing reports whether b sends no data to a partner or an origin.
func (b Behavior) UploadsNothing() bool { return b == FreeRider || b == Wiper || b == LagLiar }

// NATType is the kind of router in front of a member.
type NATType uint8

// The NAT types.
const (
	NATNone NATType = iota
	NATPortPreserving
	NATSymmetric
	NATUDPBlocked
)

// String returns the name that scenario files and reports use.
func (n NATType) String() string {
	return [...]string{"reachable", "port_preserving", "symmetric", "udp_blocked"}[n]
}

// Never is the End of an Interval that does not end.
const Never = time.Duration(math.MaxInt64)

// Interval is the time range [Start, End).
type Interval struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

// Contains reports whether instant is in the interval.
func (i Interval) Contains(instant time.Duration) bool {
	return i.Start <= instant && instant < i.End
}

// Member is the plan of one member.
type Member struct {
	// Index is the member's position in Plan.Members.
	Index int
	// Class is an index into Scenario.Links.
	Class int
	// Upload and Download are wire rates in bytes per second. Download is
	// +Inf on a link without a limit.
	Upload, Download float64
	// Delay is added to every packet that the member sends, so the round-trip
	// time of a pair is the sum of its two delays.
	Delay time.Duration
	// Region counts from 1.
	Region int
	NAT    NATType
	// Router counts from 1 and is zero for a reachable member. Members with
	// the same Router share one public address.
	Router int
	// RouterClass is an index into NAT.ListClasses if Router is not zero.
	RouterClass int
	HasIPv6     bool
	Behavior    Behavior
	Viewer      bool
	// DeclinesDonation is the member's setting of the same name.
	DeclinesDonation bool
	Arrival          time.Duration
	// Downtime lists the faults during which the member is not online, ordered
	// by Start. They can overlap.
	Downtime []Interval
	// OfflineHours holds the recurring part of Downtime, each with the member's own Start.
	OfflineHours []Offline
}

// BuildSchedule returns the member's OfflineHours for a run that begins at start.
func (m *Member) BuildSchedule(start time.Time) (schedule completion.Schedule) {
	for _, offline := range m.OfflineHours {
		schedule = append(schedule, completion.Absence{
			Start: start.Add(time.Duration(offline.Start)), Duration: time.Duration(offline.Duration), Period: time.Duration(offline.Period),
		})
	}
	return schedule
}

// ID returns the member's number in the operator's roster.
func (m *Member) ID() identity.MemberID { return identity.MemberID(m.Index + 1) }

// Node returns the member as a fault target.
func (m *Member) Node() Node { return Node{Role: RoleMember, Index: m.Index} }

// OnlineTime returns the time between the member's arrival and end that lies
// neither in its Downtime nor in an unplanned interval.
func (m *Member) OnlineTime(end time.Duration, unplanned ...Interval) time.Duration {
	downtime := m.Downtime
	if len(unplanned) > 0 {
		downtime = slices.Concat(downtime, unplanned)
		slices.SortFunc(downtime, func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) })
	}
	var online time.Duration
	cursor := m.Arrival
	for _, interval := range downtime {
		online += max(0, min(interval.Start, end)-cursor)
		cursor = max(cursor, interval.End)
	}
	return online + max(0, end-cursor)
}
