package broadcast

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/metadata"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// filteredSource passes each segment of Source to filter, which may delay, change or fail it.
type filteredSource struct {
	Source
	filter func(*hls.SourceSegment) error
}

func (s filteredSource) ReadSegment(ctx context.Context) (hls.SourceSegment, bool, error) {
	segment, ok, err := s.Source.ReadSegment(ctx)
	if ok {
		err = s.filter(&segment)
	}
	return segment, ok && err == nil, err
}

// delaySegments delivers the segments of pattern late, without stating their age.
func delaySegments(pattern *TestPattern, getDelay func(sequence uint64) time.Duration) Source {
	return filteredSource{pattern, func(segment *hls.SourceSegment) error {
		time.Sleep(getDelay(segment.Sequence))
		segment.Age = 0
		return nil
	}}
}

// openLate returns pattern as an ingest that is opened now reads it, from firstSequence on.
func openLate(pattern TestPattern, firstSequence int) Source {
	openedAt := time.Now()
	pattern.nextIndex = firstSequence
	return filteredSource{&pattern, func(segment *hls.SourceSegment) error {
		if time.Since(openedAt) < segment.Age {
			segment.Renditions = nil
		}
		return nil
	}}
}

// newDisk returns a change of Config that gives every process the same disk.
func (v *venue) newDisk() (*disktest.FS, func(*Config)) {
	fileSystem := disktest.New()
	return fileSystem, func(config *Config) { config.Host.FileSystem = fileSystem }
}

// copyState returns a change of Config that gives a process the state that original has now.
func (v *venue) copyState(original disk.FS) func(*Config) {
	copied, useCopy := v.newDisk()
	path := filepath.Join(v.stateDirectory, sequenceFileName)
	text := requireValue(disk.ReadFile(original, path, maxSequenceFileBytes))
	if err := errors.Join(disk.MakeDirectories(copied, v.stateDirectory, 0o700), disk.ReplaceFile(copied, path, text, 0o600)); err != nil {
		v.Fatal(err)
	}
	return useCopy
}

// readCheckpoint returns the origin's.
func (v *venue) readCheckpoint() live.Announcement {
	data := requireValue(disk.ReadFile(v.originDisk, filepath.Join(v.stateDirectory, "stream"), 4<<10))
	return requireValue(verifyCheckpoint(identitytest.NewServer(v, v.authority, identity.RoleFeed), &wire.Document{Kind: wire.StreamDocument, Data: data}))
}

// countSegmentsBelow returns the number of segments below end that a viewer plays or counts as missed.
func (v *venue) countSegmentsBelow(end uint64) (count int) {
	for _, segments := range v.readCheckpoint().ListEpochs() {
		count += int(max(segments.Epoch, min(end, segments.NextSegment)) - segments.Epoch)
	}
	return count
}

// listPlayedIndexes identifies the segments of pattern that arrived by their sizes.
func (v *venue) listPlayedIndexes(pattern *TestPattern) (indexes []int) {
	var sizes []int
	for index := range pattern.SegmentCount {
		sizes = append(sizes, len(pattern.BuildSegment(index)[0].Media))
	}
	_, arrivals := v.getResults()
	for _, arrived := range arrivals {
		indexes = append(indexes, slices.Index(sizes, arrived.MediaSize))
	}
	return indexes
}

// checkEachSegmentHasItsNumber requires that each segment of pattern arrived once and in order, or
// used up one number, and that the last one arrived.
func (v *venue) checkEachSegmentHasItsNumber(pattern *TestPattern) {
	v.Helper()
	log, arrivals := v.getResults()
	var ordinals []int
	for _, arrived := range arrivals {
		ordinals = append(ordinals, v.countSegmentsBelow(arrived.Segment))
	}
	indexes, count := v.listPlayedIndexes(pattern), v.countSegmentsBelow(live.MaxSequence)
	isStrictlyAscending := slices.IsSorted(indexes) && len(slices.Compact(slices.Clone(indexes))) == len(indexes)
	if !isStrictlyAscending || !slices.Equal(indexes, ordinals) || count != pattern.SegmentCount || !slices.Contains(indexes, count-1) {
		v.Errorf("the encoder's segments %v of %d arrived as %v of %d; log:\n%s", indexes, pattern.SegmentCount, ordinals, count, log)
	}
}

