package operator

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestServerListensForAHoldBeforeItReleases(t *testing.T) {
	for name, test := range map[string]struct {
		isCopy                            bool
		startTime                         time.Time
		isReleasedAtOnce, isReleasedLater bool
	}{
		"running":            {false, distantTime.Add(-time.Second), true, true},
		"restarted":          {false, distantTime, false, true},
		"restored":           {true, distantTime.Add(-time.Second), false, true},
		"restored, too late": {true, distantTime, false, false},
	} {
		directory := initDirectory(t)
		publishFiles(t, directory, PackOptions{Embargoes: []string{"film"}, ReleaseTime: distantTime}, sourceFiles{"film": "A"})
		if test.isCopy {
			directory = copyDirectory(t, directory)
		}
		synctest.Test(t, func(t *testing.T) {
			schedule := directory.NewReleaseSchedule()
			_ = schedule.ReleaseDueKeys(test.startTime)
			for _, expected := range []bool{test.isReleasedAtOnce, test.isReleasedLater} {
				err := schedule.ReleaseDueKeys(distantTime)
				if actual := directory.Catalogs.ReleasedKeys().Len() > 0; actual != expected || (err == nil) != expected {
					t.Errorf("%s: actual release %t with error %v, expected %t", name, actual, err, expected)
				}
				time.Sleep(ReleaseDelay)
			}
		})
	}
}

func TestHoldThatArrivesDuringAReleasePreventsIt(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Embargoes: []string{"film"}, ReleaseTime: distantTime}, sourceFiles{"film": "A"})
	scheduled := directory.Catalog()
	requireNoError(t, directory.ScheduleRelease(1, time.Time{}))
	if requireNoError(t, directory.releaseKeys(scheduled, scheduled.Embargoes[0])); directory.Catalogs.ReleasedKeys().Len() > 0 {
		t.Error("the key is released by a catalog that a hold has replaced")
	}
}
