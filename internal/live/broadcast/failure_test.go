package broadcast

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"pollen/internal/exchange/metadata"
	"pollen/internal/live"
	"pollen/internal/live/hls"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// startPair starts a primary and a standby, and returns once three segments have been published.
func (v *venue) startPair(primarySource, standbySource Source, changes ...func(*Config)) (primary, standby *venueProcess) {
	v.connectViewer(v.recordArrivals)
	primary = v.startBroadcaster(v.addMachine(simnet.Link{}), primarySource, false, changes...)
	standby = v.startBroadcaster(v.addMachine(simnet.Link{}), standbySource, true, changes...)
	time.Sleep(4*venueChunkDuration + 2*time.Second)
	return primary, standby
}

func (v *venue) checkTakeoverCount(expected int) {
	v.Helper()
	if log, _ := v.getResults(); strings.Count(log, "taking over") != expected {
		v.Errorf("expected %d takeovers in:\n%s", expected, log)
	}
}

func TestRefusedRestartLeavesTheStreamToTheStandby(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern := *v.newPattern(12)
		primary, standby := v.startPair(openLate(pattern, 0), openLate(pattern, 0))
		primary.kill()
		refused := filteredSource{openLate(pattern, 3), func(*hls.SourceSegment) error { return hls.ErrUnsupported }}
		if err := <-v.startBroadcaster(v.addMachine(simnet.Link{}), refused, false).result; !errors.Is(err, hls.ErrUnsupported) {
			v.Errorf("the restarted primary returned %v, expected %v", err, hls.ErrUnsupported)
		}
		v.waitForExit(standby)
		v.checkEachSegmentHasItsNumber(&pattern)
	})
}

// fullDisk refuses to replace a file from fullAt on.
type fullDisk struct {
	disk.FS
	fullAt time.Time
}

func (d fullDisk) Rename(oldPath, newPath string) error {
	if time.Now().After(d.fullAt) {
		return syscall.ENOSPC
	}
	return d.FS.Rename(oldPath, newPath)
}

// copyOnWriteDisk also needs free space to overwrite a file.
type copyOnWriteDisk struct{ fullDisk }

func (d copyOnWriteDisk) OpenFile(path string, flags int, permissions fs.FileMode) (disk.File, error) {
	if time.Now().After(d.fullAt) {
		return nil, syscall.ENOSPC
	}
	return d.FS.OpenFile(path, flags, permissions)
}

func TestFullDiskStopsNoBroadcastAndKeepsItsNumbers(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern := v.newPattern(12)
		fileSystem, _ := v.newDisk()
		v.connectViewer(v.recordArrivals)
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), pattern, false, func(config *Config) {
			config.Host.FileSystem = fullDisk{fileSystem, time.Now().Add(4 * venueChunkDuration)}
		}))
		v.checkEachSegmentHasItsNumber(pattern)
		fileSystem.LosePower(nil)
		history, err := loadHistory(host.Host{FileSystem: fileSystem}, v.stateDirectory)
		if expected := v.readCheckpoint().Stream.NextSequence; err != nil || history.nextSequence != expected || !history.isEnded {
			v.Errorf("history %+v with error %v, expected an end and the next sequence %d", history, err, expected)
		}
	})
}

func TestFullDiskAnnouncesNoEnd(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		documents, useCoordinator := v.startCoordinator()
		err := <-v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(12), false, useCoordinator, func(config *Config) {
			config.Host.FileSystem = copyOnWriteDisk{fullDisk{config.Host.FileSystem, time.Now().Add(4 * venueChunkDuration)}}
		}).result
		if version := documents.Snapshot().Versions[wire.StreamDocument]; !errors.Is(err, syscall.ENOSPC) || version == 0 || version%2 == 1 {
			v.Errorf("error %v and announcement version %d, expected %v and that of a running stream", err, version, syscall.ENOSPC)
		}
	})
}

// startCoordinator starts one that only stores announcements, and returns the change of Config that uses it.
func (v *venue) startCoordinator() (*metadata.Cache, func(*Config)) {
	documents := metadata.NewCache(v.authority.PublicKey())
	v.mutex.Lock()
	v.coordinatorDocuments = documents
	v.mutex.Unlock()
	v.startProcess(v.network.AddHost(simnet.HostConfig{Name: "coordinator.test"}), func(ctx context.Context, machine host.Host) error {
		endpoint := requireValue(transport.Listen(transport.Config{Identity: identitytest.NewServer(v, v.authority, identity.RoleCoordinator), Host: machine, Address: ":7401"}))
		defer endpoint.Close()
		for conn, err := endpoint.Accept(ctx); err == nil; conn, err = endpoint.Accept(ctx) {
			v.tasks.Go(func() {
				defer conn.Close()
				message, _ := conn.Receive()
				if document, ok := message.(*wire.Document); ok && (len(document.Data) == 0 || documents.Accept(document) == nil) && conn.Send(&wire.RegisterResponse{Versions: documents.Snapshot().Versions}) == nil {
					_, _ = conn.Receive() // It waits for the client to close.
				}
			})
		}
		return nil
	})
	return documents, func(config *Config) { config.Catalog.Coordinators = []string{"coordinator.test:7401"} }
}

