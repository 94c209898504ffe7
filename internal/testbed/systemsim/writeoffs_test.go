package systemsim

import (
	"testing"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
)

func TestSecondDeviceExplainsOnlyTheRefusalOfItsOwnSession(t *testing.T) {
	s := &swarm{}
	for number := 1; number <= 2; number++ {
		m := &member{machine: &machine{swarm: s, role: memberRole, number: number, name: formatName(memberRole, number)}}
		m.invitation, m.traceDirectory = &identity.Invitation{Member: identity.MemberID(number)}, t.TempDir()
		s.machines, s.members = append(s.machines, m.machine), append(s.members, m)
	}
	recorder, err := trace.Open(s.members[0].traceDirectory)
	if err != nil {
		t.Fatal(err)
	}
	recorder.Record(trace.Event{Kind: trace.SwapRequested, Partner: 2})
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	requestTime := time.Now()
	buildRefusal := func(name string, partner identity.MemberID, offset time.Duration) pairError {
		return pairError{pair{name, partner}, requestTime.Add(offset), requestTime.Add(offset + time.Second), swap.ErrExhausted}
	}
	for name, test := range map[string]struct {
		offset   time.Duration
		other    pairError
		isForced bool
	}{
		"same session":    {time.Hour, buildRefusal("member2-second", 1, time.Hour), true},
		"earlier session": {time.Hour, buildRefusal("member2-second", 1, time.Minute), false},
		"later session":   {time.Minute, buildRefusal("member2-second", 1, time.Hour), false},
		"other partner":   {time.Hour, buildRefusal("member2-second", 3, time.Hour), false},
		"first device":    {time.Hour, buildRefusal("member2", 1, time.Hour), false},
		"no earlier swap": {-time.Hour, buildRefusal("member2-second", 1, -time.Hour), false},
	} {
		s.evidence.pairErrors = []pairError{test.other, buildRefusal("member2", 1, 2*time.Hour)}
		if actual := s.isForced(buildRefusal("member1", 2, test.offset)); actual != test.isForced {
			t.Errorf("%s: isForced = %v, expected %v", name, actual, test.isForced)
		}
	}
}
