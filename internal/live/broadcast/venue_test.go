package broadcast

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/exchange/metadata"
	"pollen/internal/live"
	"pollen/internal/origin/budget"
	"pollen/internal/origin/liveseed"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/host/hosttest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

const (
	venueOriginAddress = "origin.test:7400"
	venueChunkDuration = 4 * time.Second
)

// venue is broadcasters, one origin and one viewer on a simulated network.
type venue struct {
	*testing.T
	rate           int64
	network        *simnet.Network
	authority      *identity.Authority
	stateDirectory string
	tasks          sync.WaitGroup
	processes      []*venueProcess

	originHost *simnet.Host
	originDisk *disktest.FS
	origin     *venueProcess
	seeder     *liveseed.Seeder

	mutex     sync.Mutex
	log       strings.Builder
	arrivals  []arrival
	announced []*wire.Document
	// coordinatorDocuments is nil without a coordinator.
	coordinatorDocuments *metadata.Cache
}

// arrival is a segment of which the viewer has k pieces.
type arrival struct {
	*live.Header
	age time.Duration
}

type venueProcess struct {
	*simnet.Process
	cancel context.CancelFunc
	result chan error
}

func (p *venueProcess) kill() {
	p.LosePower()
	p.cancel()
}

func runVenue(t *testing.T, rate int64, test func(*venue)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		v := &venue{T: t, rate: rate, network: simnet.New(1), authority: identitytest.NewAuthority(t), stateDirectory: t.TempDir(), originDisk: disktest.New()}
		defer func() {
			for _, process := range v.processes {
				process.kill()
			}
			v.tasks.Wait()
			time.Sleep(time.Minute) // Closed connections linger.
			v.network.Close()
		}()
		if err := disk.MakeDirectories(v.originDisk, v.stateDirectory, 0o700); err != nil {
			t.Fatal(err)
		}
		v.originHost = v.network.AddHost(simnet.HostConfig{Name: "origin.test"})
		v.startOrigin()
		test(v)
	})
}

func (v *venue) Write(line []byte) (int, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.log.Write(line)
}

func (v *venue) getResults() (log string, arrivals []arrival) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.log.String(), v.arrivals
}

func (v *venue) startProcess(machine *simnet.Host, run func(context.Context, host.Host) error) *venueProcess {
	ctx, cancel := context.WithCancel(v.Context())
	process := &venueProcess{machine.NewProcess(), cancel, make(chan error, 1)}
	v.processes = append(v.processes, process)
	v.tasks.Go(func() {
		process.result <- run(ctx, host.Host{Network: process.Process, FileSystem: disktest.New(), Clock: &hosttest.SteppedClock{}})
	})
	synctest.Wait()
	return process
}

func (v *venue) waitForExit(process *venueProcess) {
	if err := <-process.result; err != nil {
		v.Fatal(err)
	}
}

func (v *venue) startOrigin() { v.origin = v.startOriginOnHost(v.originHost, v.originDisk) }

func (v *venue) startOriginOnHost(originHost *simnet.Host, originDisk *disktest.FS) *venueProcess {
	return v.startProcess(originHost, func(ctx context.Context, machine host.Host) error {
		machine.FileSystem = originDisk
		endpoint := requireValue(transport.Listen(transport.Config{Identity: identitytest.NewServer(v, v.authority, identity.RoleOrigin), Host: machine, Address: ":7400"}))
		defer endpoint.Close()
		seeder := liveseed.New(liveseed.Config{
			OperatorKey: v.authority.PublicKey(), Limiter: budget.NewLimiter(20e6, nil), Share: func() float64 { return 1 },
			StateDirectory: v.stateDirectory, Announce: v.recordAnnouncement, FetchVersion: v.fetchVersion, Host: machine, Logger: slog.New(slog.NewTextHandler(v, nil)),
		})
		v.seeder = seeder
		v.tasks.Go(func() {
			for conn, err := endpoint.Accept(ctx); err == nil; conn, err = endpoint.Accept(ctx) {
				v.tasks.Go(func() {
					defer conn.Close()
					if first, err := conn.Receive(); err == nil {
						_ = seeder.Serve(conn, first)
					}
				})
			}
		})
		return seeder.Run(ctx)
	})
}

