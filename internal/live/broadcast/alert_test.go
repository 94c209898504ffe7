package broadcast

import (
	"strings"
	"testing"
	"time"

	"pollen/internal/testbed/simnet"
)

func (v *venue) restartOrigin(outage time.Duration) {
	v.origin.Crash()
	v.origin.cancel()
	v.waitForExit(v.origin)
	time.Sleep(outage)
	v.startOrigin()
	time.Sleep(3 * venueChunkDuration)
}

func TestRestartOfTheOriginRaisesNoAlertForAHealthyFeed(t *testing.T) {
	for outage := time.Second; outage < 10*time.Second; outage += 2 * time.Second {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			v.startBroadcaster(v.addMachine(simnet.Link{UplinkBytesPerSecond: ceremonyRate}), v.newPattern(100), false)
			time.Sleep(4 * venueChunkDuration)
			if v.restartOrigin(outage); v.seeder.Totals().Alert != "" {
				v.Errorf("alert %q after an outage of %v, expected none", v.seeder.Totals().Alert, outage)
			}
		})
	}
}

func TestRestartedOriginRaisesAnAlertOnlyForARecentlyLostFeed(t *testing.T) {
	for outage, expected := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			feed := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(100), false)
			time.Sleep(4 * venueChunkDuration)
			feed.kill()
			if v.restartOrigin(outage); strings.Contains(v.seeder.Totals().Alert, "No live chunk") != expected {
				v.Errorf("alert %q after an outage of %v, expected one: %t", v.seeder.Totals().Alert, outage, expected)
			}
		})
	}
}

func TestKnownIssueOriginThatMissedTheEndRaisesAnAlert(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		feed := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(6), false)
		time.Sleep(4 * venueChunkDuration)
		v.origin.kill()
		v.waitForExit(v.origin)
		v.waitForExit(feed)
		v.startOrigin()
		time.Sleep(3 * venueChunkDuration)
		if alert := v.seeder.Totals().Alert; !strings.Contains(alert, "No live chunk") {
			v.Errorf("alert %q, expected the false alert of the known issue", alert)
		}
	})
}
