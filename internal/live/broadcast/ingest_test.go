package broadcast

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/exchange/metadata"
	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/testbed/simnet"
)

// titleCardSize is that of a title card at media sequence zero. Each other segment has a size of its own.
const titleCardSize = 20_000

// fileEncoder writes real files, with modification times on the simulated clock.
type fileEncoder struct {
	*venue
	// The second directory gets each file copyDelay later, without its modification time.
	directories [2]string
	copyDelay   time.Duration
	// usesByteRanges leaves the segments without a modification time, and appendsToPlaylist is ffmpeg's append_list.
	usesByteRanges, appendsToPlaylist bool
	// titleCardCount segments are equal at the start of every run.
	titleCardCount int

	entries []string
	// sizes has those of all segments that were written.
	sizes []int
}

func (v *venue) newFileEncoder() *fileEncoder {
	v.connectViewer(v.recordArrivals)
	return &fileEncoder{venue: v, directories: [2]string{v.TempDir(), v.TempDir()}}
}

func (e *fileEncoder) writeFile(name, text string) {
	write := func(directory string) {
		temporary := filepath.Join(directory, "."+name)
		if err := errors.Join(os.WriteFile(temporary, []byte(text), 0o600), os.Chtimes(temporary, time.Now(), time.Now()), os.Rename(temporary, filepath.Join(directory, name))); err != nil {
			e.Error(err)
		}
	}
	write(e.directories[0])
	delay := e.copyDelay
	if strings.HasSuffix(name, ".m3u8") {
		delay += time.Millisecond // It follows its segment.
	}
	e.tasks.Go(func() { time.Sleep(delay); write(e.directories[1]) })
}

func (e *fileEncoder) writePlaylist(trailer string) {
	if trailer != "" {
		time.Sleep(10 * time.Millisecond) // The copies of two playlists then have an order.
	}
	e.writeFile("live.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:4\n"+strings.Join(e.entries, "")+trailer)
}

// writeRun starts the encoder, and returns after segmentCount segments.
func (e *fileEncoder) writeRun(segmentCount int) {
	if !e.appendsToPlaylist {
		e.entries = nil
	}
	for index := range segmentCount {
		e.writeSegment(venueChunkDuration, index == 0 && e.appendsToPlaylist)
	}
}

func (e *fileEncoder) writeSegment(duration time.Duration, isDiscontinuity bool) {
	time.Sleep(duration)
	sequence, size := len(e.entries), titleCardSize+100+len(e.sizes)
	if sequence < e.titleCardCount {
		size = titleCardSize + sequence
	}
	entry := fmt.Sprintf("#EXTINF:%v,\n%d.ts\n", duration.Seconds(), sequence)
	if e.usesByteRanges {
		entry = fmt.Sprintf("#EXT-X-BYTERANGE:%d@0\n", size) + entry
	}
	if isDiscontinuity {
		entry = "#EXT-X-DISCONTINUITY\n" + entry
	}
	e.entries, e.sizes = append(e.entries, entry), append(e.sizes, size)
	e.writeFile(fmt.Sprint(sequence, ".ts"), strings.Repeat("x", size))
	e.writePlaylist("")
}

func (e *fileEncoder) openIngest(directoryIndex int) Source {
	return requireValue(hls.OpenIngest(e.Context(), hls.IngestConfig{
		Source: filepath.Join(e.directories[directoryIndex], "live.m3u8"), Rates: []int64{e.rate}, SegmentDuration: venueChunkDuration, Logger: slog.New(slog.NewTextHandler(e.venue, nil)),
	}))
}

func (e *fileEncoder) startPrimary(changes ...func(*Config)) *venueProcess {
	return e.startBroadcaster(e.addMachine(simnet.Link{}), e.openIngest(0), false, changes...)
}

// endStream ends the playlist, and waits for the broadcaster on air.
func (e *fileEncoder) endStream(onAir *venueProcess) {
	e.Helper()
	e.writePlaylist("#EXT-X-ENDLIST\n")
	select {
	case err := <-onAir.result:
		if err != nil {
			e.Fatal(err)
		}
	case <-time.After(time.Minute):
		e.Fatal("the broadcaster runs a minute after the end of its playlist")
	}
}

