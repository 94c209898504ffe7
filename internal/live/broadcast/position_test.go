package broadcast

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/exchange/metadata"
	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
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

// unrelatedSource is another encoder than Source, although it may have the same input.
type unrelatedSource struct{ Source }

func (s unrelatedSource) ReadSegment(ctx context.Context) (hls.SourceSegment, bool, error) {
	segment, ok, err := s.Source.ReadSegment(ctx)
	segment.Content, segment.Dated = segment.Content+1, segment.Dated+1
	return segment, ok, err
}

func (unrelatedSource) FindFingerprints(context.Context, int, uint64) hls.Fingerprints {
	return hls.Fingerprints{}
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
	for _, segments := range v.readCheckpoint().Ranges {
		count += int(max(segments.FirstSegment, min(end, segments.NextSegment)) - segments.FirstSegment)
	}
	return count
}

// countOutcomes returns the counts of a viewer that knows earlier and the origin's checkpoint, and has played nothing.
func (v *venue) countOutcomes(earlier ...wire.SegmentRange) live.Counts {
	var tally live.Tally
	tally.Advance(1)
	tally.AddRanges(append(earlier, v.readCheckpoint().Ranges...)...)
	tally.Advance(live.MaxSequence)
	return tally.Counts()
}

func (v *venue) checkOutcomes(segmentCount, interruptionCount int) {
	v.Helper()
	if actual := v.countOutcomes(); actual.MissedCount != segmentCount || actual.InterruptionCount != interruptionCount {
		log, _ := v.getResults()
		v.Errorf("viewers count %d segments and %d interruptions, expected %d and %d; ranges %+v, log:\n%s",
			actual.MissedCount, actual.InterruptionCount, segmentCount, interruptionCount, v.readCheckpoint().Ranges, log)
	}
}

// checkInterruptedOutcomes requires that a stream of pattern and then of another encoder counts only segments that arrived,
// and one interruption. It returns the indexes of those.
func (v *venue) checkInterruptedOutcomes(pattern *TestPattern) []int {
	v.Helper()
	indexes := v.listPlayedIndexes(pattern)
	v.checkOutcomes(len(indexes), 1)
	return indexes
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
	v.checkOutcomes(pattern.SegmentCount, 0)
	for _, arrived := range arrivals {
		if sequence, ordinal := arrived.Range.MediaSequence(arrived.Segment), v.countSegmentsBelow(arrived.Segment); int(sequence) != ordinal {
			v.Errorf("the header of segment %d states the media sequence %d", ordinal, sequence)
		}
		ordinals = append(ordinals, v.countSegmentsBelow(arrived.Segment))
	}
	indexes, count := v.listPlayedIndexes(pattern), v.countSegmentsBelow(live.MaxSequence)
	isStrictlyAscending := slices.IsSorted(indexes) && len(slices.Compact(slices.Clone(indexes))) == len(indexes)
	if !isStrictlyAscending || !slices.Equal(indexes, ordinals) || count != pattern.SegmentCount || !slices.Contains(indexes, count-1) {
		v.Errorf("the encoder's segments %v of %d arrived as %v of %d; log:\n%s", indexes, pattern.SegmentCount, ordinals, count, log)
	}
}

func TestRestartedFeedCountsTheSegmentsOfItsDowntime(t *testing.T) {
	t.Parallel()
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
// With changes, which apply to every segment, the second run reads another encoder.
func (v *venue) restartWithClockStep(step time.Duration, nextBootID string, isKilledAgain bool, changes ...func(*hls.SourceSegment)) *TestPattern {
	pattern, clock := v.newPattern(12), &hosttest.SteppedClock{}
	openSource := func(firstSequence int) Source {
		if len(changes) == 0 || firstSequence == 0 {
			return openLate(*pattern, firstSequence)
		}
		return unrelatedSource{filteredSource{openLate(*pattern, firstSequence), func(segment *hls.SourceSegment) error {
			for _, change := range changes {
				change(segment)
			}
			return nil
		}}}
	}
	fileSystem, useDisk := v.newDisk()
	useBootID := func(bootID string) func(*Config) {
		return func(config *Config) { config.Host.Clock, config.Host.BootID = clock, bootID }
	}
	v.connectViewer(v.recordArrivals)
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
	t.Parallel()
	for step, isKilledAgain := range map[time.Duration]bool{-time.Hour: true, -15 * time.Second: true, 0: true, 3 * time.Second: true, time.Minute: false, time.Hour: true} {
		t.Run(step.String(), func(t *testing.T) {
			runVenue(t, ceremonyRate/10, func(v *venue) { v.checkEachSegmentHasItsNumber(v.restartWithClockStep(step, "first", isKilledAgain)) })
		})
	}
}

func TestWallClockStepDuringARebootChangesNoCount(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-time.Hour, time.Minute, time.Hour} {
		for _, isKilledAgain := range []bool{false, true} {
			t.Run(fmt.Sprint(step, isKilledAgain), func(t *testing.T) {
				runVenue(t, ceremonyRate/10, func(v *venue) { v.checkEachSegmentHasItsNumber(v.restartWithClockStep(step, "second", isKilledAgain)) })
			})
		}
	}
}

