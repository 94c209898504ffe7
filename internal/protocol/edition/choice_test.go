package edition

import (
	"testing"
	"time"

	"pollen/internal/protocol/presence"
)

// spreadOutlook returns online times that are evenly spaced from minHours to maxHours.
func spreadOutlook(minHours, maxHours float64) (outlook presence.Outlook) {
	for index := range outlook {
		outlook[index] = time.Duration((minHours + (maxHours-minHours)*float64(index)/(presence.SampleCount-1)) * float64(time.Hour))
	}
	return outlook
}

func TestNeedsEdition(t *testing.T) {
	t.Parallel()
	const bytesPerHour = 3600 // The full pack takes 16 hours, and the edition 4.
	for _, test := range []struct {
		name               string
		minHours, maxHours float64
		change             func(*Prospect)
		expected           bool
	}{
		{"can finish", 17, 20, nil, false},
		{"may finish, although the edition is at risk", 1, 40, nil, false},
		{"cannot finish", 10, 15, nil, true},
		{"is unlikely to finish, and the edition is safe", 6, 18, nil, false},
		{"is unlikely to finish, and the edition is at risk", 4.5, 18, nil, true},
		{"has begun, and is unlikely to finish", 6, 18, func(p *Prospect) { p.HasBegun = true }, true},
		{"has begun, but can finish", 17, 20, func(p *Prospect) { p.HasBegun = true }, false},
		{"may be helped by donors", 10, 15, func(p *Prospect) { p.HasUnevenSwaps = true }, false},
		{"is beyond the help of donors", 5.1, 5.2, func(p *Prospect) { p.HasUnevenSwaps = true }, true},
		{"has an earlier pack", 17, 20, func(p *Prospect) { p.EarlierBytes = 5 * bytesPerHour }, true},
		{"lacks less of the full pack", 1, 2, func(p *Prospect) { p.FullBytes = 3 * bytesPerHour }, false},
		{"has no rate", 1, 2, func(p *Prospect) { p.Rate = 0 }, false},
		{"joins after the deadline", 0, 0, nil, false},
		{"continues after the deadline", 0, 0, func(p *Prospect) { p.HasBegun = true }, true},
	} {
		prospect := Prospect{Rate: 1, FullBytes: 16 * bytesPerHour, EditionBytes: 4 * bytesPerHour, Outlook: spreadOutlook(test.minHours, test.maxHours)}
		if test.change != nil {
			test.change(&prospect)
		}
		if actual := prospect.NeedsEdition(); actual != test.expected {
			t.Errorf("a member that %s: actual %v, expected %v", test.name, actual, test.expected)
		}
	}
}
