package takedown

import (
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/packhistory"
)

// PlanBothWays returns the plan of each takedown at its time, from the groups of its paths and from all files.
func PlanBothWays(directory *operator.Directory) (grouped, whole []Plan, err error) {
	current, now := directory.Catalog(), time.Now()
	versions, _, err := packhistory.Load(directory, directory.LoadEmbargoKeys(), current)
	if err != nil {
		return nil, nil, err
	}
	targets, err := loadTakedownTargets(directory)
	published := newHistory(versions)
	for _, takedown := range current.Takedowns {
		target, due := targets.find(takedown, now), targets.listDue(current.Takedowns, now, time.Unix(max(takedown.Time, now.Unix()), 0))
		grouped, whole = append(grouped, published.planTakedown(target, due)), append(whole, planTakedown(versions, target, due))
	}
	return grouped, whole, err
}
