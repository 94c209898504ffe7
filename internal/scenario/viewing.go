package scenario

import (
	"math/rand/v2"
	"time"

	"pollen/internal/platform/units"
)

// Viewing makes a share of the members play one film of the pack while they download it.
type Viewing struct {
	Share float64 `toml:"share"`
	// File is the film's index among the pack's files.
	File    int        `toml:"file"`
	Bitrate units.Rate `toml:"bitrate"`
	// Each member begins uniformly in [Start, Start+Over], or when it arrives.
	Start units.Duration `toml:"start"`
	Over  units.Duration `toml:"over"`
	// IndexSize, Seeks and Segment are filmplayer.Config's IndexSize, SeekCount and SegmentTime.
	IndexSize units.Size     `toml:"index_size"`
	Seeks     int            `toml:"seeks"`
	Segment   units.Duration `toml:"segment"`
	// Wait makes each member wait until it is told that the film is ready to play.
	Wait bool `toml:"wait"`
}

const maxSeekCount = 1000

func (s *Scenario) validateViewing(v validator) {
	viewing := s.Viewing
	if requireRange(v, "viewing.share", viewing.Share, 0, 1); viewing.Share == 0 {
		return
	}
	v.Require("viewing.bitrate", viewing.Bitrate > 0, `viewing.bitrate is missing; write it like "4Mbit/s"`)
	v.Require("viewing.file", viewing.File >= 0 && viewing.File < s.Pack.Films, "viewing.file is %d; it must be from 0 and below pack.films, which is %d", viewing.File, s.Pack.Films)
	v.requireWindow("viewing", viewing.Start, viewing.Over)
	requireRange(v, "viewing.index_size", viewing.IndexSize, 0, s.Pack.Size/units.Size(2*max(s.Pack.Films, 1)))
	requireRange(v, "viewing.seeks", viewing.Seeks, 0, maxSeekCount)
	requireRange(v, "viewing.segment", viewing.Segment, 0, MaxDuration)
}

// ListViewingStarts returns when each member that plays the film begins, by its index.
func (p *Plan) ListViewingStarts() map[int]time.Duration {
	starts, viewing := map[int]time.Duration{}, p.Scenario.Viewing
	p.partitionMembers("viewing", []float64{viewing.Share}, func(member *Member, _ int, random *rand.Rand) {
		starts[member.Index] = max(member.Arrival, time.Duration(viewing.Start)+time.Duration(random.Float64()*float64(viewing.Over)))
	})
	return starts
}
