package budget

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk"
)

const testTotal = 10 << 20

func openTestTotal(path string, limit int64) *Total {
	total := OpenTotal(NewLimiter(1e9, nil), disk.OS{}, path)
	total.SetLimit(limit)
	time.Sleep(time.Second) // The bucket fills.
	return total
}

// sendDatagrams returns the bytes that total admits of up to datagramCount datagrams.
func sendDatagrams(total *Total, datagramCount int) int64 {
	for range datagramCount {
		total.limiter.ChargeDatagram(1000)
	}
	return total.limiter.SpentBytes()
}

func TestTotalHoldsAcrossCrashesAndRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, test := range map[string]struct {
			datagramCount int
			isClosed      bool
			minShare      float64
		}{"crash within a reservation": {700, false, 0.65}, "crash at its end": {5000, false, 0.9}, "restart": {300, true, 0.9}} {
			path := filepath.Join(t.TempDir(), "egress")
			var sentBytes int64
			var err error
			for err == nil && sentBytes <= testTotal {
				total := openTestTotal(path, testTotal)
				err = total.Reserve()
				sentBytes += sendDatagrams(total, test.datagramCount)
				if test.isClosed {
					err = errors.Join(err, total.Close())
				}
			}
			if !errors.Is(err, ErrTotalSpent) || sentBytes > testTotal || float64(sentBytes) < test.minShare*testTotal {
				t.Errorf("%s: sent %d bytes until %v, expected at most %d and at least %v of that", name, sentBytes, err, testTotal, test.minShare)
			}
			if err := openTestTotal(path, 2*testTotal).Reserve(); err != nil {
				t.Errorf("%s: with a higher limit: %v", name, err)
			}
		}
	})
}

func TestUnusableFileStopsOnlyALimitedProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		damagedPath, encoded := filepath.Join(t.TempDir(), "egress"), encodeTotal(5)
		encoded[len(totalFileMagic)+7] ^= 1
		if err := os.WriteFile(damagedPath, encoded, 0o600); err != nil {
			t.Fatal(err)
		}
		for _, path := range []string{damagedPath, filepath.Join(t.TempDir(), "missing", "egress")} {
			unlimited := openTestTotal(path, Unlimited)
			if err := unlimited.Reserve(); err != nil || sendDatagrams(unlimited, 1) == 0 {
				t.Errorf("%s without a limit: actual error %v, expected to send", path, err)
			}
			limited := openTestTotal(path, testTotal)
			if err := limited.Reserve(); err == nil || !strings.Contains(err.Error(), filepath.Dir(path)) || sendDatagrams(limited, 1) > 0 {
				t.Errorf("%s with a limit: actual error %v, expected one that names the path, and no egress", path, err)
			}
		}
	})
}
