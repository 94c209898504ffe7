package peer

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// delayingOrigin answers each request that accepts it with delay, unless that is zero.
type delayingOrigin struct {
	delay    time.Duration
	requests chan wire.PatchRequest
}

func (o delayingOrigin) Send(messages ...wire.Message) error {
	o.requests <- *messages[0].(*wire.PatchRequest)
	return nil
}

func (o delayingOrigin) Receive() (wire.Message, error) {
	if request := <-o.requests; request.AcceptsDelay && o.delay > 0 {
		return &wire.Patch{RetryAfter: o.delay}, nil
	}
	return &wire.Patch{Data: []byte("patch")}, nil
}

func (delayingOrigin) Close() error { return nil }

// timePatch returns how long one of memberCount members at 20 MB/s takes to get its patch from an origin with delay.
func timePatch(t *testing.T, memberCount int, wasOnline bool, delay time.Duration) time.Duration {
	current := &catalog.Catalog{Manifest: &manifest.Header{Version: 2}, MemberCount: memberCount, Budget: 20e6, Origins: []catalog.Origin{{Address: "origin:1", Share: 1}}}
	client := PatchClient{
		Member: 1, GetCatalog: func() *catalog.Catalog { return current }, Logger: slog.New(slog.DiscardHandler),
		DialServer: func(context.Context, string, identity.Role) (PatchConn, error) {
			return delayingOrigin{delay, make(chan wire.PatchRequest, 1)}, nil
		},
	}
	start := time.Now()
	if patch := client.FetchPatch(t.Context(), &wire.PatchRequest{Content: wire.ContentID(current.Manifest.ContentID())}, wasOnline); string(patch) != "patch" {
		t.Errorf("the patch is %q, expected that of the origin", patch)
	}
	return time.Since(start)
}

func TestOnlyALargeOnlineAudienceSpreadsItsRequestsForAPatch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var members sync.WaitGroup
		durations := make([]time.Duration, 200)
		for index := range durations {
			members.Go(func() { durations[index] = timePatch(t, 120_000, true, 0) })
		}
		members.Wait()
		if first, last := slices.Min(durations), slices.Max(durations); first > 10*time.Second || last < 20*time.Second || last > 31*time.Second {
			t.Errorf("the requests of 120,000 members span %v to %v, expected about 0 to 31 s", first, last)
		}
		if late, small := timePatch(t, 120_000, false, 0), timePatch(t, 10_000, true, 0); late != 0 || small != 0 {
			t.Errorf("a member that starts later waits %v, and one of 10,000 waits %v, expected neither to wait", late, small)
		}
	})
}

func TestMemberTakesALimitedNumberOfTurnsForItsPatch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		if actual := timePatch(t, 120_000, false, time.Minute); actual != maxPatchDelayCount*time.Minute {
			t.Errorf("the patch came after %v, expected %d delays of a minute", actual, maxPatchDelayCount)
		}
	})
}

// The catalog counts the invited members, of which few may be online.
func TestPatchRequestDelayIsBoundedForAnyMemberCount(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const memberCount, expectedMaxDelay = 5_000_000, 5 * time.Minute // 4 B/s of the budget for each
		var members sync.WaitGroup
		durations := make([]time.Duration, 200)
		for index := range durations {
			members.Go(func() { durations[index] = timePatch(t, memberCount, true, 0) })
		}
		members.Wait()
		if last := slices.Max(durations); last < expectedMaxDelay/2 || last > expectedMaxDelay {
			t.Errorf("the last request among %d invited members came after %v, expected %v to %v", memberCount, last, expectedMaxDelay/2, expectedMaxDelay)
		}
	})
}

// outdatedOrigin answers every request with LacksContent.
type outdatedOrigin struct{}

func (outdatedOrigin) Send(...wire.Message) error     { return nil }
func (outdatedOrigin) Receive() (wire.Message, error) { return &wire.Patch{LacksContent: true}, nil }
func (outdatedOrigin) Close() error                   { return nil }

func TestNextCorrectionEndsThePauseBetweenPatchRequests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const correctionDelay = 20 * time.Second
		first := catalog.Catalog{Manifest: &manifest.Header{Version: 2}, MemberCount: 24_000, Budget: 100e3, Origins: []catalog.Origin{{Address: "origin:1", Share: 1}}}
		next, start := first, time.Now()
		next.Manifest = &manifest.Header{Version: 3}
		client := PatchClient{
			Member: 1, Logger: slog.New(slog.DiscardHandler),
			GetCatalog: func() *catalog.Catalog {
				if time.Since(start) < correctionDelay {
					return &first
				}
				return &next
			},
			DialServer: func(context.Context, string, identity.Role) (PatchConn, error) { return outdatedOrigin{}, nil },
		}
		var members sync.WaitGroup
		for range 200 {
			members.Go(func() {
				client.FetchPatch(t.Context(), &wire.PatchRequest{Content: wire.ContentID(first.Manifest.ContentID())}, false)
			})
		}
		members.Wait()
		if actual := time.Since(start); actual < correctionDelay || actual > correctionDelay+time.Second {
			t.Errorf("the last FetchPatch returned after %v, expected within 1 s of the next correction at %v", actual, correctionDelay)
		}
	})
}
