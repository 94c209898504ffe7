package lab

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/scenario"
)

func TestRegistrationDeadlineFollowsOnlyOverlappingFaults(t *testing.T) {
	for otherFault, expected := range map[string]time.Duration{
		`indexes=[1], start="9s"`:         16 * time.Second,
		`indexes=[0], start="12s"`:        27 * time.Second,
		`role="coordinator", start="9s"`:  24 * time.Second,
		`role="coordinator", start="17s"`: 16 * time.Second,
	} {
		s, err := scenario.Parse("faults.toml", nil, "members=2", "deadline=60s", "pack.size=1MB",
			`faults=[{kind="rollback", indexes=[0], start="10s", duration="1s", age="1s"}, {kind="crash", duration="10s", `+otherFault+`}]`)
		if err != nil {
			t.Fatal(err)
		}
		plan := s.Expand()
		rollback := plan.Faults[slices.IndexFunc(plan.Faults, func(fault scenario.Fault) bool { return fault.Kind == scenario.FaultRollback })]
		if actual := findRegistrationDeadline(plan, rollback); actual != expected {
			t.Errorf("with a crash of %s: actual %v, expected %v", otherFault, actual, expected)
		}
	}
}
