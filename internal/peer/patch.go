package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"pollen/internal/peer/download"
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
	// A server may name a time up to maxPatchDelayFactor times that far ahead, which covers an outage of one of two origins.
	maxPatchDelayFactor = 3
	// patchRoundCount bounds its requests to each origin, which may get the catalog after it.
	patchRoundCount = 5
	// The range of the pause between two rounds grows by patchPauseFactor, up to their share of the timeout.
	firstPatchPause  = 2 * time.Second
	patchPauseFactor = 5
)

// outagePatchBackoff separates the checks of startOutagePatch.
var outagePatchBackoff = wait.Backoff{Initial: time.Second, Maximum: time.Minute, Jitter: 0.5}

// patchRepeatBackoff separates the repetitions of an unanswered request, which the server ignores. The answer may be
// queued for long, and only a write reveals that the server has lost power meanwhile.
var patchRepeatBackoff = wait.Backoff{Initial: minPatchTimeout, Maximum: time.Minute}

var (
	errServerLacksContent = errors.New("the server lacks this version")
	errServerUnreachable  = errors.New("the server is unreachable")
)

// applyPatch gets the file table of a correction from an origin, if it has a patch. Otherwise
// the table is traded like other pieces. The result is the request for a table that is still missing, or nil.
func (m *memberPack) applyPatch(ctx context.Context, header *manifest.Header, target *store.Store) *wire.PatchRequest {
	base, exists := target.FindPatchBase()
	if !exists && !target.HasUnmappedPieces() {
		return nil
	}
	request, outagePatch := &wire.PatchRequest{Content: wire.ContentID(header.ContentID()), BaseVersion: base.Version}, m.outagePatch
	patch := outagePatch.data
	if m.outagePatch = (fetchedPatch{}); outagePatch.request != *request {
		if !exists { // A whole table is traded while an origin answers.
			return request
		}
		patch = m.peer.fetchPatch(ctx, request)
	}
	if patch == nil {
		return request
	}
	if err := target.ApplyPatch(patch); err != nil {
		m.peer.config.Logger.Info("fetching the whole file table", "error", err)
	}
	return nil
}

func (p *Peer) fetchPatch(ctx context.Context, request *wire.PatchRequest) []byte {
	patch, _ := p.fetchWithDelay(ctx, *request, manifest.MaxPatchSize, p.askOrigins)
	return patch
}

// fetchWithDelay calls ask with the timeout for a patch of patchSize bytes, and again after the delay that its answer states. ask returns nil without an answer.
func (p *Peer) fetchWithDelay(ctx context.Context, request wire.PatchRequest, patchSize int, ask func(context.Context, *wire.PatchRequest, time.Duration) *wire.Patch) (patch []byte, hasAnswer bool) {
	current, first := p.getCatalog(), request
	first.AcceptsDelay = true
	answer := ask(ctx, &first, computePatchTimeout(current, patchSize))
	if answer != nil && answer.RetryAfter > 0 && answer.RetryAfter <= maxPatchDelayFactor*computePatchTimeout(current, patchSize) {
		// The delay passes faster while the budget is higher than it was, and ends with the next correction.
		for remaining := answer.RetryAfter; remaining > 0 && p.isCurrentContent(request.Content) && wait.Sleep(ctx, min(remaining, time.Second)); {
			remaining -= time.Duration(float64(time.Second) * max(float64(p.getCatalog().Budget)/float64(max(current.Budget, 1)), 1))
		}
		answer = ask(ctx, &request, computePatchTimeout(p.getCatalog(), patchSize))
	}
	if answer == nil {
		return nil, false
	}
	return answer.Data, true
}

