package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pollen/internal/operator/config"
	"pollen/internal/platform/textfile"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// Limits of a scenario.
const (
	MaxMembers  = 1_200_000
	MaxFiles    = 1_000_000
	MaxFaults   = 10_000_000
	MaxDuration = units.Duration(1000 * time.Hour)
)

const (
	minDuration = units.Duration(time.Millisecond)
	// shareTolerance absorbs floating-point error in a sum of shares. It is
	// less than half a member at MaxMembers.
	shareTolerance = 1e-7
)

// validator adds the checks that several tables of a scenario share.
type validator struct{ *textfile.Document }

func requireRange[T cmp.Ordered](v validator, key string, value, minimum, maximum T) {
	v.Require(key, minimum <= value && value <= maximum, "%s is %v; it must be from %v to %v", key, value, minimum, maximum)
}

func requireChoice[T ~string](v validator, key string, value T, choices ...T) {
	v.Require(key, slices.Contains(choices, value), "%s is %q; it must be one of %q", key, value, choices)
}

// requireShares checks the share of each table in the array called key, and
// returns their sum.
func (v validator) requireShares(key string, shares []float64) (sum float64) {
	for index, share := range shares {
		requireRange(v, fmt.Sprintf("%s[%d].share", key, index), share, 0, 1)
		sum += share
	}
	v.requireShareSum(key, sum)
	return sum
}

func (v validator) requireShareSum(key string, sum float64) {
	v.Require(key, sum <= 1+shareTolerance, "the shares of %s add up to %.7g; the limit is 1", key, sum)
}

func (s *Scenario) validateKeys(v validator) error {
	requireRange(v, "members", s.Members, 1, MaxMembers)
	requireRange(v, "deadline", s.Deadline, minDuration, MaxDuration)
	requireRange(v, "absent_members", s.AbsentMembers, 0, MaxMembers)
	requireRange(v, "regions", s.Regions, 1, max(1, s.Members))
	requireRange(v, "coordinators", s.Coordinators, 1, config.MaxServerCount)
	requireRange(v, "server_machines", s.ServerMachines, 0, 2*config.MaxServerCount+1)
	requireRange(v, "origin.matched_rescue_percent", s.Origin.MatchedRescuePercent, 0, 100)
	requireRange(v, "uneven_swaps_percent", s.UnevenSwapsPercent, 0, catalog.MaxDonorPercent)
	requireRange(v, "declining_share", s.DecliningShare, 0, 1)
	requireRange(v, "day", s.Day, 0, MaxDuration)
	requireRange(v, "origin.count", s.Origin.Count, 1, config.MaxServerCount)
	v.Require("origin.budget", s.BudgetRate() > 0, `origin.budget is zero; without a pack, state it in bytes, like "20MB/s"`)
	requireChoice(v, "policy.matching", s.Policy.Matching, MatchingGroups, MatchingRandom, MatchingFixed)
	requireChoice(v, "policy.piece_choice", s.Policy.PieceChoice, PieceChoiceFiles, PieceChoiceRarest, PieceChoiceRandom)
	requireRange(v, "policy.partners", s.Policy.Partners, 0, 64)
	requireRange(v, "disk.flush_delay", s.Disk.FlushDelay, 0, maxDelay)
	requireRange(v, "pack.release", s.Pack.Release, 0, s.Deadline)
	s.validateContent(v)
	s.validateViewing(v)
	s.validateNetwork(v)
	s.validateBroadcaster(v)
	s.validateNAT(v)
	s.validatePopulation(v)
	for index, rule := range s.Faults {
		s.validateRule(v, fmt.Sprintf("faults[%d]", index), rule)
	}
	if v.Err() == nil {
		requireRange(v, "the number of faults", s.EstimateFaultCount(), 0, MaxFaults)
	}
	return v.Err()
}

