package config

import (
	"fmt"
	"strconv"
	"time"
)

func (d Duration) String() string { return time.Duration(d).String() }

// String rounds to three significant digits, like "96.1 MB".
func (s Size) String() string { return formatDecimal(float64(s), "B") }

// String rounds to three significant digits, like "2.96 Mbit/s".
func (r Rate) String() string { return formatDecimal(8*float64(r), "bit/s") }

func (v Volume) String() string {
	if v.Copies == 1 {
		return "1 copy"
	}
	if v.Copies != 0 {
		return fmt.Sprintf("%.4g copies", v.Copies)
	}
	return Size(v.Bytes).String()
}

func (b Budget) String() string {
	if b.CopiesPerSecond != 0 {
		return fmt.Sprintf("%.4g copies/h", b.CopiesPerSecond*time.Hour.Seconds())
	}
	if b.BytesPerSecond == 0 {
		return "0"
	}
	return formatDecimal(b.BytesPerSecond, "B/s")
}

func formatDecimal(value float64, unit string) string {
	prefixes := []string{"", "k", "M", "G", "T", "P", "E"}
	for value >= 999.5 && len(prefixes) > 1 {
		value, prefixes = value/1000, prefixes[1:]
	}
	return strconv.FormatFloat(value, 'g', 3, 64) + " " + prefixes[0] + unit
}

// UnmarshalTOML parses a raw TOML value.
func (d *Duration) UnmarshalTOML(raw []byte) error { return setFromTOML(d.Set, raw) }

// Type names the value in a flag's help text.
func (Duration) Type() string { return "duration" }

// UnmarshalTOML parses a raw TOML value.
func (s *Size) UnmarshalTOML(raw []byte) error { return setFromTOML(s.Set, raw) }

// Type names the value in a flag's help text.
func (Size) Type() string { return "size" }

// UnmarshalTOML parses a raw TOML value.
func (r *Rate) UnmarshalTOML(raw []byte) error { return setFromTOML(r.Set, raw) }

// Type names the value in a flag's help text.
func (Rate) Type() string { return "rate" }

// UnmarshalTOML parses a raw TOML value.
func (v *Volume) UnmarshalTOML(raw []byte) error { return setFromTOML(v.Set, raw) }

// UnmarshalTOML parses a raw TOML value.
func (b *Budget) UnmarshalTOML(raw []byte) error { return setFromTOML(b.Set, raw) }

// Type names the value in a flag's help text.
func (Budget) Type() string { return "rate" }
