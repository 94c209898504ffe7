package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/platform/host"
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
	// It names another if the patches have fallen behind their schedule. After maxPatchDelayCount, the member waits on its connection.
	maxPatchDelayCount = 3
	// patchRoundCount bounds its requests to each origin, which may get the catalog after it.
	patchRoundCount = 5
	// The range of the pause between two rounds grows by patchPauseFactor, up to their share of the timeout.
	firstPatchPause  = 2 * time.Second
	patchPauseFactor = 5
	// Members that get a correction together spread their first requests, of about firstRequestBytes of egress each, so that these take
	// firstRequestShare of the budget. The kernel answers every dial at once, and those bytes would delay the coordinators' answers.
	firstRequestBytes = 4 << 10
	firstRequestShare = 0.8
	// maxRequestSpread bounds that spread, because the catalog counts the invited members, of which few may be online.
	// It is the spread at 17 B/s of budget for each member. Below that rate, a timeout spreads the requests further.
	maxRequestSpread = 5 * time.Minute
)

// patchRepeatBackoff separates the repetitions of an unanswered request, which the server ignores. The answer may be
// queued for long, and only a write reveals that the server has lost power meanwhile.
var patchRepeatBackoff = wait.Backoff{Initial: minPatchTimeout, Maximum: time.Minute}

var (
	errServerLacksContent = errors.New("the server lacks this version")
	errServerUnreachable  = errors.New("the server is unreachable")
)

// PatchConn is the part of a transport.Conn that a PatchClient uses.
type PatchConn interface {
	Send(messages ...wire.Message) error
	Receive() (wire.Message, error)
	Close() error
}

// PatchClient requests the patches of one member. The load generator runs it too.
type PatchClient struct {
	Member     identity.MemberID
	GetCatalog func() *catalog.Catalog
	DialServer func(ctx context.Context, address string, role identity.Role) (PatchConn, error)
	Host       host.Host
	Logger     *slog.Logger
	// IsUrgent, unless nil, ends the wait that spreads the first requests.
	IsUrgent func() bool
}

// FetchPatch returns an origin's answer to request, or nil if none has a patch. wasOnline means that
// the member was registered when the correction arrived, so that every other online member asks now too.
func (c *PatchClient) FetchPatch(ctx context.Context, request *wire.PatchRequest, wasOnline bool) []byte {
	if spread := computeRequestSpread(c.GetCatalog(), request.Content); wasOnline && spread > minPatchTimeout {
		c.waitForTurn(ctx, request.Content, c.GetCatalog(), c.Host.RandomDuration(spread), c.IsUrgent)
	}
	patch, _ := c.fetchWithDelay(ctx, *request, manifest.MaxPatchSize, c.askOrigins)
	return patch
}

// fetchWithDelay calls ask with the timeout for a patch of patchSize bytes, and again after each delay that its answer states. ask returns nil without an answer.
func (c *PatchClient) fetchWithDelay(ctx context.Context, request wire.PatchRequest, patchSize int, ask func(context.Context, *wire.PatchRequest, time.Duration) *wire.Patch) (patch []byte, hasAnswer bool) {
	for delayCount := 0; ; delayCount++ {
		current := c.GetCatalog()
		request.AcceptsDelay = delayCount < maxPatchDelayCount
		answer := ask(ctx, &request, computePatchTimeout(current, patchSize))
		if answer == nil {
			return nil, false
		}
		if !request.AcceptsDelay || answer.RetryAfter <= 0 || answer.RetryAfter > maxPatchDelayFactor*computePatchTimeout(current, patchSize) {
			return answer.Data, true
		}
		c.waitForTurn(ctx, request.Content, current, answer.RetryAfter, nil)
	}
}

// waitForTurn lets delay pass, faster while the budget is higher than that of former. The next correction of content ends the wait, as does isUrgent, which may be nil.
func (c *PatchClient) waitForTurn(ctx context.Context, content wire.ContentID, former *catalog.Catalog, delay time.Duration, isUrgent func() bool) {
	for delay > 0 && c.isCurrentContent(content) && (isUrgent == nil || !isUrgent()) && wait.Sleep(ctx, min(delay, time.Second)) {
		delay -= time.Duration(float64(time.Second) * max(float64(c.GetCatalog().Budget)/float64(max(former.Budget, 1)), 1))
	}
}

func computeRequestSpread(current *catalog.Catalog, content wire.ContentID) time.Duration {
	pack, _ := current.FindContent(uint64(content))
	return min(catalogsync.ComputePause(current, current.CountAudience(pack)*firstRequestBytes, firstRequestShare), maxRequestSpread)
}

func (c *PatchClient) askOrigins(ctx context.Context, request *wire.PatchRequest, timeout time.Duration) *wire.Patch {
	current := c.GetCatalog()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for round, pause := 0, firstPatchPause; ; round, pause = round+1, pause*patchPauseFactor {
		isOutage, hasTimedOut := true, false
		for _, origin := range catalog.RankOrigins(c.Member, current.Origins) {
			patch, err := c.requestPatch(ctx, identity.RoleOrigin, origin.Address, request)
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
		if isOutage && round > 0 || round == patchRoundCount-1 {
			return nil
		}
		c.waitForTurn(ctx, request.Content, current, c.Host.RandomDuration(delayRange), nil)
		if ctx.Err() != nil || !c.isCurrentContent(request.Content) {
			return nil
		}
	}
}

func (c *PatchClient) isCurrentContent(content wire.ContentID) bool {
	_, isCurrent := c.GetCatalog().FindContent(uint64(content))
	return isCurrent
}

func computePatchTimeout(current *catalog.Catalog, patchSize int) time.Duration {
	return minPatchTimeout + time.Duration(int64(current.MemberCount)*int64(patchSize)/max(current.Budget, 1))*time.Second
}

func (c *PatchClient) askCoordinators(ctx context.Context, request *wire.PatchRequest, timeout time.Duration) *wire.Patch {
	for _, address := range catalog.RankCoordinators(c.Member, c.GetCatalog().Coordinators) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		patch, err := c.requestPatch(ctx, identity.RoleCoordinator, address, request)
		cancel()
		if err == nil {
			return patch
		}
	}
	return nil
}

func (c *PatchClient) requestPatch(ctx context.Context, role identity.Role, address string, request *wire.PatchRequest) (patch *wire.Patch, err error) {
	defer func() {
		answer := cmp.Or(patch, &wire.Patch{})
		c.Logger.Debug("asked a server for a patch", "address", address, "bytes", len(answer.Data), "retry_after", answer.RetryAfter, "error", err)
	}()
	conn, err := c.DialServer(ctx, address, role)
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