func TestRestartedFeedCountsTheSegmentsOfItsDowntime(t *testing.T) {
	for _, downtime := range []time.Duration{time.Second, 9 * time.Second, time.Minute} {
		for _, lostState := range []string{"none", "feed", "origin"} {
			t.Run(fmt.Sprint(downtime, " and lost state ", lostState), func(t *testing.T) {
				runVenue(t, ceremonyRate/10, func(v *venue) {
					pattern, machine := v.newPattern(24), v.addMachine(simnet.Link{})
					pattern.SizeSpread = 0.5
					fileSystem, useDisk := v.newDisk()
					v.connectViewer(v.recordArrivals)
					first := v.startBroadcaster(machine, openLate(*pattern, 0), false, useDisk)
					time.Sleep(5*venueChunkDuration + 2*time.Second)
					useDisk = v.copyState(fileSystem)
					first.kill()
					switch lostState {
					case "feed":
						_, useDisk = v.newDisk()
					case "origin":
						v.replaceOrigin()
						v.connectViewer(v.recordArrivals)
					}
					time.Sleep(downtime)
					v.waitForExit(v.startBroadcaster(machine, openLate(*pattern, 1+int(downtime/venueChunkDuration)), false, useDisk))
					v.checkEachSegmentHasItsNumber(pattern)
				})
			})
		}
	}
}

// resumedSequence is the first segment that is read after the downtime of restartWithClockStep.
const resumedSequence = 8

// restartWithClockStep broadcasts a pattern of 12 segments. For four of them the feed is down, the
// origin loses its state, and the feed's wall clock is stepped. The first run has the boot ID "first", and the second nextBootID.
// If isKilledAgain is set, the second run only passes its estimate on to the origin, and a third continues.
// changes apply to every segment that a run reads.
func (v *venue) restartWithClockStep(step time.Duration, nextBootID string, isKilledAgain bool, changes ...func(*hls.SourceSegment)) *TestPattern {
	pattern, clock := v.newPattern(12), &hosttest.SteppedClock{}
	openSource := func(firstSequence int) Source {
		return filteredSource{openLate(*pattern, firstSequence), func(segment *hls.SourceSegment) error {
			for _, change := range changes {
				change(segment)
			}
			return nil
		}}
	}
	fileSystem, useDisk := v.newDisk()
	useBootID := func(bootID string) func(*Config) {
		return func(config *Config) { config.Host.Clock, config.Host.BootID = clock, bootID }
	}
	first := v.startBroadcaster(v.addMachine(simnet.Link{}), openSource(0), false, useDisk, useBootID("first"))
	time.Sleep(5*venueChunkDuration + 2*time.Second)
	useDisk = v.copyState(fileSystem)
	first.kill()
	v.replaceOrigin()
	v.connectViewer(v.recordArrivals)
	time.Sleep(4 * venueChunkDuration)
	clock.StepWallTime(step)
	second := v.startBroadcaster(v.addMachine(simnet.Link{}), openSource(resumedSequence), false, useDisk, useBootID(nextBootID))
	if !isKilledAgain {
		v.waitForExit(second)
		return pattern
	}
	time.Sleep(time.Second)
	second.kill()
	v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), openSource(resumedSequence), false))
	return pattern
}

func TestSmallWallClockStepDuringARestartCountsNoMiss(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) { v.checkEachSegmentHasItsNumber(v.restartWithClockStep(3*time.Second, "second", true)) })
}

func TestWallClockStepDuringARestartWithoutARebootChangesNoCount(t *testing.T) {
	for step, isKilledAgain := range map[time.Duration]bool{-time.Hour: true, -15 * time.Second: true, 0: true, 3 * time.Second: true, time.Minute: false, time.Hour: true} {
		t.Run(step.String(), func(t *testing.T) {
			runVenue(t, ceremonyRate/10, func(v *venue) { v.checkEachSegmentHasItsNumber(v.restartWithClockStep(step, "first", isKilledAgain)) })
		})
	}
}

