package broadcast

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/testbed/simnet"
)

// stallingSource delivers nothing more once isStalled is set.
type stallingSource struct {
	Source
	isStalled atomic.Bool
}

func (s *stallingSource) ReadSegment(ctx context.Context) (segment hls.SourceSegment, ok bool, err error) {
	segment, ok, err = s.Source.ReadSegment(ctx)
	if s.isStalled.Load() {
		<-ctx.Done()
	}
	return segment, ok && ctx.Err() == nil, err
}

func TestStandbyTakesOverWithinThreeSegments(t *testing.T) {
	const segmentCount = 12
	t.Parallel()
	for _, fault := range []string{"none", "killed", "offline", "encoder stalled"} {
		for offset := time.Second / 10; offset < venueChunkDuration; offset += 1900 * time.Millisecond {
			t.Run(fmt.Sprint(fault, " at ", offset), func(t *testing.T) {
				runVenue(t, ceremonyRate/10, func(v *venue) {
					v.connectViewer(v.recordArrivals)
					machine, source := v.addMachine(simnet.Link{}), &stallingSource{Source: v.newPattern(segmentCount)}
					primary := v.startBroadcaster(machine, source, false)
					standby := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(segmentCount), true)
					time.Sleep(5*venueChunkDuration + offset)
					machine.SetOffline(fault == "offline")
					source.isStalled.Store(fault == "encoder stalled")
					if fault == "killed" {
						primary.kill()
					}
					err := <-standby.result
					time.Sleep(2 * venueChunkDuration)
					log, arrivals := v.getResults()
					v.checkEachSegmentHasItsNumber(v.newPattern(segmentCount))
					if err != nil || len(arrivals) < segmentCount-2 || strings.Contains(log, "taking over") == (fault == "none") {
						v.Errorf("%d of %d segments arrived, with error %v and log:\n%s", len(arrivals), segmentCount, err, log)
					}
				})
			})
		}
	}
}

func TestOnlyOneBroadcasterStaysOnAir(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		machine := v.addMachine(simnet.Link{})
		primary := v.startBroadcaster(machine, v.newPattern(100), false)
		standby := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(100), true)
		for _, isOffline := range []bool{true, false} {
			time.Sleep(5 * venueChunkDuration)
			machine.SetOffline(isOffline)
		}
		if err := <-primary.result; !errors.Is(err, ErrSuperseded) {
			v.Errorf("the primary returned %v after its outage, expected %v", err, ErrSuperseded)
		}
		start := time.Now()
		err := errors.Join(<-v.startBroadcaster(machine, v.newPattern(5), false).result, <-standby.result)
		if log, _ := v.getResults(); err != nil || strings.Count(log, "standing by") != 2 || time.Since(start) > 10*venueChunkDuration {
			v.Errorf("expected the standby to yield to a new primary and to end with it; error %v, log:\n%s", err, log)
		}
	})
}

func TestStandbyIgnoresAStreamThatWasKilledEarlier(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		rehearsal := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(100), false)
		time.Sleep(5 * venueChunkDuration)
		rehearsal.kill()
		time.Sleep(time.Minute)
		err := <-v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(10), true).result
		if log, _ := v.getResults(); err != nil || strings.Contains(log, "taking over") {
			v.Errorf("error %v, log:\n%s", err, log)
		}
	})
}

func TestStandbyRefusesAnUnusableEncoderBeforeItIsNeeded(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern := v.newPattern(3)
		pattern.SegmentDuration *= 2
		if err := <-v.startBroadcaster(v.addMachine(simnet.Link{}), pattern, true).result; err == nil || !strings.Contains(err.Error(), "keyframe interval") {
			v.Errorf("error %v, expected one about the segment duration", err)
		}
	})
}

func TestBurstOfTheStandbysSegmentsCausesNoTakeover(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(12), false)
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), delayedSource{v.newPattern(12), 21 * time.Second}, true))
		if log, _ := v.getResults(); strings.Contains(log, "taking over") {
			v.Errorf("the standby replaced a healthy broadcaster:\n%s", log)
		}
	})
}

