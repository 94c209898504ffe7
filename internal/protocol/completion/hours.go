package completion

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	minutesPerDay = 24 * 60
	maxRangeCount = 12
)

const timePattern = `(\d\d?)(?:[:.h]([0-5]\d)|h)?(?:([ap])\.?m\.?)?`

var (
	rangePattern = regexp.MustCompile(`^(?:from)?` + timePattern + `(?:[-–—]|to|until)` + timePattern + `$`)
	// fullDayPattern matches a text that is certainly on the 24-hour clock.
	fullDayPattern = regexp.MustCompile(`(^|[^\d:.])(0|1[3-9]|2\d)|\dh`)
	// exactRangePattern is on it even if it passes midnight.
	exactRangePattern = regexp.MustCompile(`^\d\d:\d\d\D+\d\d:\d\d$`)
	wordReplacer      = strings.NewReplacer("noon", "12pm", "midnight", "12am")
)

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

// Set parses text. An empty text, or "always", is the whole day.
func (h *Hours) Set(text string) error {
	var ranges []minuteRange
	text = wordReplacer.Replace(strings.ToLower(strings.Join(strings.Fields(text), "")))
	if slices.Contains([]string{"always", "allday", "24/7"}, text) {
		text = "0-24"
	}
	for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || r == ';' }) {
		readings := listReadings(field, fullDayPattern.MatchString(text))
		if len(readings) == 0 {
			return fmt.Errorf(`%.40q is not a clear range of hours; write two different times on the 24-hour clock, like "09:00-17:30", or like "9am-5:30pm"`, field)
		}
		if len(readings) > 1 {
			return fmt.Errorf("does %q mean %s or %s? Write it so, on the 24-hour clock", field, Hours{readings[:1]}, Hours{readings[1:]})
		}
		if len(ranges) == maxRangeCount {
			return fmt.Errorf("the online hours have more than %d ranges", maxRangeCount)
		}
		ranges = append(ranges, readings[0])
	}
	h.ranges = ranges
	return nil
}

// listReadings returns no range for an invalid text, and two for one like "6-11". If only the end has "am"
// or "pm", the range is the shorter one, as in "6-11pm" and "9-5pm". isOn24HourClock says what other ranges show.
func listReadings(text string, isOn24HourClock bool) []minuteRange {
	const halfDay = minutesPerDay / 2
	match := rangePattern.FindStringSubmatch(text)
	if match == nil {
		return nil
	}
	start, isStartClear := parseTime(match[1], match[2], match[3])
	end, isEndClear := parseTime(match[4], match[5], match[6])
	length, hasHalf := (end-start+minutesPerDay)%halfDay, match[3]+match[6] != ""
	switch {
	case start >= minutesPerDay || end > minutesPerDay || start == end:
		return nil
	case isStartClear && isEndClear:
	case !hasHalf && (isStartClear || isEndClear || isOn24HourClock && start < end || exactRangePattern.MatchString(text)):
	case length == 0:
		return nil
	case isStartClear:
		return []minuteRange{{start, (start + length) % minutesPerDay}, {start, (start + halfDay + length) % minutesPerDay}}
	case isEndClear:
		start = (end - length + minutesPerDay) % minutesPerDay
	default:
		start %= halfDay
		return []minuteRange{{start, start + length}, {start + halfDay, (start + halfDay + length) % minutesPerDay}}
	}
	return []minuteRange{{start, end}}
}

// parseTime returns the minutes after midnight, which exceed minutesPerDay for an invalid time,
// and whether the half of the day is certain. half is "a", "p" or empty.
func parseTime(hourText, minuteText, half string) (minutes int, isClear bool) {
	hour, _ := strconv.Atoi(hourText)
	minute, _ := strconv.Atoi(minuteText) // Omitted minutes are zero.
	isOn12HourClock := 1 <= hour && hour <= 12
	switch {
	case half == "":
		return 60*hour + minute, !isOn12HourClock
	case !isOn12HourClock:
		return minutesPerDay + 1, true
	case half == "p":
		minute += minutesPerDay / 2
	}
	return hour%12*60 + minute, true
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

// BuildSchedule returns the absences from now on, in the time zone of now.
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
			yesterday := time.Date(now.Year(), now.Month(), now.Day()-1, 0, start, 0, 0, now.Location())
			if 60*yesterday.Hour()+yesterday.Minute() != start { // Daylight saving skipped that time.
				yesterday = time.Date(now.Year(), now.Month(), now.Day()-2, 0, start, 0, 0, now.Location())
			}
			schedule = append(schedule, Absence{Start: yesterday, Duration: time.Duration(gap) * time.Minute, Period: Day, FollowsClock: true})
		}
	}
	return schedule
}
