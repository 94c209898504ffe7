package peer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestShutdownShortensADrainThatHasBegun(t *testing.T) {
	for shutdownDelay, expected := range map[time.Duration]time.Duration{
		0: shutdownDrainTimeout, time.Minute: time.Minute + shutdownDrainTimeout, time.Hour: finalDrainTimeout,
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			shutdown, cancelShutdown := context.WithTimeout(t.Context(), shutdownDelay)
			defer cancelShutdown()
			drainContext, cancel := newDrainContext(shutdown.Done(), finalDrainTimeout)
			defer cancel()
			<-drainContext.Done()
			if actual := time.Since(start); actual != expected {
				t.Errorf("shutdown after %v: the drain took %v, expected %v", shutdownDelay, actual, expected)
			}
		})
	}
}