func TestWallClockStepDuringARebootChangesNoCount(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Minute, time.Hour} {
		for _, isKilledAgain := range []bool{false, true} {
			t.Run(fmt.Sprint(step, isKilledAgain), func(t *testing.T) {
				runVenue(t, ceremonyRate/10, func(v *venue) { v.checkEachSegmentHasItsNumber(v.restartWithClockStep(step, "second", isKilledAgain)) })
			})
		}
	}
}

func clearSourceTime(segment *hls.SourceSegment) { segment.ModifiedAt = time.Time{} }

func TestWallClockStepDuringARebootHidesNoMissOfASourceWithoutAClock(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			v.checkEachSegmentHasItsNumber(v.restartWithClockStep(step, "second", true, clearSourceTime))
		})
	}
}

func TestWallClockStepDuringTwoRestartsCountsNoFalseMiss(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		v.checkEachSegmentHasItsNumber(v.restartWithClockStep(time.Minute, "first", true, clearSourceTime))
	})
}

func TestEncoderWhoseNumbersFollowAKilledRehearsalCountsNoMiss(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern := v.restartWithClockStep(time.Hour, "second", false, func(segment *hls.SourceSegment) {
			if segment.Sequence >= resumedSequence {
				segment.ModifiedAt = segment.ModifiedAt.Add(time.Hour)
			}
		})
		if actual, expected := v.countSegmentsBelow(live.MaxSequence), pattern.SegmentCount-4; actual != expected {
			v.Errorf("the two streams have %d segments, expected %d", actual, expected)
		}
	})
}

// This is an expected failure: journal/bug-clock-step-during-restart-hides-misses.md. The first case is the control.
func TestKnownIssueWallClockStepMiscountsIfTheEncoderRestartsToo(t *testing.T) {
	for _, test := range []struct {
		step        time.Duration
		nextBootID  string
		knownExcess int
	}{{0, "second", 0}, {time.Hour, "second", -4}, {time.Minute, "first", 15}} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			pattern := v.restartWithClockStep(test.step, test.nextBootID, false, func(segment *hls.SourceSegment) {
				if segment.Sequence >= resumedSequence {
					segment.Sequence, segment.ModifiedAt = segment.Sequence+1000, segment.ModifiedAt.Add(test.step)
				}
			})
			if excess := v.countSegmentsBelow(live.MaxSequence) - pattern.SegmentCount; excess != test.knownExcess {
				v.Errorf("%+v: the segment count is off by %d; if that is 0, remove the known issue", test, excess)
			}
		})
	}
}

// replaceOrigin starts another with an empty disk.
func (v *venue) replaceOrigin() {
	v.origin.kill()
	v.waitForExit(v.origin)
	v.originDisk = disktest.New()
	if err := disk.MakeDirectories(v.originDisk, v.stateDirectory, 0o700); err != nil {
		v.Fatal(err)
	}
	v.startOrigin()
}

func TestRestartedFeedRepeatsNothingFromALaggingCache(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern := v.newPattern(12)
		lagging := *pattern
		v.connectViewer(v.recordArrivals)
		first := v.startBroadcaster(v.addMachine(simnet.Link{}), pattern, false)
		time.Sleep(9*venueChunkDuration + 2*time.Second)
		first.kill()
		lagging.nextIndex = 1
		source := delaySegments(&lagging, func(uint64) time.Duration { return venueChunkDuration })
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), source, false))
		v.checkEachSegmentHasItsNumber(pattern)
	})
}

func TestNewStreamOwesNothingForTheTimeSinceTheEnd(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern := v.newPattern(12)
		first := v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(*pattern, 0), false)
		time.Sleep(3*venueChunkDuration + 2*time.Second)
		first.cancel()
		v.waitForExit(first)
		time.Sleep(time.Until(pattern.Start.Add(9*venueChunkDuration + time.Second)))
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(*pattern, 0), false))
		if actual, expected := v.countSegmentsBelow(live.MaxSequence), 4; actual != expected {
			v.Errorf("the two streams have %d segments, expected %d", actual, expected)
		}
	})
}

