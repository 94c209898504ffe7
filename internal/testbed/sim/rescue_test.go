package sim

import (
	"testing"

	"pollen/internal/platform/statistics"
	"pollen/internal/scenario"
)

// restrictedAudience has twice as many members that reach only reachable ones as there are of those.
const restrictedAudience = "nat={port_preserving=0.55, udp_blocked=0.3, random_tcp_ports=true}"

func TestMatchedRescueCompletesRestrictedMembersWithinItsLimit(t *testing.T) {
	const budget, limitCopies = "origin.budget=20copies/60s", 10
	without, _ := runSimulation(t, restrictedAudience, budget, "origin.matched_rescue_percent=0")
	assertBetween(t, "complete share without matched rescue", without.CompleteShare, 0.7, 0.9)
	with, _ := runSimulation(t, restrictedAudience, budget)
	assertBetween(t, "complete share", with.CompleteShare, 1, 1)
	assertBetween(t, "further origin copies", with.OriginCopies-without.OriginCopies, 1, limitCopies)
}

func TestMembersThatUploadNothingGetAtMostAFifth(t *testing.T) {
	for _, behavior := range []scenario.Behavior{scenario.FreeRider, scenario.LagLiar} {
		summary, measurements := runSimulation(t, restrictedAudience, "origin.assist=true", `misbehavior=[{kind="`+string(behavior)+`", share=0.2}]`)
		assertBetween(t, string(behavior)+": honest complete share", summary.CompleteShare, 1, 1)
		plan := expandScenario(t, restrictedAudience, `misbehavior=[{kind="`+string(behavior)+`", share=0.2}]`)
		for _, outcome := range measurements.Outcomes {
			if plan.Members[outcome.Member].Behavior == behavior {
				assertBetween(t, string(behavior)+": progress", statistics.Figure(outcome.Progress), 0.01, 0.2)
			}
		}
	}
}

func TestScarceReachableUploadCompletesSomeMembers(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	summary, _ := runSimulation(t, restrictedAudience, "members=200", `pack={size="40MB", piece_size="64KiB"}`, "deadline=300s", "origin.budget=2MB/s", "origin.matched_rescue_percent=10")
	assertBetween(t, "complete share", summary.CompleteShare, 0.79, 0.9) // An even division completes 74%.
}
