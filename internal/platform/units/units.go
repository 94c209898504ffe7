// Package units parses quantities such as "96MB" or "1.5copies/h", and formats them to three significant digits.
package units

import (
	"math"
	"strconv"
)

// FormatSize returns a text like "96.1 MB".
func FormatSize[T ~int64 | ~float64](byteCount T) string {
	return formatDecimal(float64(byteCount), "B")
}

// FormatBitRate returns a text like "2.96 Mbit/s".
func FormatBitRate(bytesPerSecond float64) string { return formatDecimal(8*bytesPerSecond, "bit/s") }

func formatDecimal(value float64, unit string) string {
	value = math.Round(value) // A decayed average would otherwise have an exponent.
	prefixes := []string{"", "k", "M", "G", "T", "P", "E"}
	for value >= 999.5 && len(prefixes) > 1 {
		value, prefixes = value/1000, prefixes[1:]
	}
	return strconv.FormatFloat(value, 'g', 3, 64) + " " + prefixes[0] + unit
}