func TestEncoderThatRestartsWithTheFeedIsAnInterruptionWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{0, time.Minute, time.Hour, -time.Hour} {
		for bootID, sequenceOffset := range map[string]uint64{"first": 1000, "second": 0} { // The numbers may continue by chance.
			runVenue(t, ceremonyRate/10, func(v *venue) {
				pattern := v.restartWithClockStep(step, bootID, false, func(segment *hls.SourceSegment) {
					if segment.Sequence >= resumedSequence {
						segment.Sequence += sequenceOffset
					}
				})
				if indexes, expected := v.checkInterruptedOutcomes(pattern), []int{0, 1, 2, 3, 8, 9, 10, 11}; !slices.Equal(indexes, expected) {
					v.Errorf("with a step of %v segments %v arrived, expected %v", step, indexes, expected)
				}
			})
		}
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
		if stream := v.readCheckpoint().Stream; stream.ID != stream.Epoch {
			v.Errorf("the new stream %+v lacks an ID of its own", stream)
		}
	})
}

func TestStreamWithoutASignedEndOwesItsDowntimeHoweverLong(t *testing.T) {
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
			v.checkOutcomes(pattern.SegmentCount, 0)
		})
	}
}

func TestSourceThatWritesInBurstsLosesNothing(t *testing.T) {
	t.Parallel()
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
	queue, freshCount := backlog{maxAge: 6 * time.Second}, 0
	for sequence := range uint64(burstLength) {
		queue.addSegment(0, hls.SourceSegment{Sequence: sequence, Renditions: make([]hls.Segment, 1), Duration: 4 * time.Second})
	}
	var sequences []uint64
	for segment, isFound := queue.takeSegment(0); isFound; segment, isFound = queue.takeSegment(0) {
		sequences, freshCount = append(sequences, segment.Sequence), freshCount+len(segment.Renditions)
	}
	if freshCount != 2 || sequences[0] != 0 || sequences[len(sequences)-1] != burstLength-1 {
		t.Errorf("%d of the segments %v are fresh, expected 2 of those from 0 to %d", freshCount, sequences, burstLength-1)
	}
}

func TestBroadcastersThatStartWithOneEncoderAgreeOnItsRunWithoutContact(t *testing.T) {
	var encoderRuns []uint32
	for range 2 {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(1), false))
			encoderRuns = append(encoderRuns, v.readCheckpoint().Position.EncoderRun)
		})
	}
	if encoderRuns[0] != encoderRuns[1] {
		t.Errorf("encoder runs %v, expected equal ones", encoderRuns)
	}
}

func TestBroadcasterThatStartsLaterAgreesOnTheRunWithoutContact(t *testing.T) {
	var runs []uint32
	for _, firstSequence := range []int{0, 2} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(*v.newPattern(4), firstSequence), false))
			runs = append(runs, v.readCheckpoint().Position.EncoderRun)
		})
	}
	if runs[0] != runs[1] {
		t.Errorf("encoder runs %v, expected one", runs)
	}
}

// A standby that has missed the end of a stream continues that one, while the primary begins another.
func TestBroadcastersOfTwoStreamsAgreeOnTheRunOfADatedEncoder(t *testing.T) {
	for _, isDated := range []bool{true, false} {
		segment := queuedSegment{firstFingerprints: hls.Fingerprints{Content: 7, Dated: map[bool]uint32{true: 9}[isDated]}}
		first, second := new(feed).identifyEncoder(t.Context(), segment, 100, nil), new(feed).identifyEncoder(t.Context(), segment, 108, nil)
		if (first == second) != isDated {
			t.Errorf("IsDated %t: encoder runs %d and %d, expected equal ones only for a dated encoder", isDated, first, second)
		}
	}
}