func TestStallOfASharedEncoderCausesNoTakeover(t *testing.T) {
	t.Parallel()
	for _, standbyDelay := range []time.Duration{0, time.Second} {
		for stall := 13 * time.Second; stall < 17*time.Second; stall += 1500 * time.Millisecond {
			t.Run(fmt.Sprint(stall, " and delay ", standbyDelay), func(t *testing.T) {
				runVenue(t, ceremonyRate/10, func(v *venue) {
					newSource := func(delay time.Duration) Source {
						return delaySegments(v.newPattern(10), func(sequence uint64) time.Duration { return map[uint64]time.Duration{2: delay, 3: stall}[sequence] })
					}
					primary, _ := v.startPair(newSource(0), newSource(standbyDelay))
					v.waitForExit(primary)
					v.checkTakeoverCount(0)
				})
			})
		}
	}
}

func TestStandbyReplacesAPrimaryWhoseEncoderNeverStarts(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern, stalled := v.newPattern(8), &stallingSource{Source: v.newPattern(8)}
		stalled.isStalled.Store(true)
		_, standby := v.startPair(stalled, pattern)
		v.waitForExit(standby)
		v.checkEachSegmentHasItsNumber(pattern)
		if indexes := v.listPlayedIndexes(pattern); len(indexes) < pattern.SegmentCount-2 {
			v.Errorf("segments %v arrived, expected all of %d but two", indexes, pattern.SegmentCount)
		}
	})
}

func TestPrimaryWhoseEncoderStartsLateStandsBy(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		late := v.newPattern(8)
		late.Start = late.Start.Add(5 * venueChunkDuration)
		primary, standby := v.startPair(late, v.newPattern(100))
		time.Sleep(6 * venueChunkDuration)
		v.checkTakeoverCount(1)
		standby.kill()
		v.waitForExit(primary)
		v.checkTakeoverCount(2)
	})
}

// startHandback starts a primary with source, once a standby has replaced the previous one.
func (v *venue) startHandback(source Source) (primary, standby *venueProcess) {
	primary, standby = v.startPair(v.newPattern(100), v.newPattern(100))
	primary.kill()
	time.Sleep(4 * venueChunkDuration)
	return v.startBroadcaster(v.addMachine(simnet.Link{}), source, false), standby
}

func TestHandbackWaitsForTheNewEncoder(t *testing.T) {
	t.Parallel()
	for _, earlierCount := range []int{8, 9, 14} {
		t.Run(fmt.Sprint(earlierCount), func(t *testing.T) {
			runVenue(t, ceremonyRate/10, func(v *venue) {
				restarted := v.newPattern(4)
				restarted.Start = restarted.Start.Add(time.Duration(earlierCount)*venueChunkDuration - time.Second/2)
				primary, standby := v.startHandback(restarted)
				v.waitForExit(primary)
				v.waitForExit(standby)
				v.checkTakeoverCount(1)
				if actual, expected := v.countSegmentsBelow(live.MaxSequence), earlierCount+restarted.SegmentCount; actual != expected {
					v.Errorf("viewers count %d segments, expected %d", actual, expected)
				}
			})
		})
	}
}

func TestPrimaryWithoutAnEncoderGoesOnAirOnlyAfterTheOtherStreamEnds(t *testing.T) {
	t.Parallel()
	for fault, isOnAirExpected := range map[string]bool{"none": false, "killed": false, "expired": true, "ended": true} {
		t.Run(fault, func(t *testing.T) {
			runVenue(t, ceremonyRate/10, func(v *venue) {
				absent := v.newPattern(1)
				absent.Start = absent.Start.Add(time.Hour)
				primary, standby := v.startHandback(absent)
				epoch := v.readCheckpoint().Stream.Epoch
				time.Sleep(venueChunkDuration)
				switch fault {
				case "killed":
					standby.kill()
				case "expired":
					standby.kill()
					time.Sleep(live.FeedTimeout)
				case "ended":
					standby.cancel()
				}
				time.Sleep(3 * venueChunkDuration)
				primary.cancel()
				v.waitForExit(primary)
				if stream := v.readCheckpoint().Stream; stream.IsEnded != isOnAirExpected || (stream.Epoch != epoch) != isOnAirExpected {
					v.Errorf("isOnAirExpected is %t, but the stream of epoch %d is now %+v", isOnAirExpected, epoch, stream)
				}
			})
		})
	}
}

