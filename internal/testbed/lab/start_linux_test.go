package lab

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/scenario"
)

func TestSlowPublishingPostponesOnlyADefaultStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, given := range []time.Time{{}, time.Now()} {
			m := &machine{Config: Config{Plan: &scenario.Plan{Scenario: new(scenario.Scenario)}, RecordDirectory: t.TempDir(), Start: given}}
			err := m.publishBeforeStart(func() error {
				time.Sleep(time.Minute)
				return os.Mkdir(m.getOperatorDirectory(), 0o700)
			})
			if isExpected := m.Start.Equal(given) != given.IsZero() && m.Start.After(time.Now()) == given.IsZero(); err != nil || !isExpected {
				t.Errorf("given Start %v: actual %v at %v with error %v, expected the given one or else a future one", given, m.Start, time.Now(), err)
			}
		}
	})
}
