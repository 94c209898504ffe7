package report

import (
	"time"

	"pollen/internal/testbed/filmplayer"
)

// Viewing is how one member played a film of the pack.
type Viewing struct {
	filmplayer.Result
	// Estimate is the first wait that the member was told, or zero. ReadyAfter is the time from then until the film was ready.
	Estimate   time.Duration `json:"estimate,omitzero"`
	ReadyAfter time.Duration `json:"ready_after,omitzero"`
}
