package completion

import (
	"testing"
	"time"
	_ "time/tzdata"
)

func TestHoursAreReadAsMembersWriteThem(t *testing.T) {
	const refused = "refused"
	for text, expected := range map[string]string{
		"Always": "00:00-24:00", "6pm-11pm": "18:00-23:00", "18:00 to 23:00": "18:00-23:00", "from 9 a.m. until noon": "09:00-12:00", "7:30 PM – midnight": "19:30-00:00",
		"18h-23h30": "18:00-23:30", "22-6": "22:00-06:00", "09:00-05:00": "09:00-05:00",
		"9-5": refused, "9:00-5:30": refused, "13pm-2am": refused, "6-11": refused, "8-12": refused, "7:30-11": refused, "9-5,18-22": refused, "7-7pm": refused,
		"6-11pm": "18:00-23:00", "9-5pm": "09:00-17:00", "10-2am": "22:00-02:00", "6am-11": refused, "8-noon": "08:00-12:00",
		"06-11": "06:00-11:00", "6h-11h": "06:00-11:00", "10:00-11:30": "10:00-11:30", "8-12,14-18": "08:00-12:00,14:00-18:00", "9-17": "09:00-17:00",
	} {
		var hours Hours
		actual := refused
		if hours.Set(text) == nil {
			actual = hours.String()
		}
		if actual != expected {
			t.Errorf("%q: actual %q, expected %q", text, actual, expected)
		}
	}
}

func TestHoursFollowDaylightSaving(t *testing.T) {
	zone, err := time.LoadLocation("Europe/London")
	if err != nil {
		t.Fatal(err)
	}
	hours := Hours{[]minuteRange{{7 * 60, 23 * 60}}}
	for _, eve := range []time.Time{time.Date(2027, 3, 27, 22, 0, 0, 0, zone), time.Date(2027, 10, 30, 22, 0, 0, 0, zone)} {
		morning := time.Date(2027, eve.Month(), eve.Day()+1, 9, 0, 0, 0, zone)
		if actual := hours.BuildSchedule(eve).ComputeOnlineTime(eve, morning); actual != 3*time.Hour {
			t.Errorf("from %v to %v: actual %v online, expected 3h", eve, morning, actual)
		}
	}
}