// countAsViewer passes the arrivals and the origin's checkpoint through a viewer's tally. It returns the counts of
// the last stream, and the sizes of the segments that were played.
func (v *venue) countAsViewer() (counts live.Counts, playedSizes []int) {
	_, arrivals := v.getResults()
	checkpoint, tally := v.readCheckpoint(), live.Tally{}
	tally.Advance(1)
	isSelected := false
	for _, arrived := range arrivals {
		if !isSelected && arrived.Segment >= checkpoint.Stream.ID {
			tally.SelectStream(checkpoint.Stream.ID, max(1, checkpoint.Stream.ID))
			isSelected, playedSizes = true, nil
		}
		if tally.AddHeader(arrived.Header); tally.IsRepetition(arrived.Header) {
			tally.AddMissed(arrived.Segment)
			continue
		}
		tally.AddPlayed(arrived.Header)
		playedSizes = append(playedSizes, arrived.MediaSize)
	}
	tally.AddRanges(checkpoint.Ranges...)
	tally.Advance(live.MaxSequence)
	return tally.Counts(), playedSizes
}

// checkViewer requires that the played segments are among sizes and in their order, that at most maxUnplayedCount of those are not
// played, and interruptionCount interruptions. Without one, each of sizes must be counted.
func (e *fileEncoder) checkViewer(sizes []int, maxUnplayedCount, interruptionCount int) {
	e.Helper()
	counts, playedSizes := e.countAsViewer()
	remaining, isInOrder := sizes, true
	for _, size := range playedSizes {
		index := slices.Index(remaining, size)
		remaining, isInOrder = remaining[index+1:], isInOrder && index >= 0
	}
	count := counts.OnTimeCount + counts.MissedCount
	if !isInOrder || len(playedSizes) < len(sizes)-maxUnplayedCount || counts.InterruptionCount != interruptionCount || count > len(sizes) || count < len(sizes) && interruptionCount == 0 {
		log, _ := e.getResults()
		e.Errorf("played %v of %v with counts %+v, expected all but %d and %d interruptions; log:\n%s", playedSizes, sizes, counts, maxUnplayedCount, interruptionCount, log)
	}
}

// runEncoderKinds runs test with and without modification times.
func runEncoderKinds(t *testing.T, test func(*fileEncoder)) {
	t.Parallel()
	for _, usesByteRanges := range []bool{false, true} {
		t.Run(fmt.Sprint("byte ranges ", usesByteRanges), func(t *testing.T) {
			runVenue(t, ceremonyRate/50, func(v *venue) {
				e := v.newFileEncoder()
				e.usesByteRanges, e.titleCardCount = usesByteRanges, 1
				test(e)
			})
		})
	}
}

func TestStandbyThatReadsALateCopyRepeatsNothing(t *testing.T) {
	runEncoderKinds(t, func(e *fileEncoder) {
		e.copyDelay = 5 * time.Second
		primary, standby := e.startPrimary(), e.startBroadcaster(e.addMachine(simnet.Link{}), e.openIngest(1), true)
		time.AfterFunc(5*venueChunkDuration+2500*time.Millisecond, primary.kill)
		e.writeRun(10)
		e.endStream(standby)
		e.checkViewer(e.sizes, 1, 0)
	})
}

func TestSecondEncoderWithTheSameTitleCardTakesOverAtOnce(t *testing.T) {
	runEncoderKinds(t, func(e *fileEncoder) {
		e.copyDelay, e.titleCardCount = 6*venueChunkDuration, 20 // Its output equals that of an encoder that started so much later.
		primary, standby := e.startPrimary(), e.startBroadcaster(e.addMachine(simnet.Link{}), e.openIngest(1), true)
		time.AfterFunc(10*venueChunkDuration+2500*time.Millisecond, primary.kill)
		e.writeRun(14)
		e.endStream(standby)
		if counts, sizes := e.countAsViewer(); counts.InterruptionCount != 1 || len(sizes) <= len(e.sizes) {
			e.Errorf("played %v with counts %+v, expected an interruption and the standby's segments from the takeover on", sizes, counts)
		}
	})
}