func TestStreamThatEndsDuringAnOutageStaysEnded(t *testing.T) {
	for _, hasCoordinator := range []bool{true, false} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			change := func(config *Config) { config.Catalog.Coordinators = []string{"origin.test:7401"} } // Nothing listens there.
			if hasCoordinator {
				_, change = v.startCoordinator()
			}
			primary, standby := v.startPair(v.newPattern(100), v.newPattern(100), change)
			v.origin.kill()
			v.waitForExit(v.origin)
			primary.cancel()
			time.Sleep(4 * venueChunkDuration)
			v.startOrigin()
			v.waitForExit(primary)
			v.waitForExit(standby)
			v.checkTakeoverCount(0)
		})
	}
}

func TestEndThatReachesNoServerIsAnError(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		_, useCoordinator := v.startCoordinator()
		machine := v.addMachine(simnet.Link{})
		primary := v.startBroadcaster(machine, v.newPattern(5), false, useCoordinator)
		time.Sleep(4 * venueChunkDuration)
		machine.SetOffline(true)
		if err := <-primary.result; !errors.Is(err, ErrEndUnconfirmed) {
			v.Errorf("error %v, expected %v", err, ErrEndUnconfirmed)
		}
	})
}

func TestStandbyTakesOverAgainFromAPrimaryThatFailsAtOnce(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern := *v.newPattern(14)
		primary, standby := v.startPair(openLate(pattern, 0), openLate(pattern, 0))
		primary.kill()
		time.Sleep(4 * venueChunkDuration)
		primary = v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(pattern, 4), false)
		time.Sleep(venueChunkDuration/2 + 1200*time.Millisecond) // It goes on air with the next segment.
		primary.kill()
		v.waitForExit(standby)
		v.checkTakeoverCount(2)
		v.checkEachSegmentHasItsNumber(&pattern)
	})
}

func TestStandbyReplacesARestartedPrimaryWithoutSegments(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern, stalled := *v.newPattern(12), &stallingSource{Source: v.newPattern(12)}
		primary, standby := v.startPair(openLate(pattern, 0), openLate(pattern, 0))
		primary.kill()
		stalled.isStalled.Store(true)
		v.startBroadcaster(v.addMachine(simnet.Link{}), stalled, false)
		v.waitForExit(standby)
		v.checkEachSegmentHasItsNumber(&pattern)
	})
}

func TestStandbyWithoutSegmentsLeavesThePrimaryOnAir(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		machine, stalled := v.addMachine(simnet.Link{}), &stallingSource{Source: v.newPattern(12)}
		primary := v.startBroadcaster(machine, v.newPattern(12), false)
		v.startBroadcaster(v.addMachine(simnet.Link{}), stalled, true)
		time.Sleep(4*venueChunkDuration + 2*time.Second)
		stalled.isStalled.Store(true)
		machine.SetOffline(true)
		time.Sleep(3 * venueChunkDuration)
		machine.SetOffline(false)
		v.waitForExit(primary)
		v.checkTakeoverCount(0)
	})
}

func TestStandbyAllowsForLongSegments(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		newSource := func(delay time.Duration) Source {
			pattern := v.newPattern(30)
			pattern.SegmentDuration = venueChunkDuration * 3 / 2
			return delaySegments(pattern, func(sequence uint64) time.Duration { return map[uint64]time.Duration{25: delay}[sequence] })
		}
		primary, _ := v.startPair(newSource(time.Second), newSource(0))
		v.waitForExit(primary)
		v.checkTakeoverCount(0)
	})
}

func TestShortOutageOfTheOriginCausesNoTakeover(t *testing.T) {
	t.Parallel()
	for outage := 2600 * time.Millisecond; outage < venueChunkDuration; outage += 150 * time.Millisecond {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			distant := v.network.AddHost(simnet.HostConfig{Link: simnet.Link{Delay: 100 * time.Millisecond}}) // It reconnects after the standby.
			primary := v.startBroadcaster(distant, v.newPattern(8), false)
			v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(8), true)
			time.Sleep(4*venueChunkDuration + 3500*time.Millisecond)
			v.origin.Crash()
			v.origin.cancel()
			v.waitForExit(v.origin)
			time.Sleep(outage)
			v.startOrigin()
			v.waitForExit(primary)
			v.checkTakeoverCount(0)
		})
	}
}

func TestStandbyWithACopyOfThePrimarysStateStandsBy(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		original, useOriginal := v.newDisk()
		pattern := *v.newPattern(12)
		primary := v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(pattern, 0), false, useOriginal)
		time.Sleep(4*venueChunkDuration + 2*time.Second)
		v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(pattern, 0), true, v.copyState(original))
		v.waitForExit(primary)
		v.checkTakeoverCount(0)
	})
}

