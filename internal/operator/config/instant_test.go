package config

import (
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

func TestParseTime(t *testing.T) {
	location := time.FixedZone("", 2*60*60)
	expected := time.Date(2030, 5, 1, 18, 0, 0, 0, location)
	for _, text := range []string{
		"2030-05-01 18:00", " 2030-05-01  18:00:00 ", "2030-05-01t18:00+02:00", "2030-05-01 16:00 UTC", "2030-05-01 17:00 +01:00",
		"2030-05-1 18:00", "2030-5-1 18:00",
	} {
		if actual, err := ParseTime(text, location); err != nil || !actual.Equal(expected) {
			t.Errorf("%q: actual %v, %v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "2030-05-01", "2030-05-118:00", "2030-05-32 18:00"} {
		if actual, err := ParseTime(text, location); err == nil {
			t.Errorf("%q: actual %v, expected an error", text, actual)
		}
	}
}

func TestParseTimeRefusesALocalTimeThatDoesNotOccurOnce(t *testing.T) {
	location, err := time.LoadLocation("Europe/London")
	if err != nil {
		t.Fatal(err)
	}
	for text, expected := range map[string]string{
		"2036-10-26 01:30": "occurs twice", "2036-03-30 01:30": "does not exist",
		"2036-10-26 00:59": "", "2036-10-26 02:00": "", "2036-03-30 02:00": "", "2036-10-26 01:30+01:00": "",
	} {
		if _, err := ParseTime(text, location); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: actual error %v, expected %q", text, err, expected)
		}
	}
}
