package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
)

func TestRescueIsChecked(t *testing.T) {
	upload, unmatched := trace.Event{Kind: trace.UploadSent, Length: 100}, trace.Event{Kind: trace.PieceGranted, Length: 100}
	matched := trace.Event{Kind: trace.PieceGranted, Length: 100, Offset: trace.MatchedGrant}
	for name, test := range map[string]struct {
		events         []trace.Event // of member 1, one a second
		bytesPerSecond float64
		isFreeRider    bool
		completeCount  int
		expected       string
	}{
		"matched":                 {events: []trace.Event{upload, matched, upload, matched}, bytesPerSecond: 50},
		"over the limit":          {events: []trace.Event{upload, matched, upload, matched}, bytesPerSecond: 49, expected: "over its limit"},
		"granted before upload":   {events: []trace.Event{upload, matched, matched, upload}, bytesPerSecond: 100, expected: "100 bytes too few"},
		"dropped upload":          {events: []trace.Event{upload, matched}, bytesPerSecond: 100, isFreeRider: true, expected: "100 bytes too few"},
		"free rider with a fifth": {events: slices.Repeat([]trace.Event{unmatched}, 20), isFreeRider: true},
		"free rider with more":    {events: slices.Repeat([]trace.Event{unmatched}, 22), isFreeRider: true, expected: "over a fifth"},
		"free rider left alone":   {events: slices.Repeat([]trace.Event{unmatched}, 22), isFreeRider: true, completeCount: minFreeRiderSwarm - 1},
	} {
		directory, run := t.TempDir(), Run{Rescue: RescueLimit{BytesPerSecond: test.bytesPerSecond, Start: time.Unix(0, 0), PackBytes: 100 * 100}}
		if test.isFreeRider {
			run.Rescue.FreeRiders = []identity.MemberID{1}
		}
		for index := range minFreeRiderSwarm {
			member, events := identity.MemberID(index+1), test.events
			if index > test.completeCount {
				events = []trace.Event{{Kind: trace.ProcessStarted}}
			} else if index > 0 {
				events = []trace.Event{{Kind: trace.Complete}}
			}
			run.Members = append(run.Members, Member{ID: member})
			writeEventsBySecond(t, MemberDirectory(directory, member), events)
		}
		result, err := checkRescue(directory, &run)
		if actual := strings.Join(result.Violations[Rescue].Examples, "\n"); err != nil || (actual == "") != (test.expected == "") || !strings.Contains(actual, test.expected) {
			t.Errorf("%s: actual violations %q and error %v, expected %q", name, actual, err, test.expected)
		}
	}
}

func writeEventsBySecond(t *testing.T, directory string, events []trace.Event) {
	t.Helper()
	recorder, err := trace.Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	for index, event := range events {
		event.Time = int64(index+1) * int64(time.Second)
		recorder.Record(event)
	}
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
}