func (p *Peer) askOrigins(ctx context.Context, request *wire.PatchRequest, timeout time.Duration) *wire.Patch {
	current := p.getCatalog()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for round, pause := 0, firstPatchPause; ; round, pause = round+1, pause*patchPauseFactor {
		isOutage, hasTimedOut := true, false
		for _, origin := range catalog.RankOrigins(p.identity.Member(), current.Origins) {
			patch, err := p.requestPatch(ctx, identity.RoleOrigin, origin.Address, request)
			if err == nil {
				return patch
			}
			isOutage = isOutage && errors.Is(err, errServerUnreachable)
			hasTimedOut = hasTimedOut || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
		}
		// Where all members' handshakes take long, a timeout is more likely an overload than an outage.
		delayRange := min(pause, timeout/patchRoundCount)
		if spread := current.ComputeRetrySpread(); hasTimedOut && spread > minPatchTimeout {
			isOutage, delayRange = false, spread
		}
		isLast := !p.isCurrentContent(request.Content) || isOutage && round > 0 || round == patchRoundCount-1
		if isLast || !wait.Sleep(ctx, p.config.Host.RandomDuration(delayRange)) {
			return nil
		}
	}
}

func (p *Peer) isCurrentContent(content wire.ContentID) bool {
	_, isCurrent := p.getCatalog().FindContent(uint64(content))
	return isCurrent
}

func computePatchTimeout(current *catalog.Catalog, patchSize int) time.Duration {
	return minPatchTimeout + time.Duration(int64(current.MemberCount)*int64(patchSize)/max(current.Budget, 1))*time.Second
}

// fetchedPatch is a server's answer to request.
type fetchedPatch struct {
	request wire.PatchRequest
	data    []byte
}

// startOutagePatch asks the coordinators for the patch of request, which may be nil, if the member loses every origin while it lacks
// the file table. Without that table it cannot trade. A store takes a patch only when it opens, so reopen is called once one has arrived.
func (m *memberPack) startOutagePatch(ctx context.Context, request *wire.PatchRequest, header *manifest.Header, active *download.Download, reopen func()) (stop func()) {
	lacksTable := func() bool {
		return active.CloneHeld().CountRange(0, header.TablePieceCount()) < header.TablePieceCount()
	}
	return wait.StartTask(ctx, func(ctx context.Context) {
		backoff := outagePatchBackoff
		backoff.Entropy = m.peer.config.Host
		for checkCount := 0; request != nil && wait.Sleep(ctx, backoff.DrawDelay(checkCount)) && lacksTable(); checkCount++ {
			if !active.Status().IsOriginLost {
				continue
			}
			patchSize := header.ComputeTablePatchLimit(m.peer.getCatalog().MemberCount)
			if patch, hasAnswer := m.peer.fetchWithDelay(ctx, *request, patchSize, m.peer.askCoordinators); hasAnswer {
				if patch != nil {
					m.outagePatch = fetchedPatch{*request, patch}
					reopen()
				}
				return
			}
		}
	})
}

func (p *Peer) askCoordinators(ctx context.Context, request *wire.PatchRequest, timeout time.Duration) *wire.Patch {
	for _, address := range catalog.RankCoordinators(p.identity.Member(), p.getCatalog().Coordinators) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		patch, err := p.requestPatch(ctx, identity.RoleCoordinator, address, request)
		cancel()
		if err == nil {
			return patch
		}
	}
	return nil
}

func (p *Peer) requestPatch(ctx context.Context, role identity.Role, address string, request *wire.PatchRequest) (patch *wire.Patch, err error) {
	defer func() {
		answer := cmp.Or(patch, &wire.Patch{})
		p.config.Logger.Debug("asked a server for a patch", "address", address, "bytes", len(answer.Data), "retry_after", answer.RetryAfter, "error", err)
	}()
	conn, err := p.endpoint.DialServer(ctx, address, role)
	if err != nil {
		return nil, errors.Join(errServerUnreachable, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	defer wait.StartTask(ctx, func(ctx context.Context) {
		for count := 0; conn.Send(request) == nil && wait.Sleep(ctx, patchRepeatBackoff.ComputeDelay(count)); count++ {
		}
		conn.Close()
	})()
	message, err := conn.Receive()
	switch answer, isPatch := message.(*wire.Patch); {
	case err != nil:
		return nil, err
	case !isPatch:
		return nil, fmt.Errorf("%w: unexpected %T", wire.ErrMalformed, message)
	case answer.LacksContent:
		return nil, errServerLacksContent
	default:
		return answer, nil
	}
}
