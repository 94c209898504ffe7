package report

import (
	"slices"
	"time"

	"pollen/internal/scenario"
)

// ListPublications returns when the scenario publishes each measured chunk.
func ListPublications(stream scenario.Live) []time.Duration {
	instants := make([]time.Duration, max(1, stream.Duration/stream.ChunkDuration))
	for index := range instants {
		instants[index] = time.Duration(stream.Start+stream.PreRoll) + time.Duration(index)*time.Duration(stream.ChunkDuration)
	}
	return instants
}

// CountPlayback sets o.Playback from when each measured chunk was published and when
// the member played it, which is zero if it never did. A chunk counts if the member
// was online from its publication to its deadline, whatever the member reported.
func (o *Outcome) CountPlayback(plan *scenario.Plan, published, played []time.Duration) {
	member, playback := &plan.Members[o.Member], Playback{}
	chunkDeadline := time.Duration(plan.Scenario.Live.ChunkDeadline)
	for index, start := range published {
		end := start + chunkDeadline
		isDue := member.OnlineTime(end, o.Interruptions...)-member.OnlineTime(start, o.Interruptions...) == chunkDeadline
		if played[index] > end {
			playback.LatePlayed++
		}
		if isDue && played[index] > 0 && played[index] <= end {
			playback.OnTime++
		} else if isDue {
			playback.Missed++
		}
	}
	if first := slices.IndexFunc(played, func(instant time.Duration) bool { return instant > 0 }); first >= 0 {
		playback.Started, playback.Startup = true, played[first]-max(member.Arrival, published[0])
	}
	o.Playback = playback
}