func TestTitleCardOfARehearsalDropsNothingOfTheNextStream(t *testing.T) {
	runEncoderKinds(t, func(e *fileEncoder) {
		for _, isRehearsal := range []bool{true, false} {
			primary := e.startPrimary(func(config *Config) { config.IsRehearsal = isRehearsal })
			e.writeRun(6)
			e.endStream(primary)
			time.Sleep(time.Minute)
		}
		e.checkViewer(e.sizes[6:], 0, 0)
	})
}

func TestRestartedEncoderWithATitleCardIsPlayed(t *testing.T) {
	for _, restartsBroadcaster := range []bool{false, true} {
		t.Run(fmt.Sprint("with the broadcaster ", restartsBroadcaster), func(t *testing.T) {
			runEncoderKinds(t, func(e *fileEncoder) {
				primary := e.startPrimary()
				e.writeRun(6)
				if time.Sleep(venueChunkDuration); restartsBroadcaster {
					primary.kill()
					primary = e.startPrimary()
				}
				e.writeRun(5)
				e.endStream(primary)
				e.checkViewer(e.sizes, 1, 1)
			})
		})
	}
}

func TestDiscontinuityIsAnInterruptionOnlyAfterAPause(t *testing.T) {
	for pause, interruptionCount := range map[time.Duration]int{0: 0, 3 * time.Second: 1, 20 * time.Second: 1} {
		t.Run(pause.String(), func(t *testing.T) {
			runEncoderKinds(t, func(e *fileEncoder) {
				e.appendsToPlaylist = true
				primary := e.startPrimary()
				e.writeRun(3)
				time.Sleep(pause)
				e.writeRun(3)
				e.endStream(primary)
				e.checkViewer(e.sizes, 0, interruptionCount)
			})
		})
	}
}

func TestPlaylistThatEndsDuringARestartEndsOnlyItsOwnStream(t *testing.T) {
	runEncoderKinds(t, func(e *fileEncoder) {
		fileSystem, useDisk := e.newDisk()
		primary := e.startPrimary(useDisk)
		e.writeRun(3)
		time.Sleep(2 * time.Second)
		useDisk = e.copyState(fileSystem)
		primary.kill()
		e.writeSegment(venueChunkDuration, false)
		e.writeSegment(venueChunkDuration, false)
		e.writePlaylist("#EXT-X-ENDLIST\n")
		e.endStream(e.startPrimary(useDisk))
		e.checkViewer(e.sizes, 2, 0)
		if !e.readCheckpoint().Stream.IsEnded {
			e.Error("the origin has no end of the stream")
		}
		next := e.startPrimary()
		time.Sleep(time.Minute)
		e.writeRun(3)
		e.endStream(next)
		e.checkViewer(e.sizes[5:], 0, 0)
	})
}

func TestSceneCutsStopNoBroadcastAndLoseNoSegment(t *testing.T) {
	runEncoderKinds(t, func(e *fileEncoder) {
		primary := e.startPrimary()
		for _, milliseconds := range []int{7000, 4000, 7960, 100} {
			e.writeSegment(time.Duration(milliseconds)*time.Millisecond, false)
		}
		e.endStream(primary)
		e.checkViewer(e.sizes, 0, 0)
	})
}

func TestRunThatReachedNoOriginAddsNothingToTheCounts(t *testing.T) {
	runEncoderKinds(t, func(e *fileEncoder) {
		fileSystem, useDisk := e.newDisk()
		machine, primary := e.addMachine(simnet.Link{}), e.startPrimary(useDisk)
		e.startBroadcaster(e.addMachine(simnet.Link{}), e.openIngest(0), true)
		e.tasks.Go(func() {
			time.Sleep(3*venueChunkDuration + 2*time.Second)
			useDisk = e.copyState(fileSystem)
			primary.kill()
			machine.SetOffline(true)
		})
		e.writeRun(8)
		time.Sleep(5 * time.Second)
		e.writeRun(2)
		primary = e.startBroadcaster(machine, e.openIngest(0), false, useDisk)
		time.AfterFunc(20*time.Second, func() { machine.SetOffline(false) })
		for range 12 {
			e.writeSegment(venueChunkDuration, false)
		}
		e.endStream(primary)
		e.checkViewer(e.sizes, 3, 1)
	})
}

