package operator

import (
	"fmt"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
)

func TestOverOneWordOfEmbargoesAndTakedowns(t *testing.T) {
	t.Parallel()
	const count = 66
	directory, files := initWithTwoMembers(t), sourceFiles{"public": "public"}
	target := PackOptions{ReleaseTime: time.Now().Add(time.Hour)}
	for index := range count {
		name := fmt.Sprint("film", index)
		files[name], target.Embargoes = name, append(target.Embargoes, name)
	}
	expectEmbargoes(t, directory, target, files, target.Embargoes...)
	schedule := directory.NewReleaseSchedule()
	for index, now := range []time.Time{time.Now(), target.ReleaseTime} {
		if requireNoError(t, schedule.ReleaseDueKeys(now)); directory.Catalogs.ReleasedKeys().Len() != index*count {
			t.Errorf("%d keys are released at %v, expected %d", directory.Catalogs.ReleasedKeys().Len(), now, index*count)
		}
	}
	for _, name := range target.Embargoes {
		plan, err := directory.PlanTakedown([]string{name})
		requireNoError(t, err)
		requireNoError(t, directory.AddTakedown(plan, time.Time{}))
	}
	if mask, digests := catalog.FindDueTakedowns(directory.Catalog().Takedowns, time.Now()); mask.Len() != count || len(digests) < count {
		t.Errorf("actual mask %v and %d digests, expected %d takedowns", mask, len(digests), count)
	}
}
