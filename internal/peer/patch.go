package peer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pollen/internal/peer/store"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

const (
	// A member waits for a patch for minPatchTimeout, and the time that the budget needs to send
	// every member the largest one.
	minPatchTimeout = 5 * time.Second
	// patchRoundCount bounds its requests to each origin, which may get the catalog after it.
	patchRoundCount = 5
)

var errOriginLacksContent = errors.New("the origin lacks this version")

// applyPatch gets the file table of a correction from an origin, if it has a patch. Otherwise
// the table is traded like other pieces.
func (p *Peer) applyPatch(ctx context.Context, header *manifest.Header, target *store.Store) {
	base, exists := target.FindPatchBase()
	if !exists {
		return
	}
	patch := p.fetchPatch(ctx, &wire.PatchRequest{Content: wire.ContentID(header.ContentID()), BaseVersion: base.Version})
	if patch == nil {
		return
	}
	if err := target.ApplyPatch(patch); err != nil {
		p.config.Logger.Info("fetching the whole file table", "error", err)
	}
}

func (p *Peer) fetchPatch(ctx context.Context, request *wire.PatchRequest) []byte {
	current := p.getCatalog()
	timeout := minPatchTimeout + time.Duration(int64(current.MemberCount)*manifest.MaxPatchSize/max(current.Budget, 1))*time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for range patchRoundCount {
		for _, origin := range catalog.RankOrigins(p.identity.Member(), current.Origins) {
			patch, err := p.requestPatch(ctx, origin.Address, request)
			if err == nil {
				return patch
			}
			p.config.Logger.Debug("no patch from an origin", "address", origin.Address, "error", err)
		}
		if _, isCurrent := p.getCatalog().FindContent(uint64(request.Content)); !isCurrent || !wait.Sleep(ctx, p.config.Host.RandomDuration(timeout/patchRoundCount)) {
			break
		}
	}
	return nil
}

func (p *Peer) requestPatch(ctx context.Context, address string, request *wire.PatchRequest) ([]byte, error) {
	conn, err := p.endpoint.DialServer(ctx, address, identity.RoleOrigin)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := conn.Send(request); err != nil {
		return nil, err
	}
	message, err := conn.Receive()
	switch answer, isPatch := message.(*wire.Patch); {
	case err != nil:
		return nil, err
	case !isPatch:
		return nil, fmt.Errorf("%w: unexpected %T", wire.ErrMalformed, message)
	case answer.LacksContent:
		return nil, errOriginLacksContent
	default:
		return answer.Data, nil
	}
}
