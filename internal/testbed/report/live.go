package report

import (
	"math"
	"time"

	"pollen/internal/platform/statistics"
	"pollen/internal/scenario"
)

// Playback counts a viewer's measured chunks.
type Playback struct {
	OnTime     int `json:"on_time,omitzero"`
	Missed     int `json:"missed,omitzero"`
	LatePlayed int `json:"late_played,omitzero"`
	// Started means that a chunk became playable, Startup after the later of
	// the viewer's arrival and the start of the stream.
	Started bool          `json:"started,omitzero"`
	Startup time.Duration `json:"startup,omitzero"`

	ReleaseCount      int     `json:"release_count,omitzero"`
	TopRenditionCount int     `json:"top_rendition_count,omitzero"`
	DelaySecondsP50   float64 `json:"delay_seconds_p50,omitzero"`
}

// Release is one chunk that a viewer played, Delay after its publication.
type Release struct {
	Delay     time.Duration
	Rendition int
}

// SummarizeReleases sets the figures that cover every chunk which the viewer played.
func (p *Playback) SummarizeReleases(plan *scenario.Plan, releases []Release) {
	var delays []float64
	for _, release := range releases {
		delays = append(delays, release.Delay.Seconds())
		if release.Rendition == len(plan.Scenario.Live.LowerBitrates) {
			p.TopRenditionCount++
		}
	}
	if p.ReleaseCount = len(releases); p.ReleaseCount > 0 {
		p.DelaySecondsP50 = float64(statistics.Percentile(delays, 50))
	}
}

// LiveFigures summarizes the stream for a group of members.
type LiveFigures struct {
	Viewers int `json:"viewers"`
	// CapableViewers have links of at least 1.5 times the lowest bitrate.
	// OnTimeShare and StartupSecondsP90 cover only them.
	CapableViewers    int               `json:"capable_viewers"`
	OnTimeShare       statistics.Figure `json:"on_time_share"`
	OnTimeShareAll    statistics.Figure `json:"on_time_share_all"`
	LatePlayedCount   int               `json:"late_played_count"`
	StartupSecondsP90 statistics.Figure `json:"startup_seconds_p90"`
	// DelaySecondsP50 is the median of the viewers' median times from publication to release.
	DelaySecondsP50 statistics.Figure `json:"live_delay_seconds_p50"`
	// TopRenditionShare is the share of the played chunks that had the highest bitrate.
	TopRenditionShare statistics.Figure `json:"top_rendition_share"`
}

func summarizeLive(plan *scenario.Plan, outcomes []*Outcome) *LiveFigures {
	var figures LiveFigures
	var all, capable Playback
	var startups, delays []float64
	for _, outcome := range outcomes {
		member, playback := &plan.Members[outcome.Member], outcome.Playback
		if !member.Viewer {
			continue
		}
		figures.Viewers++
		all.addCounts(playback)
		if playback.ReleaseCount > 0 {
			delays = append(delays, playback.DelaySecondsP50)
		}
		if min(member.Upload, member.Download) < capableMargin*float64(plan.Scenario.Live.ListRates()[0]) {
			continue
		}
		capable.addCounts(playback)
		startup := math.Inf(1)
		if playback.Started {
			startup = playback.Startup.Seconds()
		}
		startups = append(startups, startup)
	}
	figures.CapableViewers = len(startups)
	figures.OnTimeShare = computeRatio(capable.OnTime, capable.OnTime+capable.Missed)
	figures.OnTimeShareAll = computeRatio(all.OnTime, all.OnTime+all.Missed)
	figures.LatePlayedCount = all.LatePlayed
	figures.StartupSecondsP90 = statistics.Percentile(startups, 90)
	figures.DelaySecondsP50 = statistics.Percentile(delays, 50)
	figures.TopRenditionShare = computeRatio(all.TopRenditionCount, all.ReleaseCount)
	return &figures
}

func (p *Playback) addCounts(other Playback) {
	p.OnTime += other.OnTime
	p.Missed += other.Missed
	p.LatePlayed += other.LatePlayed
	p.ReleaseCount += other.ReleaseCount
	p.TopRenditionCount += other.TopRenditionCount
}
