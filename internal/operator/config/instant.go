package config

import (
	"fmt"
	"strings"
	"time"

	"pollen/internal/platform/units"
)

// Instant is a date and time, in seconds since the Unix epoch. Zero is unset.
type Instant int64

// UnmarshalTOML parses a raw TOML value. It needs a UTC offset, because every server
// reads the file in its own time zone.
func (i *Instant) UnmarshalTOML(raw []byte) error {
	return units.SetFromTOML(func(text string) error {
		parsed, err := ParseTime(text, nil)
		*i = Instant(parsed.Unix())
		return err
	}, raw)
}

func (i Instant) String() string { return time.Unix(int64(i), 0).UTC().Format(time.RFC3339) }

// ParseTime parses RFC 3339, in which the seconds are optional and a space may replace the "T".
// Text without a UTC offset is in location, or an error if location is nil or does not have that time exactly once.
func ParseTime(text string, location *time.Location) (time.Time, error) {
	date, clock, _ := strings.Cut(strings.NewReplacer("UTC", "Z", "T", " ").Replace(strings.ToUpper(strings.TrimSpace(text))), " ")
	compact := date + " " + strings.ReplaceAll(clock, " ", "")
	for _, layout := range []string{"2006-1-2 15:04", "2006-1-2 15:04:05"} {
		if parsed, err := time.Parse(layout+"Z07:00", compact); err == nil {
			return parsed, nil
		}
		if location == nil {
			continue
		}
		if parsed, err := time.ParseInLocation(layout, compact, location); err == nil {
			wallTime, _ := time.Parse(layout, compact)
			return parsed, checkOccursOnce(text, wallTime, parsed)
		}
	}
	return time.Time{}, fmt.Errorf(`%q is not a date and time; write it like "2030-05-01 18:00+02:00"`, text)
}

// checkOccursOnce refuses a local time that a change of the UTC offset repeats or skips. wallTime
// is text read as UTC, and parsed is text read in its location.
func checkOccursOnce(text string, wallTime, parsed time.Time) error {
	occurrences := map[int64]bool{}
	for _, shift := range []time.Duration{-24 * time.Hour, 0, 24 * time.Hour} {
		_, offset := parsed.Add(shift).Zone()
		candidate := wallTime.Add(-time.Duration(offset) * time.Second).In(parsed.Location())
		if _, actualOffset := candidate.Zone(); actualOffset == offset {
			occurrences[candidate.Unix()] = true
		}
	}
	if len(occurrences) == 1 {
		return nil
	}
	problem := "occurs twice"
	if len(occurrences) == 0 {
		problem = "does not exist"
	}
	return fmt.Errorf("%q %s in this time zone, because the clocks change that day; add the UTC offset, like %q", text, problem, parsed.Format("2006-01-02 15:04-07:00"))
}