func TestNewStreamOwesNothingOnceTheOriginHasEndedALostOne(t *testing.T) {
	for _, startsBeforeOrigin := range []bool{false, true} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			pattern, clock := v.newPattern(40), &hosttest.SteppedClock{}
			clock.StepWallTime(time.Until(time.Unix(epochOrigin, 0))) // The epochs then differ without a survey.
			useClock := func(config *Config) { config.Host.Clock = clock }
			first := v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(*pattern, 0), false, useClock)
			time.Sleep(3*venueChunkDuration + 2*time.Second)
			first.kill()
			time.Sleep(time.Until(pattern.Start.Add(35*venueChunkDuration + time.Second/2)))
			machine := v.addMachine(simnet.Link{})
			machine.SetOffline(startsBeforeOrigin)
			time.AfterFunc(surveyTimeout+time.Second/4, func() { machine.SetOffline(false) })
			v.waitForExit(v.startBroadcaster(machine, openLate(*pattern, 37), false, useClock))
			if actual, expected := v.countSegmentsBelow(live.MaxSequence), 2+3; actual != expected {
				v.Errorf("the two streams have %d segments, expected %d", actual, expected)
			}
		})
	}
}

func TestSourceThatWritesInBurstsLosesNothing(t *testing.T) {
	for _, interval := range []time.Duration{10 * time.Second, 12 * time.Second} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			pattern := v.newPattern(20)
			v.connectViewer(v.recordArrivals)
			v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), delaySegments(pattern, func(sequence uint64) time.Duration {
				return time.Until(pattern.Start.Add((time.Duration(sequence)*venueChunkDuration + interval - 1).Truncate(interval)))
			}), false))
			if indexes := v.listPlayedIndexes(pattern); len(indexes) != pattern.SegmentCount {
				v.Errorf("with a burst every %v, segments %v arrived, expected all %d", interval, indexes, pattern.SegmentCount)
			}
		})
	}
}

func TestStaleAndLostSegmentsAreCountedAndNotPublished(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		const pause = 21 * time.Second
		pattern := v.newPattern(14)
		source := delaySegments(pattern, func(sequence uint64) time.Duration { return map[uint64]time.Duration{2: pause}[sequence] })
		v.connectViewer(v.recordArrivals)
		start := time.Now()
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), filteredSource{source, func(segment *hls.SourceSegment) error {
			segment.Age = time.Since(pattern.Start) - time.Duration(segment.Sequence)*venueChunkDuration
			if segment.Sequence == 10 {
				segment.Renditions = nil
			}
			return nil
		}}, false))
		v.checkEachSegmentHasItsNumber(pattern)
		_, arrivals := v.getResults()
		for position, index := range v.listPlayedIndexes(pattern) {
			writtenAt := pattern.Start.Sub(start) + time.Duration(index)*venueChunkDuration
			if delay, maxDelay := arrivals[position].Published-writtenAt, 2*venueChunkDuration; delay > maxDelay {
				v.Errorf("segment %d was published %v after it was written, expected at most %v", index, delay, maxDelay)
			}
		}
	})
}

func TestJitterCutsNoGapIntoABacklogThatDrains(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern := v.newPattern(8)
		pattern.Start = pattern.Start.Add(-2200 * time.Millisecond) // The first segment then waits behind padding.
		delays := map[uint64]time.Duration{0: 4600 * time.Millisecond, 1: 600 * time.Millisecond, 2: 600 * time.Millisecond}
		v.connectViewer(v.recordArrivals)
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), delaySegments(pattern, func(sequence uint64) time.Duration { return delays[sequence] }), false))
		if indexes := v.listPlayedIndexes(pattern); len(indexes) != pattern.SegmentCount {
			v.Errorf("segments %v arrived, expected all %d", indexes, pattern.SegmentCount)
		}
	})
}

func TestSlowFirstSegmentIsNotLostBehindThePreRoll(t *testing.T) {
	const readDuration = 4500 * time.Millisecond
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern := v.newPattern(8)
		pattern.Start = pattern.Start.Add(time.Second)
		v.connectViewer(v.recordArrivals)
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), filteredSource{pattern, func(segment *hls.SourceSegment) error {
			if segment.Sequence == 0 {
				time.Sleep(readDuration)
				segment.Age = readDuration
			}
			return nil
		}}, false))
		if indexes := v.listPlayedIndexes(pattern); len(indexes) != pattern.SegmentCount {
			v.Errorf("segments %v arrived, expected all %d", indexes, pattern.SegmentCount)
		}
	})
}