func (v *venue) recordAnnouncement(_ context.Context, document *wire.Document) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.announced = append(v.announced, document)
	return nil
}

func (v *venue) fetchVersion(context.Context) (uint64, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.coordinatorDocuments == nil {
		return 0, syscall.ECONNREFUSED
	}
	return v.coordinatorDocuments.Snapshot().Versions[wire.StreamDocument], nil
}

// connectViewer passes serve the origin's reply to a first probe.
func (v *venue) connectViewer(serve func(*transport.Conn, *wire.LiveStatus) error) *venueProcess {
	return v.startProcess(v.network.AddHost(simnet.HostConfig{}), func(ctx context.Context, machine host.Host) error {
		endpoint := requireValue(transport.Listen(transport.Config{Identity: identitytest.NewMember(v, v.authority, 1), Host: machine}))
		defer endpoint.Close()
		return (&feed{endpoint: endpoint}).connectToOrigin(ctx, venueOriginAddress, func(conn *transport.Conn) error {
			return serve(conn, requireValue(exchangeMessages[*wire.LiveStatus](conn, &wire.LiveProbe{}, time.Minute)))
		})
	})
}

// recordArrivals acts as a lone viewer, to which the origin seeds k pieces of each chunk.
func (v *venue) recordArrivals(conn *transport.Conn, _ *wire.LiveStatus) error {
	verifier, pieceCounts := live.NewVerifier(v.authority.PublicKey()), map[uint64]int{}
	for streamStart := time.Now(); ; {
		message, err := conn.Receive()
		switch message := message.(type) {
		case *wire.LiveStatus:
			if message.IsReply {
				streamStart = time.Now().Add(-message.Time)
			} else {
				err = conn.Send(&wire.LiveProbe{})
			}
		case *wire.LivePiece:
			header := requireValue(verifier.VerifyPiece(message))
			if pieceCounts[header.Sequence]++; pieceCounts[header.Sequence] == header.DataPieceCount && !header.IsPadding() {
				v.mutex.Lock()
				v.arrivals = append(v.arrivals, arrival{header, time.Since(streamStart) - header.Published})
				v.mutex.Unlock()
			}
			err = conn.Send(&wire.LiveReceipt{})
		}
		if err != nil {
			return err
		}
	}
}

// newPattern returns segments that start after a pre-roll of two chunks.
func (v *venue) newPattern(segmentCount int) *TestPattern {
	return &TestPattern{Start: time.Now().Add(2 * venueChunkDuration), SegmentCount: segmentCount, SegmentDuration: venueChunkDuration, Rates: []int64{v.rate}, SizeSpread: 0.1}
}

func (v *venue) addMachine(link simnet.Link) *simnet.Host {
	link.Delay = 50 * time.Millisecond
	return v.network.AddHost(simnet.HostConfig{Link: link})
}

func (v *venue) startBroadcaster(machine *simnet.Host, source Source, isStandby bool, changes ...func(*Config)) *venueProcess {
	return v.startProcess(machine, func(ctx context.Context, machine host.Host) error {
		config := Config{
			Feed: identitytest.NewServer(v, v.authority, identity.RoleFeed), Catalog: &catalog.Catalog{Origins: []catalog.Origin{{Address: venueOriginAddress}}},
			IsStandby: isStandby, Budget: 20e6, Rates: []int64{v.rate}, ChunkDuration: venueChunkDuration, Deadline: 3 * venueChunkDuration,
			Source: source, StateDirectory: v.stateDirectory, Host: machine, Logger: slog.New(slog.NewTextHandler(v, nil)),
		}
		for _, change := range changes {
			change(&config)
		}
		return Run(ctx, config)
	})
}
