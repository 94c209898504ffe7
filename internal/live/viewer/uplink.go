package viewer

import (
	"context"
	"fmt"
	"math"
	"time"

	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	uplinkTestTimeout = 45 * time.Second
	// The rounds of a test double in size until one lasts minRoundDuration.
	firstRoundBlockCount = 4
	minRoundDuration     = 1500 * time.Millisecond
	// uplinkMargin times a stream's bitrate absorbs its overhead and its peaks.
	uplinkMargin = 1.5
)

// TestUplink implements hls.Viewer.
func (v *Viewer) TestUplink(ctx context.Context) string {
	result, err, _ := v.uplinkTest.Do("", func() (any, error) { return v.measureUplink(ctx) })
	bytesPerSecond, _ := result.(float64)
	if err != nil {
		v.config.Logger.Info("the uplink test failed", "error", err)
		return "The test failed, because the operator's server did not answer. Try again later."
	}
	return fmt.Sprintf("This device uploads %.1f Mbit/s, which is enough for a stream of %.1f Mbit/s if it downloads as fast. "+
		"The download was not tested.", bytesPerSecond*megabitsPerByte, math.Floor(10*bytesPerSecond*megabitsPerByte/uplinkMargin)/10)
}

// measureUplink returns the rate, in bytes per second, of an upload to an origin and of all that
// shares the uplink with it.
func (v *Viewer) measureUplink(ctx context.Context) (float64, error) {
	ctx, cancel := context.WithTimeout(ctx, uplinkTestTimeout)
	defer cancel()
	conn, err := v.dialOrigin(ctx, 0)
	if err != nil {
		conn, err = v.dialOrigin(ctx, 1)
	}
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	v.isTestingUplink.Store(true)
	defer v.isTestingUplink.Store(false)
	pacer := v.config.Endpoint.Uplink()
	roundTrip, err := timeUpload(conn.Conn, 0)
	for blockCount := firstRoundBlockCount; err == nil; blockCount *= 2 {
		var duration time.Duration
		fillerSize, earlierBytes := float64(blockCount*wire.BlockSize), pacer.CountSentBytes()
		duration, err = timeUpload(conn.Conn, blockCount)
		if isLast := 4*blockCount*wire.BlockSize > wire.MaxUplinkTestSize; err == nil && (isLast || duration >= minRoundDuration) {
			otherBytes := max(0, float64(pacer.CountSentBytes()-earlierBytes)-fillerSize)
			return fillerSize/max(duration-roundTrip, duration/2).Seconds() + otherBytes/duration.Seconds(), nil
		}
	}
	if capacity := pacer.Rate(); capacity > 0 && ctx.Err() != nil {
		return capacity, nil // The stream has left the test no room within a known capacity or limit.
	}
	return 0, err
}

// timeUpload returns the time until the origin has acknowledged blockCount blocks.
func timeUpload(conn *transport.Conn, blockCount int) (time.Duration, error) {
	start, filler := time.Now(), &wire.LiveUplinkTest{Filler: make([]byte, wire.BlockSize)}
	for range blockCount {
		if err := conn.Send(filler); err != nil {
			return 0, err
		}
	}
	err := conn.Send(&wire.LiveUplinkTest{})
	if err == nil {
		_, err = conn.Receive()
	}
	return time.Since(start), err
}
