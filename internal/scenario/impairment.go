package scenario

import (
	"cmp"
	"slices"
	"time"

	"pollen/internal/platform/units"
)

const (
	maxDelay = units.Duration(10 * time.Second)
	// maxLoss is the highest rate that bursts of every mean length can reach.
	maxLoss      = 0.5
	maxLossBurst = 1000
)

// Impairment is the random loss and delay of a link.
type Impairment struct {
	// Loss is the probability that a packet of up to 1,500 bytes is dropped, in
	// each direction. A path has the loss of its end with the higher value.
	Loss float64 `toml:"loss"`
	// LossBurst is the mean number of consecutive packets that are dropped. It
	// does not change the loss rate. Zero drops packets independently.
	LossBurst float64 `toml:"loss_burst"`
	// Jitter is the largest random addition to the round-trip time. Each end
	// delays the packets that it sends by up to half of its value.
	Jitter units.Duration `toml:"jitter"`
}

// Broadcaster describes the paths between the live feed and the servers.
// A zero value selects that of Network.
type Broadcaster struct {
	RoundTrip units.Duration `toml:"round_trip"`
	Impairment
}

// ApplyDefaults returns i with each zero field taken from defaults.
func (i Impairment) ApplyDefaults(defaults Impairment) Impairment {
	return Impairment{
		Loss:      cmp.Or(i.Loss, defaults.Loss),
		LossBurst: cmp.Or(i.LossBurst, defaults.LossBurst),
		Jitter:    cmp.Or(i.Jitter, defaults.Jitter),
	}
}

// HasLoss reports whether any path drops packets at random.
func (s *Scenario) HasLoss() bool {
	return s.Network.Loss > 0 || s.Broadcaster.Loss > 0 || slices.ContainsFunc(s.Links, func(link Link) bool { return link.Loss > 0 })
}

func (s *Scenario) validateImpairment(v validator, table string, impairment Impairment) {
	requireRange(v, table+".loss", impairment.Loss, 0, maxLoss)
	requireRange(v, table+".jitter", impairment.Jitter, 0, maxDelay)
	if key := table + ".loss_burst"; impairment.LossBurst != 0 {
		requireRange(v, key, impairment.LossBurst, 1, maxLossBurst)
		v.Require(key, s.HasLoss(), "%s has no effect without %s.loss", key, table)
	}
}

func (s *Scenario) validateBroadcaster(v validator) {
	requireRange(v, "broadcaster.round_trip", s.Broadcaster.RoundTrip, 0, maxDelay)
	s.validateImpairment(v, "broadcaster", s.Broadcaster.Impairment)
	v.Require("broadcaster", s.HasLive() || s.Broadcaster == Broadcaster{}, "broadcaster has no effect without live.bitrate")
}
