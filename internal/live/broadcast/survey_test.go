package broadcast

import (
	"strings"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/testbed/simnet"
)

// startSecondOrigin returns a change of Config that lists an origin without a checkpoint.
func (v *venue) startSecondOrigin() func(*Config) {
	v.startOriginOnHost(v.network.AddHost(simnet.HostConfig{Name: "second.test"}), v.createStateDisk())
	return listSecondOrigin
}

// createStateDisk returns a disk with an empty state directory.
func (v *venue) createStateDisk() *disktest.FS {
	stateDisk := disktest.New()
	if err := disk.MakeDirectories(stateDisk, v.stateDirectory, 0o700); err != nil {
		v.Fatal(err)
	}
	return stateDisk
}

func listSecondOrigin(config *Config) {
	config.Catalog.Origins = append(config.Catalog.Origins, catalog.Origin{Address: "second.test:7400"})
}

func TestHandbackWaitsForTheNewEncoderIfNoOriginShowsTheStandbyAtOnce(t *testing.T) {
	const earlierCount = 14
	t.Parallel()
	for _, fault := range []string{"primary offline", "standby offline", "origin restarted", "second origin first", "second origin only"} {
		t.Run(fault, func(t *testing.T) {
			runVenue(t, ceremonyRate/10, func(v *venue) {
				restarted, primaryHost, standbyHost := v.newPattern(4), v.addMachine(simnet.Link{}), v.addMachine(simnet.Link{})
				restarted.Start = restarted.Start.Add(earlierCount*venueChunkDuration - time.Second/2)
				primary := v.startBroadcaster(primaryHost, v.newPattern(100), false)
				v.startBroadcaster(standbyHost, v.newPattern(100), true)
				time.Sleep(4 * venueChunkDuration)
				primary.kill()
				time.Sleep(time.Until(restarted.Start) - 5*venueChunkDuration)
				standbyHost.SetOffline(fault == "standby offline")
				time.Sleep(2 * venueChunkDuration)
				disconnectHost := func(machine *simnet.Host, duration time.Duration) {
					machine.SetOffline(true)
					time.AfterFunc(duration, func() { machine.SetOffline(false) })
				}
				var changes []func(*Config)
				switch fault {
				case "primary offline":
					disconnectHost(primaryHost, surveyTimeout+time.Second/2)
				case "standby offline":
					disconnectHost(standbyHost, time.Second)
				case "origin restarted":
					v.origin.kill()
					v.waitForExit(v.origin)
					v.startOrigin()
				case "second origin first":
					changes = append(changes, v.startSecondOrigin())
					disconnectHost(v.originHost, surveyTimeout/4)
				case "second origin only":
					changes = append(changes, v.startSecondOrigin())
					disconnectHost(v.originHost, surveyTimeout+time.Second/2)
				}
				v.waitForExit(v.startBroadcaster(primaryHost, restarted, false, changes...))
				if actual, expected := v.countSegmentsBelow(live.MaxSequence), earlierCount+restarted.SegmentCount; actual != expected {
					log, _ := v.getResults()
					v.Errorf("viewers count %d segments, expected %d; log:\n%s", actual, expected, log)
				}
			})
		})
	}
}

func TestPrimaryWithoutAnEncoderKeepsTheStreamOfAKilledStandbyOnAir(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		absent := v.newPattern(1)
		absent.Start = absent.Start.Add(time.Hour)
		_, standby := v.startHandback(absent)
		epoch := v.readCheckpoint().Stream.Epoch
		standby.kill()
		time.Sleep(live.FeedTimeout - venueChunkDuration)
		if checkpoint := v.readCheckpoint(); checkpoint.Stream.Epoch == epoch {
			v.Errorf("expected a run that continues epoch %d, but the checkpoint is %+v", epoch, checkpoint)
		}
	})
}

func TestPreRollStartsAlthoughAnOriginIsDown(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(1), false, listSecondOrigin)
		time.Sleep(2 * surveyTimeout)
		if stream := v.readCheckpoint().Stream; stream.NextSequence == stream.Epoch {
			v.Errorf("the stream %+v has no chunk", stream)
		}
	})
}