func TestStandbyThatWasOnAirToleratesALongSegment(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern := *v.newPattern(16)
		primary, standby := v.startPair(openLate(pattern, 0), filteredSource{openLate(pattern, 0), func(segment *hls.SourceSegment) error {
			if segment.Sequence > 6 {
				segment.Renditions[0].Duration = 7 * time.Second
			}
			return nil
		}})
		primary.kill()
		time.Sleep(4 * venueChunkDuration)
		v.startBroadcaster(v.addMachine(simnet.Link{}), openLate(pattern, 4), false)
		v.waitForExit(standby)
	})
}

func TestBroadcasterThatStartsBeforeTheOriginReplacesAnEarlierRun(t *testing.T) {
	for _, isEnded := range []bool{true, false} {
		runVenue(t, ceremonyRate/10, func(v *venue) {
			primary, standby := v.startPair(v.newPattern(100), v.newPattern(100))
			primary.kill()
			time.Sleep(4 * venueChunkDuration)
			if !isEnded {
				standby.LosePower()
			}
			standby.cancel()
			v.waitForExit(standby)
			v.origin.kill()
			v.waitForExit(v.origin)
			previousCount := v.countSegmentsBelow(1 << 40)
			last := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(5), false)
			time.Sleep(venueChunkDuration)
			v.startOrigin()
			v.waitForExit(last)
			if actual := v.countSegmentsBelow(1<<40) - previousCount; actual != 5 {
				v.Errorf("the new stream has %d segments, expected 5", actual)
			}
		})
	}
}

func TestShortSegmentsDoNotHideTheirBitrate(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		pattern := v.newPattern(3)
		pattern.SegmentDuration, pattern.Rates = venueChunkDuration/2, []int64{2 * v.rate}
		err := <-v.startBroadcaster(v.addMachine(simnet.Link{}), pattern, false, func(config *Config) { config.Budget = 7 * v.rate / 2 }).result
		if err == nil || !strings.Contains(err.Error(), "first segment: a stream of") {
			v.Errorf("error %v, expected one that states the required budget", err)
		}
	})
}

func TestOriginTellsItsViewersThatItHasLostTheFeed(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		primary := v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(100), false)
		time.Sleep(3 * venueChunkDuration)
		time.AfterFunc(2*venueChunkDuration, primary.kill)
		v.waitForExit(v.connectViewer(func(conn *transport.Conn, status *wire.LiveStatus) error {
			for status.FeedIdleTime == 0 {
				message, err := conn.Receive()
				if err != nil {
					return err
				}
				if notice, isStatus := message.(*wire.LiveStatus); isStatus {
					status = notice
				}
			}
			if status.FeedIdleTime < 2*venueChunkDuration || status.FeedIdleTime > 3*venueChunkDuration {
				v.Errorf("the notice came after %v without a chunk, expected two to three chunk durations", status.FeedIdleTime)
			}
			return nil
		}))
	})
}

func TestOriginTellsItsViewersThatALostFeedHasReturned(t *testing.T) {
	const outage = live.FeedTimeout + 20*time.Second
	runVenue(t, ceremonyRate/10, func(v *venue) {
		machine := v.addMachine(simnet.Link{})
		v.startBroadcaster(machine, v.newPattern(100), false)
		time.Sleep(3 * venueChunkDuration)
		machine.SetOffline(true)
		time.Sleep(outage)
		time.AfterFunc(time.Second, func() { machine.SetOffline(false) })
		v.waitForExit(v.connectViewer(func(conn *transport.Conn, status *wire.LiveStatus) error {
			for status.FeedIdleTime > 0 {
				message, err := conn.Receive()
				if err != nil {
					return fmt.Errorf("no notice of the feed's return: %w", err)
				}
				if notice, isStatus := message.(*wire.LiveStatus); isStatus {
					status = notice
				}
			}
			return nil
		}))
	})
}

func TestNewMachineLearnsOfTheEndFromACoordinatorAfterTheOriginIsWiped(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		_, useCoordinator := v.startCoordinator()
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(2), false, useCoordinator))
		v.origin.kill()
		v.waitForExit(v.origin)
		v.originDisk = v.createStateDisk()
		v.startOrigin()
		clock := &hosttest.SteppedClock{}
		clock.StepWallTime(time.Until(time.Unix(epochOrigin, 0)) + time.Hour) // The first epoch is 1.
		v.waitForExit(v.startBroadcaster(v.addMachine(simnet.Link{}), v.newPattern(2), false, useCoordinator, func(config *Config) { config.Host.Clock = clock }))
		if stream := v.readCheckpoint().Stream; stream.ID != stream.Epoch {
			v.Errorf("the new stream %+v lacks an ID of its own, so viewers add it to the counts of the ended one", stream)
		}
	})
}
