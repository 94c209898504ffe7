package units

import "testing"

func TestFormatBitRate(t *testing.T) {
	for bytesPerSecond, expected := range map[float64]string{
		3e-9: "0 bit/s", 60.1: "481 bit/s", 124.99: "1 kbit/s", 370e3: "2.96 Mbit/s",
	} {
		if actual := FormatBitRate(bytesPerSecond); actual != expected {
			t.Errorf("FormatBitRate(%v) = %q, expected %q", bytesPerSecond, actual, expected)
		}
	}
}
