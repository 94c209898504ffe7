package broadcast

import (
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/testbed/simnet"
)

// startSecondOrigin returns a change of Config that lists an origin without a checkpoint.
func (v *venue) startSecondOrigin() func(*Config) {
	originDisk := disktest.New()
	if err := disk.MakeDirectories(originDisk, v.stateDirectory, 0o700); err != nil {
		v.Fatal(err)
	}
	v.startOriginOnHost(v.network.AddHost(simnet.HostConfig{Name: "second.test"}), originDisk)
	return listSecondOrigin
}

func listSecondOrigin(config *Config) {
	config.Catalog.Origins = append(config.Catalog.Origins, catalog.Origin{Address: "second.test:7400"})
}

func TestHandbackWaitsForTheNewEncoderIfNoOriginShowsTheStandbyAtOnce(t *testing.T) {
	const earlierCount = 14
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

func TestPrimaryWithoutAnEncoderKeepsTheStreamOfAKilledStandbyFromExpiring(t *testing.T) {
	runVenue(t, ceremonyRate/10, func(v *venue) {
		absent := v.newPattern(1)
		absent.Start = absent.Start.Add(time.Hour)
		_, standby := v.startHandback(absent)
		epoch := v.readCheckpoint().Stream.Epoch
		standby.kill()
		time.Sleep(live.FeedTimeout - venueChunkDuration)
		if checkpoint := v.readCheckpoint(); checkpoint.Stream.Epoch == epoch || checkpoint.Position.IsExpired {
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
