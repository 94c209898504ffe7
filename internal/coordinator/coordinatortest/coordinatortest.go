// Package coordinatortest runs real coordinators on loopback for tests.
package coordinatortest

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/coordinator"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/freeport"
	"pollen/internal/testbed/simnet"
	"pollen/internal/transport"
)

// Timeout is how long a test waits for something that must happen.
const Timeout = 30 * time.Second

// Cluster is the coordinators of one operator. They stop when the test ends.
type Cluster struct {
	Authority        *identity.Authority
	Addresses        []string
	StateDirectories []string
	// Network and Machines are nil unless the cluster is simulated.
	Network  *simnet.Network
	Machines []*simnet.Host
	// Clock and FileSystem, if not nil, are those of each coordinator that starts later.
	Clock      host.Clock
	FileSystem disk.FS
	// IsCutOff is what every coordinator tells its members.
	IsCutOff atomic.Bool
	// DevicePageBytes is the size of all frames with device records that a simulated cluster has sent.
	DevicePageBytes atomic.Int64

	t         testing.TB
	endpoints []*transport.Endpoint
	catalogs  []*catalog.Holder
	stops     []func()
}

// NewCluster allocates count addresses. Start runs a coordinator on one.
func NewCluster(t testing.TB, count int) *Cluster {
	t.Helper()
	c := &Cluster{Authority: identitytest.NewAuthority(t), t: t, catalogs: make([]*catalog.Holder, count), stops: make([]func(), count)}
	addresses, err := freeport.FindLoopbackAddresses(count) // Another socket could take an ephemeral port during a restart.
	if err != nil {
		t.Fatal(err)
	}
	for index, address := range addresses {
		c.StateDirectories = append(c.StateDirectories, t.TempDir())
		c.Addresses = append(c.Addresses, address)
		c.endpoints = append(c.endpoints, c.openEndpoint(index))
	}
	return c
}

// openEndpoint returns an endpoint at the address of the coordinator at index, which is closed when the test ends.
func (c *Cluster) openEndpoint(index int) *transport.Endpoint {
	c.t.Helper()
	config := transport.Config{Identity: identitytest.NewServer(c.t, c.Authority, identity.RoleCoordinator), Address: c.Addresses[index]}
	if c.Network != nil {
		config.Host.Network, config.Address = c.Machines[index].NewProcess(), fmt.Sprintf(":%d", simulatedPort)
		config.WrapSender = func(_ *transport.Conn, next transport.Sender) transport.Sender { return pageCounter{next, c} }
	}
	return listenUntilCleanup(c.t, config)
}

// StartCluster returns a Cluster of count running coordinators.
func StartCluster(t testing.TB, count int) *Cluster {
	t.Helper()
	c := NewCluster(t, count)
	for index := range count {
		c.Start(index, nil)
	}
	return c
}

// Start runs the coordinator at index, with its state directory and the catalog of sequence 1.
func (c *Cluster) Start(index int, observer coordinator.Observer) {
	c.t.Helper()
	if c.stops[index] != nil {
		c.endpoints[index] = c.openEndpoint(index)
	}
	endpoint := c.endpoints[index]
	c.catalogs[index] = catalog.NewHolder(c.Authority.PublicKey())
	c.PublishCatalog(index, catalog.Catalog{Sequence: 1})
	server := coordinator.New(coordinator.Config{
		Endpoint: endpoint, Address: c.Addresses[index], OperatorKey: c.Authority.PublicKey(), Catalogs: c.catalogs[index],
		Host:           host.Host{Clock: c.Clock, FileSystem: c.FileSystem},
		StateDirectory: c.StateDirectories[index], Observer: observer, IsCutOff: c.IsCutOff.Load, Logger: slog.New(slog.DiscardHandler),
	})
	c.stops[index] = RunService(c.t, endpoint, server.Run)
}

// Stop ends the coordinator at index.
func (c *Cluster) Stop(index int) { c.stops[index]() }

// PublishCatalog signs content and gives it to the coordinator at index only.
func (c *Cluster) PublishCatalog(index int, content catalog.Catalog) {
	c.t.Helper()
	if content.Coordinators == nil {
		content.Coordinators = c.Addresses
	}
	signed, err := catalog.Sign(c.Authority, content)
	if err == nil {
		_, err = c.catalogs[index].Accept(signed.Signed())
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

// WaitForDevice waits until the coordinator at index has stored a record of member that satisfies condition. A missing one is zero.
func (c *Cluster) WaitForDevice(index int, member identity.MemberID, condition func(wire.DeviceRecord) bool) {
	c.t.Helper()
	var decodedContents []byte
	var record wire.DeviceRecord
	WaitUntil(c.t, "the coordinator has stored the expected device record", func() bool {
		contents, err := os.ReadFile(filepath.Join(c.StateDirectories[index], "devices"))
		if err == nil && (decodedContents == nil || !bytes.Equal(contents, decodedContents)) {
			if record, err = decodeDeviceRecord(contents, member); err != nil {
				contents = nil
			}
			decodedContents = contents
		}
		return err == nil && condition(record)
	})
}

// decodeDeviceRecord returns the record of member from the contents of a device file.
func decodeDeviceRecord(contents []byte, member identity.MemberID) (record wire.DeviceRecord, err error) {
	memory := disktest.New() // Opening a ledger rewrites it, so this opens a copy.
	if err := disk.ReplaceFile(memory, "/devices", contents, 0o600); err != nil {
		return record, err
	}
	records, err := ledger.Open(memory, "/devices")
	if err == nil && len(records.Get(member)) > 0 {
		err = cbor.Unmarshal(records.Get(member), &record)
	}
	return record, err
}

// Listen returns an endpoint that is closed when the test ends.
func Listen(t testing.TB, node *identity.Identity, address string) *transport.Endpoint {
	t.Helper()
	return listenUntilCleanup(t, transport.Config{Identity: node, Address: address})
}

func listenUntilCleanup(t testing.TB, config transport.Config) *transport.Endpoint {
	t.Helper()
	endpoint, err := transport.Listen(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = endpoint.Close() })
	return endpoint
}

// RunService calls run until stop is called or the test ends, and then closes endpoint.
func RunService(t testing.TB, endpoint *transport.Endpoint, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Error(err)
		}
		_ = endpoint.Close()
	})
	t.Cleanup(stop)
	return stop
}

// WaitUntil fails the test unless condition becomes true within Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	waittest.Within(t, Timeout, description, condition)
}
