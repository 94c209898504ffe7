package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPollsThatStartApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := time.Now().Add(time.Second) // A bubble starts at a whole second.
		for range 3 {
			if actual := time.Now().Add(UntilTick(time.Second)); !actual.Equal(expected) {
				t.Errorf("the tick after %v is at %v, expected %v", time.Now(), actual, expected)
			}
			time.Sleep(400 * time.Millisecond)
		}
	})
}
