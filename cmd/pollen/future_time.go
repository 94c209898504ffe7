package main

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	"pollen/internal/operator/config"
	"pollen/internal/platform/units"
)

// futureTime is a flag that takes a duration from now, or a date and time. Zero is unset.
type futureTime struct {
	time.Time
	isRelative bool
}

func (f *futureTime) Set(text string) error {
	var duration units.Duration
	now := time.Now()
	parsed, timeErr := config.ParseTime(text, time.Local)
	if timeErr != nil {
		if number, isAmbiguous := strings.CutSuffix(strings.TrimSpace(text), "M"); isAmbiguous && !strings.ContainsFunc(number, unicode.IsLetter) {
			return fmt.Errorf(`%q may mean minutes or months; write "min", "d" or a date`, text)
		}
		if err := duration.Set(text); err != nil {
			return errors.Join(err, timeErr)
		}
		parsed = now.Add(time.Duration(duration))
	}
	if !parsed.After(now) {
		return fmt.Errorf("%s has passed; expected a later time, or a positive duration such as 36h", parsed.Format(deadlineLayout))
	}
	f.Time, f.isRelative = parsed, timeErr != nil
	return nil
}

func (f *futureTime) String() string {
	if f.IsZero() {
		return ""
	}
	return f.Format(deadlineLayout)
}

func (*futureTime) Type() string { return "time" }
