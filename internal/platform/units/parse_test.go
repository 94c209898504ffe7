package units

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func assertParses[T comparable](t *testing.T, parse func(*T, string) error, valid map[string]T, invalid ...string) {
	t.Helper()
	for text, expected := range valid {
		var actual T
		if err := parse(&actual, text); err != nil || actual != expected {
			t.Errorf("%q: actual %#v, %v, expected %#v", text, actual, err, expected)
		}
	}
	for _, text := range invalid {
		if err := parse(new(T), text); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("%q is not", text)) {
			t.Errorf("%q: actual %v, expected an error that names the value", text, err)
		}
	}
}

func TestParseDuration(t *testing.T) {
	const hour = Duration(time.Hour)
	assertParses(t, (*Duration).Set,
		map[string]Duration{"36h": 36 * hour, " 36 Hours": 36 * hour, "1.5d": 36 * hour, "1h 30m": 3 * hour / 2, "-1h": -hour, "0": 0},
		"", "36", "1,5h", "soon", "999999999d")
}

func TestParseSize(t *testing.T) {
	assertParses(t, (*Size).Set,
		map[string]Size{"96MB": 96e6, "256 KiB": 256 << 10, "1.5\u00a0gb": 1.5e9, "65_536": 65536, "0": 0},
		"", "MB", "-1MB", "1,500MB", "1copy", "5 M", "9999PB")
}

func TestParseRate(t *testing.T) {
	assertParses(t, (*Rate).Set,
		map[string]Rate{"20MB/s": 20e6, "72 GB / h": 20e6, "160Mbit/s": 20e6, "160 Mbps": 20e6, "20MBps": 20e6, "0": 0},
		"", "20", "20/s", "20MB", "20Mb/s", "20mb/s", "1copy/h", "1MB/0s", "1MB/-1s", "NaNB/s")
}

func TestParseBudget(t *testing.T) {
	assertParses(t, (*Budget).Set,
		map[string]Budget{"1.5 Copies/hour": {CopiesPerSecond: 1.5 / 3600}, "3copies/259s": {CopiesPerSecond: 3.0 / 259}, "72GB/h": {BytesPerSecond: 20e6}},
		"1.5", "1.5copies", "1,5copies/h")
	if actual := (Budget{CopiesPerSecond: 1.5 / 3600}).Rate(48e9); actual != 20e6 {
		t.Errorf("actual %v, expected 20 MB/s", actual)
	}
}

func TestParseVolume(t *testing.T) {
	assertParses(t, (*Volume).Set, map[string]Volume{"1copy": {Copies: 1}, "50GB": {Bytes: 50e9}, "0": {}}, "2", "1copy/h")
}

func TestFormat(t *testing.T) {
	for expected, value := range map[string]fmt.Stringer{
		"0 B": Size(0), "999 B": Size(999), "1 MB": Size(999_999), "48 GB": Size(48e9), "2.96 Mbit/s": Rate(48e9 / 129600.0),
		"1.5 copies/h": Budget{CopiesPerSecond: 1.5 / 3600}, "20 MB/s": Budget{BytesPerSecond: 20e6},
	} {
		if actual := value.String(); actual != expected {
			t.Errorf("actual %q, expected %q", actual, expected)
		}
	}
}