func TestStartDoesNotWaitForAnOriginThatRefusesConnections(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		v.network.AddHost(simnet.HostConfig{Name: "second.test"})
		v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(1), false, listSecondOrigin)
		time.Sleep(surveyTimeout * 3 / 4)
		if log, _ := v.getResults(); !strings.Contains(log, "live stream changed") {
			v.Errorf("the origin has no stream before surveyTimeout; log:\n%s", log)
		}
	})
}

// handback is a stream whose standby has replaced a killed primary.
type handback struct {
	*venue
	primaryHost, standbyHost *simnet.Host
	primaryDisk              *disktest.FS
	primaryClock             hosttest.SteppedClock
	// restarted is the primary's next encoder, which starts after handbackSegmentCount segments.
	restarted *TestPattern
	// shared is the encoder of the standby.
	shared *TestPattern
}

const handbackSegmentCount = 14

func (v *venue) prepareHandback() *handback {
	h := &handback{venue: v, primaryHost: v.addMachine(simnet.Link{}), standbyHost: v.addMachine(simnet.Link{}), primaryDisk: v.createStateDisk(), restarted: v.newPattern(4)}
	h.shared = v.newPattern(handbackSegmentCount + 8)
	h.restarted.Start = h.restarted.Start.Add(handbackSegmentCount*venueChunkDuration - time.Second/2)
	primary := v.startBroadcaster(h.primaryHost, v.newPattern(100), false, h.configurePrimary)
	v.startBroadcaster(h.standbyHost, v.newPattern(100), true)
	time.Sleep(4*venueChunkDuration + time.Second)
	h.primaryDisk = h.primaryDisk.Clone() // The killed process would record the end of the stream.
	primary.kill()
	return h
}

func (h *handback) configurePrimary(config *Config) {
	config.Host.FileSystem, config.Host.Clock = h.primaryDisk, &h.primaryClock
}

// checkCountError requires that the stream has expectedError more numbers than segments once primary has exited.
func (h *handback) checkCountError(primary *venueProcess, expectedError int) {
	h.Helper()
	h.waitForExit(primary)
	if actual, expected := h.countSegmentsBelow(live.MaxSequence), handbackSegmentCount+h.restarted.SegmentCount+expectedError; actual != expected {
		log, _ := h.getResults()
		h.Errorf("viewers count %d segments, expected %d; log:\n%s", actual, expected, log)
	}
}

// startPrimaryTwoDaysLater starts it before its encoder, while only an origin without a checkpoint answers.
func (h *handback) startPrimaryTwoDaysLater() *venueProcess {
	listOrigin := h.startSecondOrigin()
	time.Sleep(time.Until(h.restarted.Start) - 2*venueChunkDuration)
	h.primaryClock.StepWallTime(time.Until(time.Unix(epochOrigin, 0)) + 48*time.Hour) // The first epoch is 1.
	h.originHost.SetOffline(true)
	time.AfterFunc(surveyTimeout+time.Second/2, func() { h.originHost.SetOffline(false) })
	return h.startBroadcaster(h.primaryHost, h.restarted, false, h.configurePrimary, listOrigin)
}

func TestHandbackLateInAStreamWaitsForTheOriginOfTheStandby(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		h := v.prepareHandback()
		h.checkCountError(h.startPrimaryTwoDaysLater(), 0)
	})
}

func TestPrimaryWithoutAnyRecordLeavesTheStandbyOfALongStreamOnAir(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		h := v.prepareHandback()
		h.primaryDisk = v.createStateDisk()
		h.checkCountError(h.startPrimaryTwoDaysLater(), 0)
	})
}

// The viewers of the second origin would follow the higher epoch of the padding.
func TestPrimaryWithoutAnyRecordLearnsOfTheStandbyFromACoordinator(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		_, useCoordinator := v.startCoordinator()
		v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(100), false, useCoordinator)
		time.Sleep(4 * venueChunkDuration)
		absent, listOrigin := v.newPattern(1), v.startSecondOrigin()
		absent.Start = absent.Start.Add(time.Hour)
		v.originHost.SetOffline(true)
		v.startBroadcaster(v.addMachine(simnet.Link{}), absent, false, useCoordinator, listOrigin)
		time.Sleep(4 * surveyTimeout)
		if log, _ := v.getResults(); strings.Count(log, "broadcasting;") != 1 || !strings.Contains(log, "another broadcaster has the stream") {
			v.Errorf("expected the second broadcaster to stay off air; log:\n%s", log)
		}
	})
}

