package catalogsync

import (
	"context"
	"testing"

	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// answerAsVersion0_5 confirms each offer to endpoint, and states no optional field.
func answerAsVersion0_5(ctx context.Context, endpoint *transport.Endpoint) {
	for conn, err := endpoint.Accept(ctx); err == nil; conn, err = endpoint.Accept(ctx) {
		for _, err := conn.Receive(); err == nil; _, err = conn.Receive() {
			_ = conn.Send(&wire.LogRequest{}, &wire.LogReceipt{}) // The next Receive fails too.
		}
		conn.Close()
	}
}

func TestPusherNeedsWholeAmendmentsOnlyForAFormerServer(t *testing.T) {
	f := newFixture(t, 1)
	chain := f.signEntry(nil, 1)
	former, err := transport.Listen(transport.Config{Identity: f.newKey(identity.RoleCoordinator), Address: "127.0.0.1:0"})
	f.checkError(err)
	defer former.Close()
	defer wait.StartTask(t.Context(), func(ctx context.Context) { answerAsVersion0_5(ctx, former) })()
	pusher := &Pusher{Replica: f.newReplica(), Identity: f.newKey(identity.RoleOrigin)}
	f.servers[0].Log.Add(chain)
	defer wait.StartTask(t.Context(), func(ctx context.Context) { _ = pusher.Run(ctx) })() // It returns the error of ctx.
	waittest.Until(t, "the pusher has the server's entry", func() bool {
		return pusher.CatchUp(t.Context(), pusher.StartRound(), func() {}) == nil && pusher.Replica.Log.Highest().Includes(chain)
	})
	if pusher.NeedsWholeAmendments() {
		t.Error("a current server counts as needing whole amendments")
	}
	listed, err := catalog.Sign(f.authority, catalog.Catalog{Sequence: 2, Coordinators: []string{f.catalog.Coordinators[0], former.Address().String()}})
	f.checkError(err)
	pusher.Replica.Catalogs.Add(listed)
	waittest.Until(t, "the former server has answered", pusher.NeedsWholeAmendments)
}
