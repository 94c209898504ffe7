package units

import (
	"fmt"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2/unstable"
)

func (d Duration) String() string { return time.Duration(d).String() }

// String rounds to three significant digits, like "96.1 MB".
func (s Size) String() string { return FormatSize(s) }

// String rounds to three significant digits, like "2.96 Mbit/s".
func (r Rate) String() string { return FormatBitRate(float64(r)) }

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
	return FormatSize(b.BytesPerSecond) + "/s"
}

// UnmarshalTOML parses a raw TOML value.
func (d *Duration) UnmarshalTOML(raw []byte) error { return SetFromTOML(d.Set, raw) }

// Type names the value in a flag's help text.
func (Duration) Type() string { return "duration" }

// UnmarshalTOML parses a raw TOML value.
func (s *Size) UnmarshalTOML(raw []byte) error { return SetFromTOML(s.Set, raw) }

// Type names the value in a flag's help text.
func (Size) Type() string { return "size" }

// UnmarshalTOML parses a raw TOML value.
func (r *Rate) UnmarshalTOML(raw []byte) error { return SetFromTOML(r.Set, raw) }

// Type names the value in a flag's help text.
func (Rate) Type() string { return "rate" }

// UnmarshalTOML parses a raw TOML value.
func (v *Volume) UnmarshalTOML(raw []byte) error { return SetFromTOML(v.Set, raw) }

// UnmarshalTOML parses a raw TOML value.
func (b *Budget) UnmarshalTOML(raw []byte) error { return SetFromTOML(b.Set, raw) }

// Type names the value in a flag's help text.
func (Budget) Type() string { return "rate" }

// SetFromTOML passes a raw TOML value to set, without its quotation marks. The
// decoder bypasses encoding.TextUnmarshaler for values that fit the underlying
// type, and would read "deadline = 36" as 36 nanoseconds.
func SetFromTOML(set func(string) error, raw []byte) error {
	if err := set(strings.Trim(string(raw), `"'`)); err != nil {
		return unstable.NewParserError(raw, "%s", err)
	}
	return nil
}
