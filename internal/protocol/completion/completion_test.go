package completion

import (
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var noon = time.Date(2027, 5, 6, 12, 0, 0, 0, time.FixedZone("", 5*3600+45*60))

func TestEstimates(t *testing.T) {
	for text, expected := range map[string]struct{ finishHours, shortfallHours float64 }{
		"":                        {20, 0},
		"0-24":                    {20, 0},
		"07:00-23:00":             {28, 4},
		" 7.00 – 23.00 ":          {28, 4},
		"7-15;9-23":               {28, 4},
		"18:00-02:00,08:00-10:00": {46, 10},
	} {
		var hours Hours
		if err := hours.Set(text); err != nil {
			t.Fatal(err)
		}
		download := Download{Missing: 20 * 3600, Rate: 1, Schedule: hours.BuildSchedule(noon)}
		finishHours, shortfallHours := download.EstimateFinish(noon).Sub(noon).Hours(), download.EstimateShortfall(noon, noon.Add(Day))/3600
		if finishHours != expected.finishHours || shortfallHours != expected.shortfallHours {
			t.Errorf("%q: actual %v and %v, expected %+v", text, finishHours, shortfallHours, expected)
		}
	}
	if actual := (Download{Missing: 1}).EstimateFinish(noon).Sub(noon); actual != horizon {
		t.Errorf("time to finish at rate 0: actual %v, expected %v", actual, horizon)
	}
}

func TestHoursRejectAmbiguousText(t *testing.T) {
	for _, text := range []string{"9am-5", "7", "7-7", "24-3", "7-24:01", "7:60-9", strings.Repeat("1-2,", maxRangeCount+1)} {
		if err := new(Hours).Set(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestScheduleCoversExactlyTheOtherMinutes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var original, parsed Hours
		for range rapid.IntRange(1, 4).Draw(t, "count") {
			start := rapid.IntRange(0, minutesPerDay-1).Draw(t, "start")
			end := rapid.IntRange(0, minutesPerDay).Filter(func(end int) bool { return end != start }).Draw(t, "end")
			original.ranges = append(original.ranges, minuteRange{start, end})
		}
		if err := parsed.Set(original.String()); err != nil {
			t.Fatal(err)
		}
		minute, expected := rapid.IntRange(0, 3*minutesPerDay).Draw(t, "minute"), time.Duration(0)
		for _, r := range original.ranges {
			if r.contains((12*60 + minute) % minutesPerDay) {
				expected = time.Minute
			}
		}
		from := noon.Add(time.Duration(minute) * time.Minute)
		if actual := parsed.BuildSchedule(noon).ComputeOnlineTime(from, from.Add(time.Minute)); actual != expected {
			t.Fatalf("%v at %v: actual %v online, expected %v", parsed, from, actual, expected)
		}
	})
}

func TestAbsenceRecursBeyondTheRangeOfADuration(t *testing.T) {
	schedule, from := Schedule{{Duration: 8 * time.Hour, Period: Day}}, time.Date(2027, 5, 6, 9, 0, 0, 0, time.UTC)
	if actual := schedule.ComputeOnlineTime(from, from.Add(Day)); actual != 16*time.Hour {
		t.Errorf("online for %v, expected 16h", actual)
	}
}
