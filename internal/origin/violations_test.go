package origin

import (
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"pollen/internal/peer/originclient"
	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/wire"
)

// newErrorLogger returns a logger that passes on the error of each record.
func newErrorLogger() (*slog.Logger, <-chan error) {
	errs := make(chan error, 100)
	forwardError := func(_ []string, attribute slog.Attr) slog.Attr {
		if err, isError := attribute.Value.Any().(error); isError {
			errs <- err
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: forwardError})), errs
}

func TestProtocolViolationsEndTheSession(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	logger, errs := newErrorLogger()
	server, _ := f.startOrigin(Config{Logger: logger})
	f.waitUntil("the first copy is out", f.startMember(1, nil, originclient.Demand{}).isComplete)
	for expected, messages := range map[string][]wire.Message{
		"*wire.Close from a viewer": {&wire.Close{}},
		"unexpected *wire.Close":    {f.newDemand(), &wire.Close{}},
		"receipt for piece -1":      {f.newDemand(), &wire.PackReceipt{Piece: -1}},
		"of which 0 were requested": {f.newDemand(), &wire.Block{Data: []byte{0}}},
		"the session was replaced":  {&wire.PackUpload{Content: f.newDemand().Content}},
		"malformed bitmap":          {f.newDemand(), &wire.Holdings{Data: []byte{0xff}}},
		"candidates, limit":         {f.newDemand(), &wire.PackDemand{IsStarved: true, Candidates: make([]int, grants.MaxCandidateCount+1)}},
		"demands a second":          slices.Repeat([]wire.Message{f.newDemand()}, 20*demandBurst),
	} {
		f.exchangeMessages(2, messages...)
		f.waitUntil("the session ends with the error "+expected, func() bool {
			return len(errs) > 0 && strings.Contains((<-errs).Error(), expected)
		})
	}
	replies := f.exchangeMessages(2, &wire.PackDemand{Content: 1, IsEmpty: true})
	if difference := cmp.Diff([]wire.Message{&wire.PackRelease{RetryAfter: versionRetryInterval, LacksContent: true}}, replies); difference != "" {
		t.Errorf("replies to a demand for another content (-expected +actual):\n%s", difference)
	}
	f.checkCopies(1, 1, server)
}
