package store

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestReportDoesNotWaitForASlowDriveButAnInspectionDoes(t *testing.T) {
	files := map[string][]byte{}
	for index := range 4000 {
		files[fmt.Sprint("file", 1000+index)] = []byte{byte(index)}
	}
	source := publishPack(t, files, manifest.BuildOptions{PieceSize: 1 << 16})
	synctest.Test(t, func(t *testing.T) {
		var latency atomic.Int64
		m := newCompleteMember(t, disktest.Intercept(disktest.New(), func(disktest.Call) error {
			time.Sleep(time.Duration(latency.Load()))
			return nil
		}), source)
		latency.Store(int64(10 * time.Millisecond))
		start := time.Now()
		for range 10 {
			if !m.ConfirmComplete() {
				t.Error("a slow drive made the store incomplete")
			}
		}
		if actual := time.Since(start); actual > 2*confirmTimeout {
			t.Errorf("ten reports took %v of simulated time, expected at most %v", actual, 2*confirmTimeout)
		}
		requireSuccess(t, m.version.Remove(m.getPath("file4999")))
		if m.InspectComplete() {
			t.Error("InspectComplete = true without the last file, expected false")
		}
		latency.Store(0)
	})
}
