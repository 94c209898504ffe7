package trade

import (
	"testing"
	"time"
)

func TestOnlyRepeatedlyLateTimersAreAnOverload(t *testing.T) {
	var engine Engine
	for _, step := range []struct {
		delay      time.Duration
		timerCount int
		expected   bool
	}{{time.Minute, 1, false}, {30 * time.Millisecond, 8, true}, {time.Millisecond, 16, false}} {
		for range step.timerCount {
			engine.recordTimerDelay(step.delay)
		}
		if actual := engine.IsOverloaded(); actual != step.expected {
			t.Errorf("after %d timers that were %v late: actual %t, expected %t", step.timerCount, step.delay, actual, step.expected)
		}
	}
}
