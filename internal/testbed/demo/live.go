package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"pollen/internal/live/viewer"
	"pollen/internal/platform/progress"
	"pollen/internal/platform/units"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/localswarm"
)

const (
	liveViewerCount     = 16
	liveRate            = 3e6 / 8
	liveSegmentDuration = 4 * time.Second
	liveSegmentCount    = 7
	livePreRoll         = 2 * liveSegmentDuration
	liveTimeout         = 2 * time.Minute
)

// liveDemo is the state of one RunLive.
type liveDemo struct {
	Config
	swarm *localswarm.Swarm
	feed  *localswarm.Process
}

// RunLive broadcasts the test pattern to a swarm. It returns an error unless every
// viewer plays every segment and the traces show no broken promise.
func RunLive(ctx context.Context, config Config) error {
	return config.runInTemporaryDirectory(ctx, (&liveDemo{Config: config}).runSwarm)
}

func (d *liveDemo) runSwarm(ctx context.Context, directory string) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, liveTimeout, errors.New("the stream did not end in time; run with --keep to read the logs"))
	defer cancel()
	if d.swarm, err = localswarm.New(d.Executable, directory, units.Rate(4*liveRate).String()); err != nil {
		return err
	}
	defer d.swarm.Close()
	if err := d.startNodes(ctx); err != nil {
		return err
	}
	onTimeCount, err := d.waitForViewers(ctx)
	if err != nil {
		return err
	}
	d.swarm.Close()
	return d.checkOutcome(onTimeCount)
}

func (d *liveDemo) startNodes(ctx context.Context) error {
	members, err := d.swarm.AddMembers(cmp.Or(d.MemberCount, liveViewerCount))
	if err != nil {
		return err
	}
	if err := d.swarm.StartServer(ctx); err != nil {
		return err
	}
	for _, member := range members {
		if err := d.swarm.Join(member, "--watch", "--upload-limit", units.Rate(liveRate*float64(2+member.ID%4)).String()); err != nil {
			return err
		}
	}
	d.feed, err = d.swarm.Start("feed", "broadcast", d.swarm.Operator.Path, "--listen", "127.0.0.1:0",
		"--test-pattern", (liveSegmentCount * liveSegmentDuration).String(), "--pre-roll", livePreRoll.String(),
		"--bitrate", units.Rate(liveRate).String(), "--segment-duration", liveSegmentDuration.String(),
		"--trace", audit.FeedDirectory(d.swarm.TraceDirectory()))
	if err != nil {
		return err
	}
	fmt.Fprintf(d.Output, "Broadcasting a %v test pattern to %d viewers. The origin's budget is 4 copies of it.\n", units.Rate(liveRate), len(members))
	return localswarm.WaitUntil(ctx, func() (bool, error) {
		playerURL := members[0].ReadStatus().Live.PlayerURL
		if playerURL != "" {
			fmt.Fprintf(d.Output, "Watch as the first viewer: %s\n", playerURL)
		}
		return playerURL != "", members[0].Process.Err()
	})
}

// waitForViewers returns the number of segments that all viewers played on time.
func (d *liveDemo) waitForViewers(ctx context.Context) (onTimeCount int, err error) {
	bar := progress.NewBar(d.Output)
	defer bar.Close()
	err = localswarm.WaitUntil(ctx, func() (bool, error) {
		missedCount, isEnded, failure := 0, true, errors.Join(d.feed.Err(), d.swarm.Server.Err())
		onTimeCount = 0
		for _, member := range d.swarm.Members {
			status := member.ReadStatus().Live
			onTimeCount, missedCount = onTimeCount+status.OnTimeCount, missedCount+status.MissedCount
			isEnded, failure = isEnded && status.State == viewer.StateEnded, errors.Join(failure, member.Process.Err())
		}
		share := float64(onTimeCount+missedCount) / float64(liveSegmentCount*len(d.swarm.Members))
		bar.Update(share, fmt.Sprintf("%d segments on time, %d missed", onTimeCount, missedCount))
		return isEnded, failure
	})
	return onTimeCount, err
}

func (d *liveDemo) checkOutcome(onTimeCount int) error {
	result, auditErr := d.swarm.Audit(nil)
	originBytes, traceErr := d.swarm.CountOriginBytes()
	if err := errors.Join(auditErr, traceErr); err != nil {
		return err
	}
	viewerCount := len(d.swarm.Members)
	streamSize := liveRate * (livePreRoll + (liveSegmentCount+1)*liveSegmentDuration).Seconds()
	fmt.Fprintf(d.Output, "\nSegments on time        %d of %d\n", onTimeCount, liveSegmentCount*viewerCount)
	fmt.Fprintf(d.Output, "Origin copies           %.2f (a streaming server would send %d)\n", float64(originBytes)/streamSize, viewerCount)
	err := d.reportAudit(result)
	if missedCount := liveSegmentCount*viewerCount - onTimeCount; missedCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d segments were not played", missedCount))
	}
	return err
}
