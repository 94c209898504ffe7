package viewer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
)

// ceremonyTest is a viewer on the clock of a bubble, with a catalog that the test replaces.
type ceremonyTest struct {
	*testViewer
	catalog   atomic.Pointer[catalog.Catalog]
	isOffline atomic.Bool
}

// runCeremonyTest reserves a ceremony a day ahead, cuts the power, and calls test while the next process runs.
func runCeremonyTest(t *testing.T, test func(t *testing.T, v *ceremonyTest, start time.Time)) {
	v := &ceremonyTest{testViewer: newTestViewer(t)}
	synctest.Test(t, func(t *testing.T) {
		config, start := v.config, time.Now().Add(24*time.Hour)
		config.Host.Clock, config.Catalog = nil, v.catalog.Load
		config.IsCatalogConfirmed = func() bool { return !v.isOffline.Load() }
		v.openViewer(config)
		if err := v.SetReservation(true); err == nil {
			t.Error("a reservation without a ceremony succeeded, expected an error")
		}
		v.announceCeremony("Gala", start)
		if err := v.SetReservation(true); err != nil {
			t.Fatal(err)
		}
		config.Host.FS().(*disktest.FS).LosePower(nil)
		v.openViewer(config)
		defer wait.StartTask(t.Context(), v.followReservations)()
		test(t, v, start)
	})
}

func (v *ceremonyTest) announceCeremony(title string, start time.Time) {
	v.catalog.Store(&catalog.Catalog{Notice: catalog.Notice{CeremonyTitle: title, CeremonyStart: start.Unix()}})
}

func (v *ceremonyTest) checkAt(t *testing.T, instant time.Time, expectsSession, expectsReservation bool) {
	t.Helper()
	time.Sleep(time.Until(instant))
	synctest.Wait()
	if status := v.Status(); (status.State != StateIdle) != expectsSession || status.Ceremony.IsReserved != expectsReservation || (v.reservation.Load() != nil) != expectsReservation {
		t.Errorf("the status is %+v, expected a session: %v, and a reservation: %v", status, expectsSession, expectsReservation)
	}
}

func TestReservationSurvivesALossOfPowerAndFollowsAPostponedStart(t *testing.T) {
	runCeremonyTest(t, func(t *testing.T, v *ceremonyTest, start time.Time) {
		v.checkAt(t, start.Add(-maxConnectionLead-time.Second), false, true)
		start = start.Add(3 * time.Hour)
		v.announceCeremony("Gala", start)
		v.checkAt(t, start.Add(-maxConnectionLead-time.Second), false, true)
		v.checkAt(t, start.Add(-minConnectionLead+maintenanceInterval), true, true)
		v.checkAt(t, start.Add(maxStartDelay-time.Second), true, true)
		v.checkAt(t, start.Add(maxStartDelay+2*maintenanceInterval), true, false)
	})
}

func TestReservationDoesNotApplyToAnotherCeremony(t *testing.T) {
	runCeremonyTest(t, func(t *testing.T, v *ceremonyTest, start time.Time) {
		v.announceCeremony("Awards", start)
		v.checkAt(t, start, false, false)
	})
}

func TestCancelledReservationStaysCancelled(t *testing.T) {
	runCeremonyTest(t, func(t *testing.T, v *ceremonyTest, start time.Time) {
		if err := v.SetReservation(false); err != nil {
			t.Error(err)
		}
		v.loadReservation()
		v.checkAt(t, start, false, false)
	})
}

func TestReservationOutlastsACatalogThatNoServerHasConfirmed(t *testing.T) {
	runCeremonyTest(t, func(t *testing.T, v *ceremonyTest, start time.Time) {
		v.isOffline.Store(true)
		time.Sleep(time.Until(start.Add(2 * maxStartDelay)))
		v.announceCeremony("Gala", start.Add(3*maxStartDelay))
		v.isOffline.Store(false)
		v.checkAt(t, start.Add(3*maxStartDelay), true, true)
	})
}
