package origin

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/origin/budget"
	"pollen/internal/origin/superseed"
	"pollen/internal/peer/demand"
	"pollen/internal/peer/originclient"
	"pollen/internal/protocol/bitmap"
)

func TestOriginStopsAtItsShareOfTheTotal(t *testing.T) {
	const limit = 4e6
	f := newFixture(t, 2*limit, "100MB/s", 2)
	f.directory.Config.EgressLimit = new(config.Size(limit))
	f.checkError(f.directory.Apply())
	settings := Config{Directory: f.directory, Logger: slog.New(slog.DiscardHandler)}
	server, err := New(settings)
	f.checkError(err)
	f.startMember(1, nil, originclient.Demand{})
	err = server.Run(t.Context())
	if actual := server.Status().TotalBytes; !errors.Is(err, budget.ErrTotalSpent) || actual > limit/2 || actual < limit/4 {
		t.Errorf("actual %d bytes and error %v, expected up to half of %v and ErrTotalSpent", actual, err, limit)
	}
	if _, err := New(settings); !errors.Is(err, budget.ErrTotalSpent) {
		t.Errorf("restart: actual error %v, expected ErrTotalSpent", err)
	}
}

func TestAssistGivesANamedMemberItsWholeShortfall(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	_, err := f.directory.SetPriority(operator.Reference("1"), true)
	f.checkError(err)
	server, _ := f.startOrigin(Config{})
	f.waitUntil("the first copy is out", f.startMember(2, nil, originclient.Demand{}).isComplete)
	held := bitmap.New(f.source.Header().PieceCount())
	held.Set(0)
	late := originclient.Demand{PartnerCount: 8, SwapRate: demand.SwapRate{MeasuredTime: 24 * time.Hour}, HasPriority: true}
	f.waitUntil("the named member is complete", f.startMember(1, held, late).isComplete)
	if actual := server.Status().GrantedBytes[superseed.GrantAssist]; actual != smallPackSize {
		t.Errorf("assist bytes: actual %d, expected %d", actual, smallPackSize)
	}
}