// countRenumberedSegments wipes the origin just before the handback, and disconnects the standby for standbyOutage.
// It returns the number of segments that a viewer of the standby counts twice.
func (h *handback) countRenumberedSegments(standbyOutage time.Duration) int {
	time.Sleep(time.Until(h.restarted.Start) + venueChunkDuration/2)
	played := h.readCheckpoint().Ranges
	h.origin.Crash()
	h.origin.cancel()
	h.waitForExit(h.origin)
	time.Sleep(redialDelay / 2)
	h.standbyHost.SetOffline(true)
	time.AfterFunc(standbyOutage, func() { h.standbyHost.SetOffline(false) })
	h.originDisk = h.createStateDisk()
	h.startOrigin()
	h.waitForExit(h.startBroadcaster(h.primaryHost, h.shared, false, h.configurePrimary))
	return h.countOutcomes(played...).MissedCount - h.shared.SegmentCount
}

func TestHandbackWaitsForTheStandbyToReachAWipedOrigin(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		if count := v.prepareHandback().countRenumberedSegments(time.Second / 2); count != 0 {
			log, _ := v.getResults()
			v.Errorf("%d segments are counted twice, expected 0; log:\n%s", count, log)
		}
	})
}

func TestSegmentsThatAHandbackRenumbersAreCountedOnce(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		if count := v.prepareHandback().countRenumberedSegments(time.Hour); count != 0 {
			v.Errorf("%d segments are counted twice, expected 0", count)
		}
	})
}

// checkLostBacklog replaces a broadcaster that is over a segment behind its encoder with one whose
// encoder starts at segment firstIndex. The unsent backlog is part of the interruption.
func (v *venue) checkLostBacklog(isKilled bool) {
	const firstIndex, backlogDuration = 4, venueChunkDuration * 11 / 8
	first, restarted := v.newPattern(100), v.newPattern(4)
	restarted.Start = restarted.Start.Add(firstIndex * venueChunkDuration)
	v.connectViewer(v.recordArrivals)
	replaced := v.startBroadcaster(v.addMachine(simnet.Link{}), filteredSource{first, func(segment *hls.SourceSegment) error {
		time.Sleep(backlogDuration - segment.Age)
		segment.Age = backlogDuration
		return nil
	}}, false)
	time.Sleep(time.Until(restarted.Start) - time.Second)
	if isKilled {
		replaced.kill()
		restarted.Start = restarted.Start.Add(4 * venueChunkDuration)
	}
	v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), restarted, false))
	v.checkInterruptedOutcomes(first)
}

func TestBacklogOfAReplacedBroadcasterAndEncoderIsAnInterruption(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		runVenue(t, ceremonyRate/10, func(v *venue) { v.checkLostBacklog(isKilled) })
	}
}

func TestHandbackCountsNothingForAStoppedEncoder(t *testing.T) {
	for _, test := range []struct{ outageCount, surveyCount int }{{2, 2}, {6, 0}} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			const writtenCount = 4
			first, restarted := v.newPattern(100), v.newPattern(4)
			restarted.Start = restarted.Start.Add(time.Duration(writtenCount+test.outageCount) * venueChunkDuration)
			v.startBroadcaster(v.addMachine(simnet.Link{}), filteredSource{first, func(segment *hls.SourceSegment) error {
				if segment.Sequence == writtenCount-1 {
					first.Start = first.Start.Add(time.Hour)
				}
				return nil
			}}, false)
			time.Sleep(time.Until(restarted.Start) - time.Duration(test.surveyCount)*venueChunkDuration)
			v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), restarted, false))
			if actual, expected := v.countSegmentsBelow(live.MaxSequence), writtenCount+restarted.SegmentCount; actual != expected {
				v.Errorf("after an outage of %d segments, viewers count %d, expected %d", test.outageCount, actual, expected)
			}
		})
	}
}
