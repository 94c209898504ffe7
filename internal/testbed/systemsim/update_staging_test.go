package systemsim

import "testing"

func TestMemberShowsAFailureToStageUntilItRetries(t *testing.T) {
	t.Parallel()
	plan := buildUpdatePlan(1, GoodRelease)
	plan.Update.StageFailureCount = 3
	if actual := checkHistory(t, plan).EvidenceCounts[InstalledBuilds]; actual != 2 {
		t.Errorf("%d first starts, expected one for each of two releases", actual)
	}
}