func TestBurstShowsThatItsFirstSegmentsAreStale(t *testing.T) {
	const burstLength = 2 * maxBacklogLength
	queue, lostCount, freshCount := backlog{maxAge: 6 * time.Second}, 0, 0
	for range burstLength {
		queue.addSegment(0, hls.SourceSegment{Renditions: make([]hls.Segment, 1), Duration: 4 * time.Second})
	}
	for segment, isFound := queue.takeSegment(0); isFound; segment, isFound = queue.takeSegment(0) {
		lostCount, freshCount = lostCount+segment.SkippedCount+1-len(segment.Renditions), freshCount+len(segment.Renditions)
	}
	if freshCount != 2 || lostCount != burstLength-2 {
		t.Errorf("%d segments are fresh and %d lost, expected 2 and %d", freshCount, lostCount, burstLength-2)
	}
}

func TestTakeoverContinuesAfterThePrimarysLastSegment(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, 16 * time.Second} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			getDelay := func(sequence uint64) time.Duration { return map[uint64]time.Duration{2: delay}[sequence] }
			v.connectViewer(v.recordArrivals)
			primary := v.startBroadcaster(v.addMachine(simnet.Link{}), delaySegments(v.newPattern(14), getDelay), false)
			standby := v.startBroadcaster(v.addMachine(simnet.Link{}), delaySegments(v.newPattern(14), getDelay), true)
			time.Sleep(10*venueChunkDuration + time.Second/2)
			primary.kill()
			v.waitForExit(standby)
			v.checkEachSegmentHasItsNumber(v.newPattern(14))
		})
	}
}

func TestTakeoverByAnotherEncoderRepeatsNothingAndHidesNoLoss(t *testing.T) {
	const segmentCount = 12
	for offset := -7 * time.Second; offset <= 9*time.Second; offset += 2 * time.Second {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			runVenue(t, ceremonyRate/10, func(v *venue) {
				pattern := v.newPattern(segmentCount)
				pattern.Start = pattern.Start.Add(2 * venueChunkDuration)
				other := *pattern
				other.Start = other.Start.Add(offset)
				v.connectViewer(v.recordArrivals)
				primary := v.startBroadcaster(v.addMachine(simnet.Link{}), pattern, false)
				standby := v.startBroadcaster(v.addMachine(simnet.Link{}), &other, true)
				time.Sleep(8*venueChunkDuration + 2*time.Second)
				primary.kill()
				v.waitForExit(standby)
				indexes, count := v.listPlayedIndexes(pattern), v.countSegmentsBelow(live.MaxSequence)
				isAscending := slices.IsSorted(indexes) && len(slices.Compact(slices.Clone(indexes))) == len(indexes)
				if !isAscending || len(indexes) < segmentCount-2 || count < segmentCount || count > segmentCount+2 {
					v.Errorf("segments %v of %d arrived, and viewers count %d", indexes, segmentCount, count)
				}
			})
		})
	}
}

func TestStandbyWithALaterEncoderKeepsChunksFlowing(t *testing.T) {
	for _, offset := range []time.Duration{8 * time.Second, 12 * time.Second} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			pattern := v.newPattern(12)
			other := *pattern
			other.Start = other.Start.Add(offset)
			v.connectViewer(v.recordArrivals)
			primary := v.startBroadcaster(v.addMachine(simnet.Link{}), pattern, false)
			standby := v.startBroadcaster(v.addMachine(simnet.Link{}), &other, true)
			time.Sleep(8*venueChunkDuration + 2*time.Second)
			primary.kill()
			time.Sleep(5 * time.Second)
			v.checkTakeoverCount(1)
			v.waitForExit(standby)
			if _, arrivals := v.getResults(); v.countSegmentsBelow(live.MaxSequence) > len(arrivals)+2 {
				v.Errorf("with offset %v, %d of %d segments arrived, expected all but two", offset, len(arrivals), v.countSegmentsBelow(live.MaxSequence))
			}
		})
	}
}

