package forecast

import (
	"strings"
	"testing"
)

func TestEditionReachesTheMembersWhoseLinksCarryIt(t *testing.T) {
	t.Parallel()
	// In 36 hours these links carry 7.5, 22 and 298 GB.
	const text = `links = [{ upload = "0.5Mbit/s", share = 0.1 }, { upload = "1.5Mbit/s", share = 0.2 }, { upload = "20Mbit/s", share = 0.7 }]`
	suggested := Compute(festival, parseAudience(t, festival, text))
	assertNear(t, "complete share with the edition", suggested.Edition.CompleteShare, 0.7, 0.005)
	assertNear(t, "share with the pack or a quarter of it", suggested.Edition.PackOrEditionShare, 0.9, 0.005)
	var output strings.Builder
	if err := suggested.PrintSummary(&output, festival); err != nil || !strings.Contains(output.String(), "90.0% would have the pack or the edition") {
		t.Errorf("actual output %q and error %v, expected the gain of an edition", output.String(), err)
	}
	release := festival
	release.EditionSize = 30e9
	assertNear(t, "share with the pack or 30 GB", computeForAudience(t, release, text).Edition.PackOrEditionShare, 0.7, 0.005)
	if actual := Compute(festival, parseAudience(t, festival, `links = [{ upload = "20Mbit/s", share = 1 }]`)).Edition; actual != nil {
		t.Errorf("actual suggestion %+v for members that all finish, expected none", actual)
	}
}
