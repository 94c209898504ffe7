package viewer

import (
	"errors"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/disk/disktest"
)

func TestPieceIsHeldOnlyOnceItSurvivesALossOfPower(t *testing.T) {
	for name, syncErr := range map[string]error{"sync succeeds": nil, "sync fails": errors.New("input/output error")} {
		v := newTestViewer(t)
		config, fileSystem := v.config, v.config.Host.FS().(*disktest.FS)
		if failingConfig := config; syncErr != nil {
			failingConfig.Host.FileSystem = blockingFS{fileSystem, func() error { return syncErr }}
			v.openViewer(failingConfig)
		}
		v.joinStream(t)
		trading, id := &swarm{Viewer: v.Viewer}, live.EncodePieceID(live.Piece{Sequence: 100})
		v.deliverPieces(v.signSegment(100, 0), 0, 1)
		if trading.PlanRound(time.Time{}); trading.Holds(id) {
			t.Errorf("%s: the piece is held before its sync", name)
		}
		if err := v.session.syncArrivals(); !errors.Is(err, syncErr) {
			t.Errorf("%s: error %v, expected %v", name, err, syncErr)
		}
		trading.PlanRound(time.Time{})
		fileSystem.LosePower(nil)
		v.openViewer(config)
		if _, err := v.spool.ReadPiece(id); trading.Holds(id) != (syncErr == nil) || trading.Holds(id) && err != nil {
			t.Errorf("%s: held %t, and reading it after a loss of power gave %v", name, trading.Holds(id), err)
		}
	}
}
