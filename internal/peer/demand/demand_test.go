package demand

import (
	"testing"
	"time"
)

func TestComputeShortfall(t *testing.T) {
	hour := func(count int) time.Time { return time.Unix(int64(count)*3600, 0) }
	for name, test := range map[string]struct {
		now, finish time.Time
		expected    int
	}{
		"on time":            {hour(20), hour(30), 0},
		"twice the time":     {hour(26), hour(46), 510},
		"first half":         {hour(10), hour(62), 0},
		"after the deadline": {hour(37), hour(40), 0},
		"no projection":      {hour(26), time.Time{}, 0},
	} {
		if actual := computeShortfall(test.now, hour(0), hour(36), test.finish, 1000); actual != test.expected {
			t.Errorf("%s: actual %d, expected %d", name, actual, test.expected)
		}
	}
}
