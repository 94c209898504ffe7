package origin

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/peer/originclient"
	"pollen/internal/peer/picker"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/testbed/freeport"
	"pollen/internal/transport"
)

// fixture is an operator directory with a published pack, on loopback.
type fixture struct {
	testing.TB
	directory  *operator.Directory
	sourcePath string
	source     *manifest.Source
	memberHost host.Host
}

func newFixture(tb testing.TB, packSize int64, budget string, originCount int) *fixture {
	f := &fixture{TB: tb, sourcePath: tb.TempDir()}
	origins, err := freeport.FindLoopbackAddresses(originCount)
	f.checkError(err)
	f.directory, err = operator.Init(tb.TempDir(), operator.InitOptions{Budget: budget, Origins: origins})
	f.checkError(err)
	_, err = roster.AddMembers(f.directory, 1)
	f.checkError(err)
	for index := range 4 {
		f.writeFile(fmt.Sprintf("film%d", index), int(packSize/4))
	}
	f.publishPack()
	return f
}

func (f *fixture) checkError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) writeFile(name string, size int) {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	f.checkError(os.WriteFile(filepath.Join(f.sourcePath, name), data, 0o600))
}

func (f *fixture) publishPack() {
	var err error
	options := manifest.BuildOptions{Published: time.Now().Add(-2 * time.Hour), Deadline: time.Now().Add(time.Hour), Layout: manifest.Packed}
	f.source, err = publish.DefaultPack(f.Context(), f.directory, f.sourcePath, options)
	f.checkError(err)
}

// startTask runs task until stop is called or the test ends.
func (f *fixture) startTask(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	stop = func() { cancel(); running.Wait() }
	f.Cleanup(stop)
	return stop
}

func (f *fixture) startOrigin(config Config) (server *Origin, stop func()) {
	config.Directory, config.Catalogs, config.Logger = f.directory, f.directory.Catalogs, cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	server, err := New(config)
	f.checkError(err)
	return server, f.startTask(func(ctx context.Context) {
		if err := server.Run(ctx); err != nil {
			f.Error(err)
		}
	})
}

func (f *fixture) openEndpoint(member identity.MemberID) *transport.Endpoint {
	authority, err := f.directory.LoadAuthority()
	f.checkError(err)
	endpoint, err := transport.Listen(transport.Config{Identity: identitytest.NewMember(f, authority, member), Host: f.memberHost, Address: "127.0.0.1:0"})
	f.checkError(err)
	f.Cleanup(func() { _ = endpoint.Close() })
	return endpoint
}

// startMember runs the product's origin client for a member that never trades.
// held may be nil.
func (f *fixture) startMember(member identity.MemberID, held *bitmap.Bitmap, demand originclient.Demand) *memoryConsumer {
	if held == nil {
		held = bitmap.New(f.source.Header().PieceCount())
	}
	consumer := &memoryConsumer{demand: demand, picker: picker.New(held, 0, mathrand.New(mathrand.NewPCG(uint64(member), 0)))}
	config := originclient.Config{Endpoint: f.openEndpoint(member), Member: member, Catalog: f.directory.Catalog(), Header: new(f.source.Header()), Consumer: consumer}
	config.GetRegistrationTime = func() time.Time {
		defer consumer.lock()()
		return consumer.registrationTime
	}
	f.startTask(func(ctx context.Context) { originclient.Run(ctx, config) })
	return consumer
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	waittest.Until(f, description, condition)
}

// checkCopies checks the payload that servers sent together, in copies of the pack.
func (f *fixture) checkCopies(minimum, maximum float64, servers ...*Origin) {
	var total int64
	for _, server := range servers {
		for _, byteCount := range server.Status().GrantedBytes {
			total += byteCount
		}
	}
	f.Helper()
	if copies := float64(total) / float64(f.source.Header().TotalSize); copies < minimum || copies > maximum {
		f.Errorf("copies sent: actual %.3f, expected %.3f to %.3f", copies, minimum, maximum)
	}
}

// memoryConsumer is a originclient.Consumer that keeps only the indexes of its pieces.
type memoryConsumer struct {
	mutex  sync.Mutex
	demand originclient.Demand
	picker *picker.Picker

	registrationTime time.Time
	isOriginLost     bool
}

func (c *memoryConsumer) lock() (unlock func()) {
	c.mutex.Lock()
	return c.mutex.Unlock
}

func (c *memoryConsumer) Demand() originclient.Demand {
	defer c.lock()()
	c.demand.HeldCount, c.demand.MissingCount = c.picker.Held().Count(), c.picker.MissingCount()
	return c.demand
}

func (c *memoryConsumer) setDemand(demand originclient.Demand) {
	defer c.lock()()
	c.demand = demand
}

func (*memoryConsumer) DemandChanged() <-chan struct{} { return nil }

func (c *memoryConsumer) CloneHeld() *bitmap.Bitmap {
	defer c.lock()()
	return c.picker.Held().Clone()
}

func (c *memoryConsumer) CloneReceived() *bitmap.Bitmap { return c.CloneHeld() }

func (c *memoryConsumer) RarestMissing(pieceCount int) []int {
	defer c.lock()()
	return c.picker.RarestMissing(pieceCount)
}

func (c *memoryConsumer) Reserve(piece int) bool {
	defer c.lock()()
	return c.picker.Reserve(piece)
}

func (c *memoryConsumer) SupersedeSwap(piece int) bool {
	defer c.lock()()
	return c.picker.IsReserved(piece)
}

func (c *memoryConsumer) Release(piece int) {
	defer c.lock()()
	c.picker.Release(piece)
}

func (c *memoryConsumer) WritePiece(piece int, _, _ []byte) error {
	defer c.lock()()
	c.picker.MarkHeld(piece)
	return nil
}

func (c *memoryConsumer) isComplete() bool { return c.CloneHeld().IsFull() }

func (c *memoryConsumer) SetOriginLost(isLost bool) {
	defer c.lock()()
	c.isOriginLost = isLost
}