func (s *Scenario) validateContent(v validator) {
	v.Require("pack.size", s.HasPack() || s.HasLive(), "there is nothing to distribute; set pack.size or live.bitrate")
	if s.HasPack() {
		requireRange(v, "pack.files", int64(s.Pack.Files), 1, min(MaxFiles, int64(s.Pack.Size)))
		v.Require("pack.edition_size", s.Pack.EditionSize == 0 || int64(s.Pack.Files) <= int64(s.Pack.EditionSize) && s.Pack.EditionSize < s.Pack.Size, "it must be below pack.size, with a byte for each file")
		requireRange(v, "pack.films", s.Pack.Films, 0, s.Pack.Files)
		requireRange(v, "pack.ordered_files", s.Pack.OrderedFiles, 0, min(s.Pack.Files, manifest.MaxOrderLength))
	}
	if s.HasLive() {
		requireRange(v, "live.start", s.Live.Start, 0, MaxDuration)
		requireRange(v, "live.pre_roll", s.Live.PreRoll, 0, MaxDuration)
		requireRange(v, "live.duration", s.Live.Duration, minDuration, MaxDuration)
		requireRange(v, "live.chunk_duration", s.Live.ChunkDuration, minDuration, MaxDuration)
		requireRange(v, "live.chunk_deadline", s.Live.ChunkDeadline, minDuration, MaxDuration)
		for _, rate := range s.Live.LowerBitrates {
			requireRange(v, "live.lower_bitrates", rate, 1, s.Live.Bitrate-1)
		}
		requireRange(v, "live.size_spread", s.Live.SizeSpread, 0, 0.99)
		v.Require("deadline", s.Live.End() <= time.Duration(s.Deadline), "deadline is %v, but the stream ends at %v", s.Deadline, s.Live.End())
	}
	requireRange(v, "live.min_on_time_share", s.Live.MinOnTimeShare, 0, 1)
	requireRange(v, "live.viewer_share", s.Live.ViewerShare, 0, 1)
}

func (s *Scenario) validateNetwork(v validator) {
	requireRange(v, "network.rate_scale", s.Network.RateScale, 1e-4, 1e4)
	requireRange(v, "network.round_trip", s.Network.RoundTrip, 0, maxDelay)
	s.validateImpairment(v, "network", s.Network.Impairment)
	requireRange(v, "network.queue", s.Network.Queue, 0, maxDelay)
	requireRange(v, "network.gso_size", s.Network.GSOSize, 1500, 64<<10)
	linkShareSum := v.requireShares("links", s.listLinkShares())
	v.Require("links", linkShareSum >= 1-shareTolerance, "the shares of links add up to %.7g; they must add up to 1", linkShareSum)
	for index, link := range s.Links {
		key := fmt.Sprintf("links[%d]", index)
		v.Require(key+".upload", link.Upload > 0, `%s.upload is missing; write it like "5Mbit/s"`, key)
		requireRange(v, key+".spread", link.Spread, 0, 0.99)
		requireRange(v, key+".round_trip", link.RoundTrip, 0, maxDelay)
		s.validateImpairment(v, key, link.Impairment)
	}
}

func (s *Scenario) validatePopulation(v validator) {
	v.requireShares("arrivals", s.listArrivalShares())
	for index, arrival := range s.Arrivals {
		v.requireWindow(fmt.Sprintf("arrivals[%d]", index), arrival.Start, arrival.Over)
	}
	for index, offline := range s.Offline {
		key := fmt.Sprintf("offline[%d]", index)
		v.requireWindow(key, offline.Start, offline.Over)
		requireRange(v, key+".share", offline.Share, 0, 1)
		requireRange(v, key+".period", offline.Period, minDuration, MaxDuration)
		requireRange(v, key+".duration", offline.Duration, minDuration, offline.Period)
	}
	requireRange(v, "crashes.per_member", s.Crashes.PerMember, 0, MaxFaults)
	requireRange(v, "crashes.downtime", s.Crashes.Downtime, 0, MaxDuration)
	requireRange(v, "crashes.permanent_share", s.Crashes.PermanentShare, 0, 1)
	v.requireShares("misbehavior", s.listMisbehaviorShares())
	for index, misbehavior := range s.Misbehavior {
		requireChoice(v, fmt.Sprintf("misbehavior[%d].kind", index), misbehavior.Kind, Misbehaviors()...)
	}
}

