package originclient

import (
	"context"
	"testing"
	"testing/synctest"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/manifest"
)

// constantConsumer gains no piece.
type constantConsumer struct {
	Consumer
	demand Demand
}

func (c constantConsumer) Demand() Demand { return c.demand }

func TestPackIsUnservedWhileEveryOriginIsUnreachable(t *testing.T) {
	for name, test := range map[string]struct {
		demand       Demand
		failingCount int
		expected     bool
	}{
		"empty":                {Demand{}, 2, true},
		"starved":              {Demand{HeldCount: 1, IsStarved: true}, 2, true},
		"looking for partners": {Demand{HeldCount: 1}, 2, false},
		"one origin works":     {Demand{HeldCount: 1, IsStarved: true}, 1, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			actual := false
			c := &client{
				Config: Config{Consumer: constantConsumer{demand: test.demand}, OnUnserved: func(isOutage bool) { actual = isOutage }},
				header: manifest.Header{PieceSize: 1024, TableSize: 1, TotalSize: 1 << 20}, faultChanged: wait.NewSignal(),
			}
			c.links = []*link{{client: c, wake: wait.NewSignal()}, {client: c, wake: wait.NewSignal()}}
			go func() {
				synctest.Wait()
				for _, l := range c.links[:test.failingCount] {
					l.setFailing(true)
				}
			}()
			ctx, cancel := context.WithTimeout(t.Context(), 4*unservedTimeout)
			defer cancel()
			if c.watchSupply(ctx); actual != test.expected {
				t.Errorf("%s: OnUnserved was called: actual %t, expected %t", name, actual, test.expected)
			}
		})
	}
}
