package keyrelease_test

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
)

// otherServer has its faults from before the release time until a time after it.
type otherServer struct {
	machine         string
	lag, silenceEnd time.Duration
	hasHold         bool
}

func TestReleaseWaitsForTheOtherServers(t *testing.T) {
	const never, lead = 10 * time.Minute, 5 * time.Second
	for name, test := range map[string]struct {
		others   []otherServer
		expected time.Duration
	}{
		"alone":                        {nil, 0},
		"agreeing":                     {[]otherServer{{machine: "b", lag: time.Second}}, 0},
		"clock ahead":                  {[]otherServer{{machine: "b", lag: 200 * time.Second}}, 200 * time.Second},
		"clock ahead of a silent one":  {[]otherServer{{machine: "b", lag: 200 * time.Second, silenceEnd: never}}, 200*time.Second + keyrelease.Delay},
		"two processes of one machine": {[]otherServer{{machine: "a"}, {machine: "b", lag: time.Hour}}, never},
		"one slow clock of three":      {[]otherServer{{machine: "b"}, {machine: "c", lag: time.Hour}}, 0},
		"silent":                       {[]otherServer{{machine: "b", silenceEnd: never}}, keyrelease.Delay},
		"hidden hold":                  {[]otherServer{{machine: "b", silenceEnd: keyrelease.Delay - time.Second, hasHold: true}}, never},
	} {
		directory := operatortest.InitDirectory(t)
		operatortest.PublishFiles(t, directory, publish.PackOptions{Embargoes: []string{"film"}, ReleaseTime: operatortest.DistantTime}, operatortest.SourceFiles{"film": "A"})
		synctest.Test(t, func(t *testing.T) {
			elapsed, schedule := -lead, keyrelease.NewSchedule(directory)
			witnesses := keyrelease.NewWitnesses("a", func() time.Duration { return elapsed + time.Hour })
			witnesses.IsCurrentSince = func(time.Duration) bool { return false }
			witnesses.AskServers = func() bool {
				haveAllAnswered := true
				for _, other := range test.others {
					if elapsed >= 0 && elapsed < other.silenceEnd {
						haveAllAnswered = false
						continue
					}
					witnesses.RecordClock("origin "+other.machine, other.machine, operatortest.DistantTime.Add(elapsed-other.lag).Unix())
					if other.hasHold && elapsed >= 0 {
						operatortest.RequireNoError(t, keyrelease.ScheduleRelease(directory, 1, time.Time{}))
					}
				}
				return haveAllAnswered
			}
			witnesses.AskServers()
			for schedule.Witnesses = witnesses; elapsed < never; elapsed += time.Second {
				if _ = schedule.ReleaseDueKeys(operatortest.DistantTime.Add(elapsed)); directory.Catalogs.ReleasedKeys().Len() > 0 {
					break
				}
			}
			if elapsed != test.expected {
				t.Errorf("%s: actual release after %v, expected %v, where %v means none", name, elapsed, test.expected, never)
			}
		})
	}
}
