package keyrelease_test

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
)

func TestServerListensForAHoldBeforeItReleases(t *testing.T) {
	for name, test := range map[string]struct {
		isCopy                            bool
		startTime                         time.Time
		isReleasedAtOnce, isReleasedLater bool
	}{
		"running":            {false, operatortest.DistantTime.Add(-time.Second), true, true},
		"restarted":          {false, operatortest.DistantTime, false, true},
		"restored":           {true, operatortest.DistantTime.Add(-time.Second), false, true},
		"restored, too late": {true, operatortest.DistantTime, false, false},
	} {
		directory := operatortest.InitDirectory(t)
		operatortest.PublishFiles(t, directory, publish.PackOptions{Embargoes: []string{"film"}, ReleaseTime: operatortest.DistantTime}, operatortest.SourceFiles{"film": "A"})
		if test.isCopy {
			directory = operatortest.CopyDirectory(t, directory)
		}
		synctest.Test(t, func(t *testing.T) {
			schedule := keyrelease.NewSchedule(directory)
			_ = schedule.ReleaseDueKeys(test.startTime)
			for _, expected := range []bool{test.isReleasedAtOnce, test.isReleasedLater} {
				err := schedule.ReleaseDueKeys(operatortest.DistantTime)
				if actual := directory.Catalogs.ReleasedKeys().Len() > 0; actual != expected || (err == nil) != expected {
					t.Errorf("%s: actual release %t with error %v, expected %t", name, actual, err, expected)
				}
				time.Sleep(keyrelease.Delay)
			}
		})
	}
}

func TestHoldThatArrivesDuringAReleasePreventsIt(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{Embargoes: []string{"film"}, ReleaseTime: operatortest.DistantTime}, operatortest.SourceFiles{"film": "A"})
	scheduled := directory.Catalog()
	operatortest.RequireNoError(t, keyrelease.ScheduleRelease(directory, 1, time.Time{}))
	if operatortest.RequireNoError(t, directory.ReleaseKeys(scheduled, scheduled.Embargoes[0])); directory.Catalogs.ReleasedKeys().Len() > 0 {
		t.Error("the key is released by a catalog that a hold has replaced")
	}
}
