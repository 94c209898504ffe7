package units

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// MaxQuantity keeps every parsed value within an int64.
const MaxQuantity = 1e18

// Duration is a time span with a unit, such as "36h", "1h30m" or "2d".
type Duration time.Duration

// Size is a byte count, written like "96MB" or "256 KiB".
type Size int64

// Rate is in bytes per second, written like "5Mbit/s", "20MB/s" or "72GB/h".
type Rate float64

// Volume is a Size or a multiple of the pack size, such as "1.5copies".
type Volume struct {
	Bytes, Copies float64
}

// Budget is a Rate or pack copies per time, such as "1.5copies/h" or
// "3copies/259s".
type Budget struct {
	BytesPerSecond, CopiesPerSecond float64
}

// Size returns the volume for a pack of packSize bytes.
func (v Volume) Size(packSize int64) Size {
	return Size(min(MaxQuantity, v.Bytes+v.Copies*float64(packSize)))
}

// Rate returns the budget for a pack of packSize bytes.
func (b Budget) Rate(packSize int64) Rate {
	return Rate(min(MaxQuantity, b.BytesPerSecond+b.CopiesPerSecond*float64(packSize)))
}

// Set parses text. With String and Type it makes each unit a flag value.
func (d *Duration) Set(text string) error {
	compact := strings.ToLower(removeSpaces(text))
	duration, err := time.ParseDuration(compact)
	if err != nil {
		number, unit, ok := splitQuantity(compact)
		nanoseconds := number * float64(getTimeUnit(unit))
		if !ok || getTimeUnit(unit) == 0 || nanoseconds > MaxQuantity {
			return fmt.Errorf(`%q is not a duration; write it like "36h", "1h30m" or "2.5s"`, text)
		}
		duration = time.Duration(nanoseconds)
	}
	*d = Duration(duration)
	return nil
}

// Set parses text. A bare number is a byte count.
func (s *Size) Set(text string) error {
	volume, ok := parseVolume(removeSpaces(text))
	if !ok || volume.Copies != 0 {
		return fmt.Errorf(`%q is not a size; write it like "96MB", "1.5GB" or "256KiB"`, text)
	}
	*s = Size(math.Round(volume.Bytes))
	return nil
}

// Set parses text.
func (v *Volume) Set(text string) error {
	compact := removeSpaces(text)
	volume, ok := parseVolume(compact)
	if number, unit, _ := splitQuantity(compact); !ok || (unit == "" && number != 0) {
		return fmt.Errorf(`%q is not an amount of data; write it like "1.5copies" or "72GB"`, text)
	}
	*v = volume
	return nil
}

// Set parses text. Only zero may be written without a unit.
func (r *Rate) Set(text string) error {
	budget, ok := parseBudget(text)
	if !ok || budget.CopiesPerSecond != 0 {
		return fmt.Errorf(`%q is not a rate; write it like "2.5Mbit/s" (bits) or "20MB/s" (bytes)`, text)
	}
	*r = Rate(budget.BytesPerSecond)
	return nil
}

// Set parses text. Only zero may be written without a unit.
func (b *Budget) Set(text string) error {
	budget, ok := parseBudget(text)
	if !ok {
		return fmt.Errorf(`%q is not a budget; write it like "1.5copies/h", "72GB/h" (bytes) or "160Mbit/s" (bits)`, text)
	}
	*b = budget
	return nil
}

func parseBudget(text string) (Budget, bool) {
	compact := strings.NewReplacer("bps", "bit/s", "Bps", "B/s").Replace(removeSpaces(text))
	if compact == "0" {
		return Budget{}, true
	}
	amount, period, _ := strings.Cut(compact, "/")
	volume, ok := parseVolume(amount)
	duration := Duration(getTimeUnit(strings.ToLower(period)))
	if duration == 0 && duration.Set(period) != nil {
		return Budget{}, false
	}
	// "Mb/s" is used for both bits and bytes, which differ by a factor of 8.
	if _, unit, _ := splitQuantity(amount); !ok || duration <= 0 || unit == "" || strings.HasSuffix(unit, "b") {
		return Budget{}, false
	}
	seconds := time.Duration(duration).Seconds()
	return Budget{volume.Bytes / seconds, volume.Copies / seconds}, volume.Bytes/seconds <= MaxQuantity
}

func parseVolume(compact string) (Volume, bool) {
	number, unit, ok := splitQuantity(strings.ToLower(compact))
	if unit == "copy" || unit == "copies" {
		return Volume{Copies: number}, ok
	}
	unitSize := getByteUnit(unit)
	return Volume{Bytes: number * unitSize}, ok && unitSize > 0 && number*unitSize <= MaxQuantity
}

// splitQuantity separates a non-negative decimal number from the unit after it.
func splitQuantity(compact string) (number float64, unit string, ok bool) {
	unit = strings.TrimLeft(compact, "0123456789._")
	number, err := strconv.ParseFloat(strings.ReplaceAll(strings.TrimSuffix(compact, unit), "_", ""), 64)
	return number, unit, err == nil && number <= MaxQuantity
}

// getByteUnit returns the bytes in one lower-case unit, or 0 if it is unknown.
func getByteUnit(unit string) float64 {
	if unit == "" {
		return 1
	}
	scale := 1.0
	if power := strings.IndexByte("kmgtp", unit[0]) + 1; power > 0 {
		var isBinary bool
		scale = math.Pow(1000, float64(power))
		if unit, isBinary = strings.CutPrefix(unit[1:], "i"); isBinary {
			scale = math.Pow(1024, float64(power))
		}
	}
	switch unit {
	case "b", "byte", "bytes":
		return scale
	case "bit", "bits":
		return scale / 8
	}
	return 0
}

// getTimeUnit returns the length of one lower-case unit, or 0 if it is unknown.
func getTimeUnit(unit string) time.Duration {
	switch unit {
	case "s", "sec", "second", "seconds":
		return time.Second
	case "m", "min", "minute", "minutes":
		return time.Minute
	case "h", "hr", "hour", "hours":
		return time.Hour
	case "d", "day", "days":
		return 24 * time.Hour
	}
	return 0
}

func removeSpaces(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsSpace), "")
}