func TestRestartedEncoderWithTheSameOutputGetsAnotherRun(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), filteredSource{v.newPattern(6), func(segment *hls.SourceSegment) error {
			segment.Run, segment.Sequence, segment.Fingerprints = int(segment.Sequence/2), segment.Sequence%2, hls.Fingerprints{Content: uint32(1 + segment.Sequence%2)}
			return nil
		}}, false))
		v.checkOutcomes(6, 2)
	})
}

func TestTakeoverContinuesAfterThePrimarysLastSegment(t *testing.T) {
	t.Parallel()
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

func TestTakeoverByAnotherEncoderIsAnInterruptionWithoutFalseMisses(t *testing.T) {
	const segmentCount = 12
	t.Parallel()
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
				indexes := v.checkInterruptedOutcomes(pattern)
				if excess, maxExcess := (len(indexes) - segmentCount), int(offset.Abs()/venueChunkDuration)+1; max(excess, -excess) > maxExcess {
					v.Errorf("segments %v of %d arrived, expected a difference of at most the encoders' delay", indexes, segmentCount)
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

// Independent encoders share no clock and no bytes, so a delayed one cannot be told from one that started later.
func TestLimitTakeoverByAnUnrelatedEncoderIsOffByItsDelay(t *testing.T) {
	for delay, expectedExcess := range map[time.Duration]int{-4 * time.Second: -1, 0: 0, 3 * time.Second: 0, 4 * time.Second: 1} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			pattern := v.newPattern(10)
			other := *pattern
			other.Start = other.Start.Add(delay)
			primary, standby := v.startPair(pattern, unrelatedSource{&other})
			primary.kill()
			v.waitForExit(standby)
			if indexes := v.checkInterruptedOutcomes(pattern); len(indexes) != pattern.SegmentCount+expectedExcess {
				v.Errorf("with delay %v segments %v arrived, expected %d", delay, indexes, pattern.SegmentCount+expectedExcess)
			}
		})
	}
}

func TestTakeoverByAnEncoderWithCloseNumbersCountsNoMiss(t *testing.T) {
	t.Parallel()
	for sequenceOffset := range uint64(4) {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			pattern := v.newPattern(10)
			other := *pattern
			primary, standby := v.startPair(pattern, unrelatedSource{filteredSource{&other, func(segment *hls.SourceSegment) error {
				segment.Sequence += sequenceOffset
				return nil
			}}})
			primary.kill()
			v.waitForExit(standby)
			if indexes := v.checkInterruptedOutcomes(pattern); len(indexes) != pattern.SegmentCount {
				v.Errorf("with sequence offset %d segments %v arrived, expected all %d", sequenceOffset, indexes, pattern.SegmentCount)
			}
		})
	}
}

// The checkpoint lists only the last live.MaxRangeCount runs.
func TestViewerThatIsOfflineFromThePreRollCountsEveryRestartOfTheEncoder(t *testing.T) {
	const runCount, runLength = live.MaxRangeCount + 5, 2
	t.Parallel()
	runVenue(t, ceremonyRate/10, func(v *venue) {
		source := filteredSource{v.newPattern(runCount * runLength), func(segment *hls.SourceSegment) error {
			segment.Run, segment.Sequence = int(segment.Sequence/runLength), segment.Sequence%runLength
			return nil
		}}
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), source, false))
		v.checkOutcomes(runCount*runLength, runCount-1)
	})
}

func TestLargestCheckpointFitsItsMessage(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		const number = 1 << 35
		stream := live.Stream{
			Epoch: number, NextSequence: number, NextSegment: number, Rate: 1 << 19, HigherRates: [3]int64{1 << 19, 1 << 19, 1 << 19}, ChunkDuration: 10 * time.Second, Deadline: 2 * time.Minute,
		}
		checkpoint := live.Announcement{Stream: stream, IssuedAt: time.Now(), IsCheckpoint: true, StreamTime: 1000 * time.Hour, Position: live.SourcePosition{
			NextSegment: number, EncoderRun: 1 << 31, MediaSequence: 1 << 63, FingerprintSequence: 1 << 63, Age: 1000 * time.Hour, Duration: time.Minute,
			Fingerprints: slices.Repeat([]uint32{1 << 31}, live.MaxFingerprintCount),
		}}
		for index := range uint64(live.MaxRangeCount) {
			checkpoint.Ranges = append(checkpoint.Ranges, wire.SegmentRange{
				FirstSegment: number/2 + index<<24, NextSegment: number/2 + (index+1)<<24, EncoderRun: 1 << 31, FirstMediaSequence: 1 << 63, LostCount: 1 << 23,
				EarlierCount: 1 << 30, RestartCount: 1 << 22,
			})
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
