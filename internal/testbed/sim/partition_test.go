package sim

import "testing"

// Half of the members are cut off from the rest and from the servers as the first ones finish, and together they lack some pieces.
func TestKnownIssueHalfOfASmallSwarmLacksPiecesAfterAPermanentPartition(t *testing.T) {
	t.Parallel()
	skipInShortMode(t)
	summary, _ := runSimulation(t, "seed=2", "deadline=130s", `pack={size="40MB", files=20, films=19}`,
		`links=[{upload="4Mbit/s", share=0.5}, {upload="8Mbit/s", share=0.35}, {upload="20Mbit/s", share=0.15}]`,
		`faults=[{kind="partition", share=0.5, start="18s", duration="1h"}]`)
	assertBetween(t, "complete share, which is 1 once the issue is fixed", summary.CompleteShare, 0.5, 0.75)
}