func TestPrimaryReplacedInItsPreRollOutlivesTheStandbysStream(t *testing.T) {
	t.Parallel()
	// The standby is stopped after 8.5 segment durations. An encoder that has delivered by then belongs to the ended stream.
	for delayCount, expectedCount := range map[int]int{5: 0, 8: 8, 14: 8} {
		t.Run(fmt.Sprint(delayCount), func(t *testing.T) {
			runVenue(t, ceremonyRate/10, func(v *venue) {
				late := v.newPattern(8)
				late.Start, late.SizeSpread = late.Start.Add(time.Duration(delayCount)*venueChunkDuration), 0.5
				primary, standby := v.startPair(late, v.newPattern(100))
				time.Sleep(4 * venueChunkDuration)
				v.checkTakeoverCount(1)
				standby.cancel()
				v.waitForExit(standby)
				v.waitForExit(primary)
				indexes := v.listPlayedIndexes(late)
				if expectedCount == 0 && slices.Contains(indexes, late.SegmentCount-1) {
					v.Errorf("the ended stream started again: the primary's segments %v played", indexes)
				}
				for index := late.SegmentCount - expectedCount; index < late.SegmentCount; index++ {
					if !slices.Contains(indexes, index) {
						v.Errorf("the primary's segment %d is not among %v", index, indexes)
					}
				}
			})
		})
	}
}

func TestRestartBeforeATakeoverInThePreRollHidesNoMiss(t *testing.T) {
	t.Parallel()
	// With a downtime of zero the primary restarts. The longest one overflows the backlog.
	for originDowntime, duration := range map[time.Duration]time.Duration{0: venueChunkDuration, 5 * time.Second: venueChunkDuration, 70 * time.Second: time.Second} {
		t.Run(fmt.Sprint(originDowntime), func(t *testing.T) {
			runVenue(t, ceremonyRate/10, func(v *venue) {
				pattern, absent := v.newPattern(int((time.Minute+originDowntime)/duration)), v.newPattern(1)
				pattern.SegmentDuration, absent.Start = duration, absent.Start.Add(time.Hour)
				setDuration := func(config *Config) { config.ChunkDuration, config.Deadline = duration, 3*duration }
				primary := v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(*absent, 0), false, setDuration)
				standby := v.startBroadcaster(v.addMachine(simnet.Link{}), pattern, true, setDuration)
				time.Sleep(time.Until(pattern.Start) + duration*5/4)
				if originDowntime == 0 {
					primary.kill()
					v.startBroadcaster(v.addMachine(simnet.Link{}), absent, false)
				} else {
					v.origin.kill()
					time.Sleep(originDowntime)
					v.startOrigin()
				}
				v.waitForExit(standby)
				if count := v.countSegmentsBelow(live.MaxSequence); count != pattern.SegmentCount {
					v.Errorf("viewers count %d segments, expected %d", count, pattern.SegmentCount)
				}
			})
		})
	}
}

func TestPartitionOfTheOriginCausesNoTakeover(t *testing.T) {
	t.Parallel()
	for outage := 4 * time.Second; outage < 24*time.Second; outage += 1300 * time.Millisecond {
		t.Run(outage.String(), func(t *testing.T) {
			runVenue(t, ceremonyRate/50, func(v *venue) {
				primary, _ := v.startPair(v.newPattern(14), v.newPattern(14))
				v.originHost.SetOffline(true)
				time.Sleep(outage)
				v.originHost.SetOffline(false)
				v.waitForExit(primary)
				v.checkTakeoverCount(0)
			})
		})
	}
}
