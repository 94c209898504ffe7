package uneven

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/manifest"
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

func TestTerms(t *testing.T) {
	night := completion.Schedule{{Start: published.Add(12 * time.Hour), Duration: 12 * time.Hour, Period: completion.Day}}
	for name, test := range map[string]struct {
		hourlyRate float64
		elapsed    time.Duration
		change     func(*Member)
		expected   wire.UnevenTerms
	}{
		"fast":                      {hourlyRate: 7200, expected: wire.UnevenTerms{HourlyCount: 328}},
		"fast, at its cap":          {hourlyRate: 7200, change: func(m *Member) { m.DonationRoom = 1 }},
		"fast, with two more packs": {hourlyRate: 7200, change: func(m *Member) { m.LaterPacks = []manifest.Header{*header, *header} }},
		"fast, complete":            {hourlyRate: 7200, change: func(m *Member) { m.MissingCount = 0 }},
		"fast, nearly complete":     {hourlyRate: 7200, change: func(m *Member) { m.MissingCount = 60 }},
		"neither safe nor short":    {hourlyRate: 2700},
		"short after a night":       {hourlyRate: 1350, expected: wire.UnevenTerms{Shortfall: 9000, HourlyCount: 1013}},
		"always on":                 {hourlyRate: 1125, change: func(m *Member) { m.HasStatedHours = true }},
		"stated night":              {hourlyRate: 1350, change: func(m *Member) { m.HasStatedHours, m.Schedule = true, night }, expected: wire.UnevenTerms{Shortfall: 4815, HourlyCount: 1013}},
		"after the last night":      {hourlyRate: 2700, elapsed: 20 * time.Hour},
		"not measured":              {hourlyRate: 1, change: func(m *Member) { m.MeasuredTime = time.Minute }},
		"after the deadline":        {hourlyRate: 1, elapsed: 37 * time.Hour},
	} {
		member := newMember(test.hourlyRate)
		if test.change != nil {
			test.change(&member)
		}
		if actual := member.ComputeTerms(published.Add(test.elapsed), header); actual != test.expected {
			t.Errorf("%s: actual %+v, expected %+v", name, actual, test.expected)
		}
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
		member.HasStatedHours, member.Schedule = true, night
		if onlineTime >= time.Hour && !finishesDownload(member, arrival, night) {
			t.Fatal("a donor with stated hours missed the deadline")
		}
	})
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
