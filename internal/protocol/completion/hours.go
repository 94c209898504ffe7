package completion

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	minutesPerDay = 24 * 60
	maxRangeCount = 12
)

var rangePattern = regexp.MustCompile(`^(\d\d?)(?:[:.]([0-5]\d))?[-–](\d\d?)(?:[:.]([0-5]\d))?$`)

// Hours are the local times of day at which a member says that its computer is on, such as
// "07:00-09:00,18:00-01:00". The zero value is the whole day. It is a flag value and JSON text.
type Hours struct{ ranges []minuteRange }

// minuteRange is in minutes after midnight. It passes midnight if end is below start.
type minuteRange struct{ start, end int }

func (r minuteRange) contains(minute int) bool {
	if r.end < r.start {
		return minute >= r.start || minute < r.end
	}
	return minute >= r.start && minute < r.end
}

// Set parses text. An empty text is the whole day.
func (h *Hours) Set(text string) error {
	var ranges []minuteRange
	for field := range strings.FieldsFuncSeq(strings.Join(strings.Fields(text), ""), func(r rune) bool { return r == ',' || r == ';' }) {
		parsed, ok := parseRange(field)
		if !ok {
			return fmt.Errorf(`%.40q is not a range of hours; write two different times on the 24-hour clock, like "07:00-23:30"`, field)
		}
		if len(ranges) == maxRangeCount {
			return fmt.Errorf("the online hours have more than %d ranges", maxRangeCount)
		}
		ranges = append(ranges, parsed)
	}
	h.ranges = ranges
	return nil
}

func parseRange(text string) (parsed minuteRange, ok bool) {
	match := rangePattern.FindStringSubmatch(text)
	if match == nil {
		return parsed, false
	}
	var numbers [4]int
	for index := range numbers {
		numbers[index], _ = strconv.Atoi(match[index+1]) // Omitted minutes are zero.
	}
	parsed = minuteRange{60*numbers[0] + numbers[1], 60*numbers[2] + numbers[3]}
	return parsed, parsed.start < minutesPerDay && parsed.end <= minutesPerDay && parsed.start != parsed.end
}

// String returns the text that Set parses.
func (h Hours) String() string {
	fields := make([]string, len(h.ranges))
	for index, r := range h.ranges {
		fields[index] = fmt.Sprintf("%02d:%02d-%02d:%02d", r.start/60, r.start%60, r.end/60, r.end%60)
	}
	return strings.Join(fields, ",")
}

// Type names the value in a command's help.
func (Hours) Type() string { return "hours" }

// MarshalText implements encoding.TextMarshaler.
func (h Hours) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hours) UnmarshalText(text []byte) error { return h.Set(string(text)) }

// BuildSchedule returns the absences from now on, at the UTC offset that now has.
func (h Hours) BuildSchedule(now time.Time) (schedule Schedule) {
	for _, ending := range h.ranges {
		start, gap := ending.end%minutesPerDay, minutesPerDay
		for _, next := range h.ranges {
			gap = min(gap, (next.start-start+minutesPerDay)%minutesPerDay)
			if next.contains(start) {
				gap = 0
			}
		}
		if gap > 0 {
			yesterday := time.Date(now.Year(), now.Month(), now.Day()-1, 0, start, 0, 0, time.FixedZone(now.Zone()))
			schedule = append(schedule, Absence{Start: yesterday, Duration: time.Duration(gap) * time.Minute, Period: Day})
		}
	}
	return schedule
}