func (v validator) requireWindow(key string, start, over units.Duration) {
	requireRange(v, key+".start", start, 0, MaxDuration)
	requireRange(v, key+".over", over, 0, MaxDuration)
}

func (s *Scenario) validateRule(v validator, key string, rule FaultRule) {
	requireChoice(v, key+".kind", rule.Kind, FaultCrash, FaultShutdown, FaultPause, FaultPowerLoss, FaultWipe, FaultRollback,
		FaultCorrupt, FaultDiskFull, FaultOutage, FaultPartition, FaultClockStep, FaultSlowUpload)
	requireChoice(v, key+".role", rule.Role, RoleMember, RoleOrigin, RoleCoordinator)
	requireRange(v, key+".region", rule.Region, 0, s.Regions)
	v.Require(key, rule.Region == 0 || rule.Role == RoleMember, "%s has a region, but only members are in regions", key)
	v.Require(key, rule.Region == 0 || len(rule.Indexes) == 0, "%s has both region and indexes; remove one", key)
	for _, index := range rule.Indexes {
		requireRange(v, "an index of "+key, index, 0, s.NodeCount(rule.Role)-1)
	}
	requireRange(v, key+".share", rule.Share, 0, 1)
	requireRange(v, key+".count", rule.Count, 0, MaxMembers)
	v.Require(key, rule.Share == 0 || rule.Count == 0, "%s has both share and count; remove one", key)
	v.requireWindow(key, rule.Start, rule.Over)
	requireRange(v, key+".duration", rule.Duration, 0, MaxDuration)
	requireRange(v, key+".repeat", rule.Repeat, 1, MaxFaults)
	requireRange(v, key+".period", rule.Period, 0, MaxDuration/units.Duration(max(1, rule.Repeat)))
	v.Require(key, rule.Repeat == 1 || rule.Period > 0, "%s repeats, so it needs a period", key)
	v.Require(key, !rule.Permanent || rule.Duration == 0, "%s has both permanent and duration; remove one", key)
	needsDisk := rule.Kind == FaultRollback || rule.Kind == FaultCorrupt || rule.Kind == FaultDiskFull
	v.Require(key, !needsDisk || rule.Role != RoleCoordinator, "%s: the only disk faults of a coordinator are wipe and power-loss", key)
	isInstantaneous := rule.Kind == FaultClockStep || rule.Kind == FaultCorrupt && rule.Role == RoleMember
	needsDuration := !rule.Kind.StopsProcess() && !isInstantaneous
	v.Require(key, !needsDuration || rule.Permanent || rule.Duration > 0, "%s needs a duration, or permanent = true", key)
	v.Require(key, (rule.Kind == FaultRollback) == (rule.Age > 0), "%s: a rollback needs an age, and no other kind takes one", key)
	v.Require(key, (rule.Kind == FaultClockStep) == (rule.Step != 0), "%s: a clock-step needs a step, and no other kind takes one", key)
	v.Require(key, (rule.Kind == FaultSlowUpload) == (rule.Factor != 0), "%s: a slow-upload needs a factor, and no other kind takes one", key)
	if rule.Kind == FaultSlowUpload {
		requireRange(v, key+".factor", rule.Factor, 0.001, 1)
		v.Require(key, rule.Role == RoleMember && s.Network.Shaped && s.NAT.MembersPerRouter == 1,
			`%s: a slow-upload needs a rate limit for each node: role = "member", network.shaped = true and nat.members_per_router = 1`, key)
	}
}

// EstimateFaultCount bounds the size of the timeline before it is built.
func (s *Scenario) EstimateFaultCount() float64 {
	count := s.Crashes.PerMember * float64(s.Members)
	for _, offline := range s.Offline {
		count += offline.Share * float64(s.Members) * (1 + float64(s.Deadline)/float64(offline.Period))
	}
	for _, rule := range s.Faults {
		count += float64(rule.Repeat) * float64(rule.countSelected(cmp.Or(len(rule.Indexes), s.NodeCount(rule.Role))))
	}
	return count
}
