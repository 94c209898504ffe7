package sim

import "testing"

func TestMembersGetWholeFilesFirst(t *testing.T) {
	skipInShortMode(t)
	// With the lower budget, the first copy takes as long as a member's download.
	for _, budget := range []string{"origin.budget=20MB/s", "origin.budget=600kB/s"} {
		overrides := []string{budget, "pack.size=24MB", "pack.files=2000", "deadline=120s"}
		ordered, _ := runSimulation(t, overrides...)
		rarest, _ := runSimulation(t, append(overrides, "policy.piece_choice=rarest")...)
		assertBetween(t, budget+": complete share", ordered.CompleteShare, 1, 1)
		assertBetween(t, budget+": whole file share at 50%", ordered.WholeFileShareAt50, 0.75, 1)
		assertBetween(t, budget+": whole file share at 80%", ordered.WholeFileShareAt80, 0.85, 1)
		assertBetween(t, budget+": the same with rarest-first", rarest.WholeFileShareAt80, 0, 0.5)
	}
}