// This is an expected failure: it passes only while the takeover has the fault that
// journal/bug-takeover-with-unrelated-numbers-skips-uncounted.md describes.
func TestKnownIssueTakeoverByAnUnrelatedEncoderIsOffByItsDelay(t *testing.T) {
	for delay, knownExcess := range map[time.Duration]int{-3500 * time.Millisecond: -1, 0: 0, 3500 * time.Millisecond: 1} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			pattern := v.newPattern(10)
			other := *pattern
			other.Start = other.Start.Add(delay)
			primary, standby := v.startPair(pattern, filteredSource{&other, func(segment *hls.SourceSegment) error {
				segment.Sequence += 10
				segment.Fingerprint++
				return nil
			}})
			primary.kill()
			v.waitForExit(standby)
			if excess := v.countSegmentsBelow(live.MaxSequence) - pattern.SegmentCount; excess != knownExcess {
				v.Errorf("with delay %v the segment count is off by %d, expected the known %d; if it is 0, remove the known issue", delay, excess, knownExcess)
			}
		})
	}
}

// This is an expected failure: it passes only while the takeover has the fault that
// journal/bug-takeover-with-close-numbers-counts-false-misses.md describes.
func TestKnownIssueTakeoverByAnEncoderWithCloseNumbersCountsFalseMisses(t *testing.T) {
	for sequenceOffset, knownExcess := range []int{0, 1, 2, 0} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			pattern := v.newPattern(10)
			other := *pattern
			primary, standby := v.startPair(pattern, filteredSource{&other, func(segment *hls.SourceSegment) error {
				segment.Sequence += uint64(sequenceOffset)
				segment.Fingerprint++
				return nil
			}})
			primary.kill()
			v.waitForExit(standby)
			_, arrivals := v.getResults()
			if excess := v.countSegmentsBelow(live.MaxSequence) - pattern.SegmentCount; excess != knownExcess || len(arrivals) != pattern.SegmentCount {
				v.Errorf("with sequence offset %d, %d of %d segments arrived and the count is off by %d, expected the known %d; if it is 0, remove the known issue",
					sequenceOffset, len(arrivals), pattern.SegmentCount, excess, knownExcess)
			}
		})
	}
}

func TestLargestCheckpointFitsItsMessage(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		const number = 1 << 35
		stream := live.Stream{
			Epoch: number, NextSequence: number, NextSegment: number, Rate: 1 << 19, HigherRates: [3]int64{1 << 19, 1 << 19, 1 << 19}, ChunkDuration: 10 * time.Second, Deadline: 2 * time.Minute,
		}
		checkpoint := live.Announcement{Stream: stream, IssuedAt: time.Now(), IsCheckpoint: true, StreamTime: 1000 * time.Hour, Position: live.SourcePosition{
			NextSegment: number, Sequence: 1 << 63, Age: 1000 * time.Hour, Duration: time.Minute, Fingerprints: make([]uint32, live.MaxFingerprintCount),
			SourceTime: 1 << 62, PossibleClockStep: 1000 * time.Hour, IsAgeUnverified: true, IsExpired: true,
		}}
		for index := range uint64(live.MaxEpochCount) {
			checkpoint.EarlierEpochs = append(checkpoint.EarlierEpochs, wire.SegmentRange{Epoch: number - 2*index - 2, NextSegment: number - 2*index - 1})
		}
		signer := identitytest.NewServer(v, v.authority, identity.RoleFeed)
		offer := &wire.LiveStatus{Stream: stream.Encode(), Time: time.Hour, LastJumpTime: time.Hour, Announcement: metadata.SignStream(signer, checkpoint.Version(), checkpoint.Encode())}
		endpoint := requireValue(transport.Listen(transport.Config{Identity: signer, Host: host.Host{Network: v.addMachine(simnet.Link{}).NewProcess()}}))
		defer endpoint.Close()
		err := (&feed{endpoint: endpoint}).connectToOrigin(v.Context(), venueOriginAddress, func(conn *transport.Conn) error {
			_, err := exchangeMessages[*wire.LiveStatus](conn, offer, time.Minute)
			time.Sleep(time.Second)
			return err
		})
		if actual := v.readCheckpoint(); err != nil || !slices.Equal(actual.Encode(), checkpoint.Encode()) {
			v.Errorf("the origin stored %+v with error %v, expected %+v", actual, err, checkpoint)
		}
	})
}