func TestRunAboveAnEndThatOnlyACoordinatorKnowsStartsAStream(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		documents, useCoordinator := v.startCoordinator()
		fileSystem, useDisk := v.newDisk()
		first := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(100), false, useDisk, useCoordinator)
		time.Sleep(3*venueChunkDuration + 2*time.Second)
		useDisk = v.copyState(fileSystem)
		first.kill()
		end := v.readCheckpoint()
		end.Stream.Epoch, end.Stream.NextSegment, end.Stream.NextSequence, end.Stream.IsEnded = takeoverMargin, takeoverMargin, takeoverMargin+1, true
		if err := documents.Accept(metadata.SignStream(identitytest.NewServer(v, v.authority, identity.RoleFeed), end.Version(), end.Encode())); err != nil {
			t.Fatal(err)
		}
		v.replaceOrigin()
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(8), false, useDisk, useCoordinator))
		if stream := v.readCheckpoint().Stream; stream.ID <= takeoverMargin {
			t.Errorf("stream %+v, expected an ID above the end at %d", stream, takeoverMargin)
		}
	})
}

func TestStandbyAdoptsALaterStreamWithLowerNumbers(t *testing.T) {
	history := feedHistory{latestEpoch: 900, position: position{SourcePosition: live.SourcePosition{NextSegment: 108}}}
	if actual := history.mergeRun(live.Stream{ID: 200, Epoch: 200}).chooseStreamID(live.Stream{Epoch: 1000}); actual != 200 {
		t.Errorf("stream ID %d, expected 200", actual)
	}
}

// Each seed draws the kind of playlist, title cards, a copy for the standby, a restart of the encoder and a failure of the primary.
func TestIngestHistories(t *testing.T) {
	seeds := []uint64{215} // The broadcaster starts during a pause of an undated encoder.
	for seed := range uint64(ingestSeedCount) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runVenue(t, ceremonyRate/50, func(v *venue) { v.runIngestHistory(rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

const ingestSeedCount = 48

func (v *venue) runIngestHistory(random *rand.Rand) {
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	e := v.newFileEncoder()
	e.usesByteRanges, e.appendsToPlaylist, e.titleCardCount = random.IntN(2) == 0, random.IntN(3) == 0, random.IntN(3)
	e.copyDelay = drawDuration(6 * time.Second)
	hasStandby, runLengths := random.IntN(2) == 0, []int{4 + random.IntN(6), 5 + random.IntN(4)}[:1+random.IntN(2)]
	failureTime, downtime, pause := 3*venueChunkDuration+drawDuration(time.Duration(runLengths[0]-2)*venueChunkDuration), drawDuration(20*time.Second), 4*time.Second+drawDuration(10*time.Second)
	v.Logf("%+v", []any{e.usesByteRanges, e.appendsToPlaylist, e.titleCardCount, e.copyDelay, hasStandby, runLengths, failureTime, downtime, pause})
	primary, onAir := e.startPrimary(), make(chan *venueProcess, 1)
	if hasStandby {
		onAir <- e.startBroadcaster(e.addMachine(simnet.Link{}), e.openIngest(1), true)
	}
	ctx, cancel := context.WithCancel(v.Context())
	v.tasks.Go(func() {
		defer cancel()
		time.Sleep(failureTime)
		if primary.kill(); !hasStandby {
			time.Sleep(downtime)
			onAir <- e.startPrimary()
		}
	})
	for index, runLength := range runLengths {
		time.Sleep(time.Duration(index) * pause)
		e.writeRun(runLength)
	}
	for extraCount := 3; extraCount > 0; e.writeSegment(venueChunkDuration, false) {
		if ctx.Err() != nil {
			extraCount--
		}
	}
	e.endStream(<-onAir)
	e.checkViewer(e.sizes, 2+int(downtime/venueChunkDuration)+e.titleCardCount, len(runLengths)-1)
}

func TestEncoderThatStartsWhileTheBroadcasterIsDownIsAnInterruption(t *testing.T) {
	runEncoderKinds(t, func(e *fileEncoder) {
		primary := e.startPrimary()
		time.Sleep(2 * venueChunkDuration)
		primary.kill()
		e.writeRun(3)
		primary = e.startPrimary()
		for range 3 {
			e.writeSegment(venueChunkDuration, false)
		}
		e.endStream(primary)
		e.checkViewer(e.sizes, 3, 1)
	})
}
