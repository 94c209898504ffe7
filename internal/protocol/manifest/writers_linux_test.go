package manifest

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestSourceIsRefusedOnlyIfAWriterOutlastsTheTimeout(t *testing.T) {
	for _, isClosed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			const settleTime = 2 * time.Second
			directory := t.TempDir()
			writer, err := os.Create(filepath.Join(directory, "film"))
			if err != nil {
				t.Fatal(err)
			}
			defer writer.Close()
			scanned, err := scanDirectory(directory, nil)
			if err != nil || !isOpenForWriting(writer.Name()) {
				t.Skipf("no writer is visible in this file system: %v", err)
			}
			if isClosed {
				defer time.AfterFunc(settleTime+time.Second, func() { writer.Close() }).Stop()
			}
			if err := scanned.waitUntilSettled(t.Context(), directory, BuildOptions{SettleTime: settleTime}); (err == nil) != isClosed {
				t.Errorf("isClosed %t: actual error %v", isClosed, err)
			}
		})
	}
}
