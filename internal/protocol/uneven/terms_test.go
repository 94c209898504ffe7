package uneven

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/wire"
)

const pieceCount = 36_000

var (
	published = time.Unix(1e9, 0)
	// header needs 1,000 pieces an hour.
	header = &manifest.Header{PieceSize: 1 << 20, TotalSize: pieceCount << 20, Published: published, Deadline: published.Add(36 * time.Hour)}
)

func newMember(hourlyRate float64) Member {
	return Member{MissingCount: pieceCount, SwapRate: hourlyRate / 3600, MeasuredTime: time.Hour, DonationRoom: pieceCount / 10}
}

// learnHours returns the model of a member that was online for the first onlineTime of the day before the publication.
func learnHours(onlineTime time.Duration) (model presence.Model) {
	for elapsed := time.Duration(0); elapsed <= onlineTime; elapsed += time.Minute {
		model.History.RecordOnline(0, published.Add(elapsed-completion.Day))
	}
	model.History.RecordOnline(0, published)
	return model
}

func TestTerms(t *testing.T) {
	night := completion.Schedule{{Start: published.Add(12 * time.Hour), Duration: 12 * time.Hour, Period: completion.Day}}
	for name, test := range map[string]struct {
		hourlyRate float64
		elapsed    time.Duration
		change     func(*Member)
		// expected lacks the Priority.
		expected wire.UnevenTerms
	}{
		"fast":                      {hourlyRate: 7200, expected: wire.UnevenTerms{HourlyCount: 328}},
		"fast, at its cap":          {hourlyRate: 7200, change: func(m *Member) { m.DonationRoom = 1 }},
		"fast, with two more packs": {hourlyRate: 7200, change: func(m *Member) { m.LaterPacks = []manifest.Header{*header, *header} }},
		"fast, complete":            {hourlyRate: 7200, change: func(m *Member) { m.MissingCount = 0 }},
		"fast, nearly complete":     {hourlyRate: 7200, change: func(m *Member) { m.MissingCount = 60 }},
		"unknown hours":             {hourlyRate: 1350, expected: wire.UnevenTerms{Shortfall: 22_863, HourlyCount: 1350}},
		"known to be always on":     {hourlyRate: 2000, change: func(m *Member) { m.Hours = learnHours(24 * time.Hour) }, expected: wire.UnevenTerms{HourlyCount: 91}},
		"fast, known evenings":      {hourlyRate: 5000, change: func(m *Member) { m.Hours = learnHours(3 * time.Hour) }, expected: wire.UnevenTerms{Shortfall: 20_843, HourlyCount: 5000}},
		"beyond help":               {hourlyRate: 1350, change: func(m *Member) { m.Hours = learnHours(3 * time.Hour) }},
		"stated always on":          {hourlyRate: 1100, change: func(m *Member) { m.Hours.StatedTrust = 1 }},
		"stated night":              {hourlyRate: 1350, change: func(m *Member) { m.Hours.Stated, m.Hours.StatedTrust = night, 1 }, expected: wire.UnevenTerms{Shortfall: 4737, HourlyCount: 1350}},
		"not measured":              {hourlyRate: 1, change: func(m *Member) { m.MeasuredTime = time.Minute }},
		"after the deadline":        {hourlyRate: 1, elapsed: 37 * time.Hour},
	} {
		member := newMember(test.hourlyRate)
		if test.change != nil {
			test.change(&member)
		}
		actual := member.ComputeTerms(published.Add(test.elapsed), header)
		if hasPriority := actual.Priority > 0; hasPriority != (actual.Shortfall > 0) {
			t.Errorf("%s: actual %+v, expected a priority exactly with a shortfall", name, actual)
		}
		if actual.Priority = 0; actual != test.expected {
			t.Errorf("%s: actual %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestPriorityGrowsWithTheChanceThatAPieceAdds(t *testing.T) {
	computePriority := func(hourlyRate float64, hours presence.Model) uint32 {
		member := newMember(hourlyRate)
		member.Hours = hours
		return member.ComputeTerms(published, header).Priority
	}
	// With six hours a day, the member is online for 12 before the deadline.
	small, large, uncertain := computePriority(2700, learnHours(6*time.Hour)), computePriority(1500, learnHours(6*time.Hour)), computePriority(2700, presence.Model{})
	if small <= large || small <= uncertain || min(large, uncertain) == 0 {
		t.Errorf("actual priorities %d for a small shortfall, %d for a large one and %d for an uncertain one, expected the first to be highest and none zero", small, large, uncertain)
	}
}

func TestStatedHoursCountOnlyWithinWhatWasObserved(t *testing.T) {
	maxClaim := wire.UnevenTerms{Shortfall: math.MaxUint32, HourlyCount: math.MaxUint32, Priority: math.MaxUint32}
	limitRequest := func(hourlyRate float64, hours presence.Model, statedTime time.Duration) wire.UnevenTerms {
		member := newMember(hourlyRate)
		if member.Hours = hours; statedTime > 0 {
			absence := completion.Absence{Start: published.Add(statedTime - completion.Day), Duration: completion.Day - statedTime, Period: completion.Day}
			member.Hours.Stated, member.Hours.StatedTrust = completion.Schedule{absence}, 1
		}
		return member.LimitRequest(published, header, maxClaim)
	}
	if stated, silent := limitRequest(2700, presence.Model{}, 6*time.Hour), limitRequest(2700, presence.Model{}, 0); stated.Priority <= silent.Priority {
		t.Errorf("a plausible statement gives %+v, expected a higher priority than the %+v without it", stated, silent)
	}
	if stated, silent := limitRequest(1100, learnHours(24*time.Hour), 12*time.Hour), limitRequest(1100, learnHours(24*time.Hour), 0); stated != silent {
		t.Errorf("a disproved statement gives %+v, expected %+v as without it", stated, silent)
	}
	if actual := limitRequest(7200, presence.Model{}, 2*time.Hour); actual != (wire.UnevenTerms{}) {
		t.Errorf("a statement of a member that is not at risk gives %+v, expected no terms", actual)
	}
}

// finishesDownload reports whether member completes if it gives all that it offers.
func finishesDownload(member Member, arrival time.Time, night completion.Schedule) bool {
	interval, missing, room := ComputeInterval(header), float64(pieceCount), float64(member.DonationRoom)
	for now := arrival; now.Before(header.Deadline) && missing > 0; now = now.Add(interval) {
		member.MissingCount, member.DonationRoom = int(missing), int(room)
		onlineTime := night.ComputeOnlineTime(now, now.Add(interval))
		missing -= member.SwapRate * onlineTime.Seconds()
		if terms := member.ComputeTerms(now, header); terms.Shortfall == 0 {
			donation := ExtraPieceCount * float64(terms.HourlyCount) * onlineTime.Hours()
			missing, room = missing+donation, room-donation
		}
	}
	return missing <= 0
}

func TestDonatingNeverCostsTheDeadline(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawTime := func(name string, minHours, maxHours int) time.Duration {
			return time.Duration(rapid.IntRange(60*minHours, 60*maxHours).Draw(t, name)) * time.Minute
		}
		arrival := published.Add(drawTime("arrival", 0, 30))
		night := completion.Schedule{{Start: published.Add(drawTime("start", 0, 24)), Duration: drawTime("duration", 1, 16), Period: completion.Day}}
		onlineTime := night.ComputeOnlineTime(arrival, header.Deadline)
		member := newMember(rapid.Float64Range(1.01, 2).Draw(t, "surplus") * pieceCount / max(onlineTime.Hours(), 1))
		member.Hours.Stated, member.Hours.StatedTrust = night, 1
		if onlineTime >= time.Hour && !finishesDownload(member, arrival, night) {
			t.Fatal("a donor with stated hours missed the deadline")
		}
	})
}

func TestDonorWithMinutesToSpareKeepsThem(t *testing.T) {
	arrival, night := published.Add(1410*time.Minute), completion.Schedule{{Start: published, Duration: 550 * time.Minute, Period: completion.Day}}
	member := newMember(1.01 * pieceCount / night.ComputeOnlineTime(arrival, header.Deadline).Hours())
	if member.Hours.Stated, member.Hours.StatedTrust = night, 1; !finishesDownload(member, arrival, night) {
		t.Error("a donor with two minutes to spare missed the deadline")
	}
}

func TestDonorSurvivesAnUnstatedNight(t *testing.T) {
	night := completion.Schedule{{Start: published.Add(12 * time.Hour), Duration: 16 * time.Hour, Period: completion.Day}}
	for delay := range 12 {
		arrival := published.Add(time.Duration(delay) * time.Hour)
		if !finishesDownload(newMember(1.001*pieceCount/night.ComputeOnlineTime(arrival, header.Deadline).Hours()), arrival, night) {
			t.Errorf("a member that arrives after %d hours missed the deadline", delay)
		}
	}
}
