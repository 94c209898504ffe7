package operator_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/delivery"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/recovery"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/shop"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/server"
	"pollen/internal/testbed/simnet"
)

var deliverySeedCount = flag.Int("delivery-seeds", 6, "number of histories in TestDeliveryHistories")

const (
	deliveryStepCount = 60
	// settleTime exceeds the shop's retry interval and the timeout of a dial.
	settleTime = 5 * time.Second
)

var errStorageFault = errors.New("injected fault of the storage")

// failingStorage stands for a bucket. It fails every write after the first writeCount, of which the first takes effect if storesLastWrite.
type failingStorage struct {
	changelog.Storage
	writeCount      *atomic.Int64
	storesLastWrite bool
}

func newFailingStorage(path string, writeCount int64, storesLastWrite bool) failingStorage {
	storage := failingStorage{changelog.Directory{FS: disk.OS{}, Path: path}, new(atomic.Int64), storesLastWrite}
	storage.writeCount.Store(writeCount)
	return storage
}

func (s failingStorage) runWrite(write func() error) error {
	remainingCount := s.writeCount.Add(-1)
	if remainingCount >= 0 {
		return write()
	}
	if remainingCount == -1 && s.storesLastWrite {
		_ = write() // Its answer is lost.
	}
	return fmt.Errorf("%w: %w", changelog.ErrUnknownOutcome, errStorageFault)
}

func (s failingStorage) Create(ctx context.Context, name string, data []byte) error {
	return s.runWrite(func() error { return s.Storage.Create(ctx, name, data) })
}

func (s failingStorage) Delete(ctx context.Context, name string) error {
	return s.runWrite(func() error { return s.Storage.Delete(ctx, name) })
}

const unlimitedWriteCount = 1 << 40

// historyMachine has an operator directory, and runs one process at a time.
type historyMachine struct {
	name, path string
	network    *simnet.Host
	// fileSystem has a server's state, or an operator's markers.
	fileSystem *disktest.FS
	// stop is nil unless a server or a shop runs.
	stop func()
	// service and hasExited belong to a shop.
	service   *shop.Service
	hasExited atomic.Bool
}

// deliveryHistory has two operators and two shops that share a bucket, and three servers that have only their keys. Its
// ground truth is what the commands and the shops have confirmed.
type deliveryHistory struct {
	t                         *testing.T
	random                    *rand.Rand
	logger                    *slog.Logger
	storagePath, token        string
	operators, shops, servers []*historyMachine
	addressCount              int
	members                   map[string]identity.MemberID
	revokedAddresses          []string
}

func TestDeliveryHistories(t *testing.T) {
	seedCount := *deliverySeedCount
	if testing.Short() { // One history takes 15 s under the race detector.
		seedCount = 1
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newDeliveryHistory(t, seed)
				for range deliveryStepCount {
					h.runStep()
				}
				h.runCommand(h.operators[0], "last lookup", h.checkConfirmedChanges)
			})
		})
	}
}

func newDeliveryHistory(t *testing.T, seed uint64) *deliveryHistory {
	h := &deliveryHistory{t: t, random: rand.New(rand.NewPCG(seed, 0)), logger: slog.New(slog.DiscardHandler), members: map[string]identity.MemberID{}}
	network := simnet.New(seed)
	t.Cleanup(network.Close)
	first, err := operator.Init(t.TempDir(), operator.InitOptions{
		Budget: "20MB/s", Coordinators: []string{"server0.test:7400", "server1.test:7400"}, Origins: []string{"server2.test:7401"}, VolatileFileSystem: disktest.New(),
	})
	operatortest.RequireNoError(t, err)
	key, err := first.IssueShopKey()
	operatortest.RequireNoError(t, err)
	h.storagePath, h.token = filepath.Join(first.Path, operator.LogDirectoryName), key.Token()
	addMachines := func(prefix string, count int, prepare func(m *historyMachine)) (machines []*historyMachine) {
		for index := range count {
			m := &historyMachine{name: fmt.Sprint(prefix, index, ".test"), path: t.TempDir(), fileSystem: disktest.New()}
			m.network = network.AddHost(simnet.HostConfig{Name: m.name, Link: simnet.Link{Delay: 10 * time.Millisecond}})
			prepare(m)
			t.Cleanup(m.stopProcess)
			machines = append(machines, m)
		}
		return machines
	}
	copyDirectory := func(m *historyMachine) {
		operatortest.RequireNoError(t, errors.Join(os.CopyFS(m.path, os.DirFS(first.Path)), os.RemoveAll(filepath.Join(m.path, operator.LogDirectoryName))))
	}
	h.servers = addMachines("server", 3, func(m *historyMachine) {
		operatortest.RequireNoError(t, first.IssueServerKeys(m.name, operator.ListServerRoles(), filepath.Join(m.path, operator.KeyDirectoryName)))
	})
	h.operators, h.shops = addMachines("operator", 2, copyDirectory), addMachines("shop", 2, copyDirectory)
	for _, m := range h.servers {
		h.startServer(m)
	}
	return h
}

func (m *historyMachine) stopProcess() {
	if m.stop != nil {
		m.stop()
		m.stop = nil
	}
}

func selectMachine(random *rand.Rand, machines []*historyMachine) *historyMachine {
	return machines[random.IntN(len(machines))]
}

func (h *deliveryHistory) startServer(m *historyMachine) {
	directory, err := operator.OpenWithoutBucket(m.path)
	operatortest.RequireNoError(h.t, err)
	config := server.Config{Directory: directory, StateDirectory: "/state", Host: host.Host{FileSystem: m.fileSystem, Network: m.network.NewProcess()}, Logger: h.logger}
	if index := slices.Index(h.servers, m); index < 2 {
		config.Coordinator = &server.CoordinatorConfig{Index: index}
	} else {
		config.Origin = &server.OriginConfig{}
	}
	process, err := server.Open(h.t.Context(), config)
	operatortest.RequireNoError(h.t, err)
	m.stop = wait.StartTask(context.Background(), func(ctx context.Context) {
		if err := process.Run(ctx, nil); err != nil {
			h.t.Errorf("%s: %v", m.name, err)
		}
	})
	time.Sleep(settleTime)
}

func (h *deliveryHistory) openDirectory(m *historyMachine, storage changelog.Storage, open func(string, changelog.Storage) (*operator.Directory, error)) (*operator.Directory, *delivery.Session, error) {
	directory, err := open(m.path, storage)
	if err != nil {
		return nil, nil, err
	}
	directory.Machine().VolatileFileSystem = m.fileSystem
	session, err := delivery.Begin(h.t.Context(), directory, delivery.Config{Host: host.Host{Network: m.network.NewProcess()}, Logger: h.logger})
	return directory, session, err
}

// hasSavedLog reports whether the disk of the server m has the last entry in the storage.
func (h *deliveryHistory) hasSavedLog(m *historyMachine) bool {
	directory, err := operator.OpenWithStorage(h.operators[0].path, newFailingStorage(h.storagePath, 0, false))
	operatortest.RequireNoError(h.t, err)
	saved := changelog.NewCopy(directory.Catalogs.OperatorKey())
	operatortest.RequireNoError(h.t, saved.LoadBranches(m.fileSystem, "/state/log"))
	return saved.Highest().Includes(directory.OwnChain())
}

// checkDelivery expects every running server to have the log, and report to name exactly the others.
func (h *deliveryHistory) checkDelivery(description, report string) {
	for _, m := range h.servers {
		if isRunning := m.stop != nil; isRunning && !h.hasSavedLog(m) || strings.Contains(report, m.name) == isRunning {
			h.t.Fatalf("after %s, %s runs: %t, has the log: %t; the report is %q", description, m.name, isRunning, h.hasSavedLog(m), report)
		}
	}
}

// runCommand runs action without a fault. It follows the advice of a refusal to recover.
func (h *deliveryHistory) runCommand(m *historyMachine, description string, action func(*operator.Directory) error) {
	run := func(open func(string, changelog.Storage) (*operator.Directory, error), action func(*operator.Directory) error) error {
		directory, session, err := h.openDirectory(m, newFailingStorage(h.storagePath, unlimitedWriteCount, false), open)
		if err != nil {
			return err
		}
		if err = errors.Join(action(directory), session.Finish(h.t.Context())); err == nil {
			h.checkDelivery(description, session.DescribeUnconfirmed())
		}
		return err
	}
	h.t.Log(m.name, description)
	err := run(operator.OpenWithStorage, action)
	if err != nil && strings.Contains(err.Error(), "pollen recover") {
		h.t.Log("recover after:", err)
		err = run(operator.OpenWithStorageForRecovery, func(directory *operator.Directory) error { _, err := recovery.Run(directory, time.Now()); return err })
		err = cmp.Or(err, run(operator.OpenWithStorage, action))
	}
	operatortest.RequireNoError(h.t, err)
}

func (h *deliveryHistory) checkConfirmedChanges(directory *operator.Directory) error {
	for address, member := range h.members {
		label, _ := directory.State().FindLabel(member)
		if isRevoked := directory.Catalog().IsRevoked(member); label.Text != address || isRevoked != slices.Contains(h.revokedAddresses, address) {
			h.t.Fatalf("member %d has the address %q and is revoked: %t; expected %s, and the revoked addresses %q", member, label.Text, isRevoked, address, h.revokedAddresses)
		}
	}
	return nil
}

func (h *deliveryHistory) newAddress() string {
	h.addressCount++
	return fmt.Sprintf("m%d@example.org", h.addressCount)
}

// selectAddress returns "" if it draws an address that was not confirmed.
func (h *deliveryHistory) selectAddress() string {
	if address := fmt.Sprintf("m%d@example.org", 1+h.random.IntN(h.addressCount+1)); h.members[address] != 0 {
		return address
	}
	return ""
}

func (h *deliveryHistory) runConfirmedCommand() {
	m, address := selectMachine(h.random, h.operators), h.selectAddress()
	if address != "" && h.random.IntN(3) == 0 {
		h.runCommand(m, "revoke "+address, func(directory *operator.Directory) error { _, err := roster.Revoke(directory, address); return err })
		h.revokedAddresses = append(h.revokedAddresses, address)
		return
	}
	address = h.newAddress()
	h.runCommand(m, "invite "+address, func(directory *operator.Directory) error {
		members, err := operatortest.RegisterLabels(directory, []string{address})
		if err == nil {
			h.members[address] = members[0]
		}
		return err
	})
}

// runInterruptedCommand invites an address, and is killed at one of its writes or before its delivery. A lookup must then deliver what it has stored.
func (h *deliveryHistory) runInterruptedCommand() {
	storage := newFailingStorage(h.storagePath, h.random.Int64N(4), h.random.IntN(2) == 0)
	directory, _, err := h.openDirectory(selectMachine(h.random, h.operators), storage, operator.OpenWithStorage)
	operatortest.RequireNoError(h.t, err)
	_, err = operatortest.RegisterLabels(directory, []string{h.newAddress()})
	h.t.Log("interrupted invitation:", err)
	h.runCommand(selectMachine(h.random, h.operators), "lookup", h.checkConfirmedChanges)
}

func (h *deliveryHistory) startShop(m *historyMachine) error {
	directory, session, err := h.openDirectory(m, newFailingStorage(h.storagePath, unlimitedWriteCount, false), operator.OpenWithStorage)
	if err != nil {
		return err
	}
	pusher := &catalogsync.Pusher{Replica: session.Replica, Identity: directory.SelectClientKey()}
	m.service = shop.New(shop.Config{Directory: directory, Servers: pusher, Logger: h.logger})
	m.hasExited.Store(false)
	stopPusher := wait.StartTask(context.Background(), func(ctx context.Context) { m.hasExited.Store(errors.Is(pusher.Run(ctx), catalogsync.ErrKeyRevoked)) })
	stopService := wait.StartTask(context.Background(), m.service.Run)
	m.stop = func() { stopService(); stopPusher() }
	return nil
}

// sendShopRequest returns false for status 503, or if the shop cannot start. It restarts one that has exited, as its service does.
func (h *deliveryHistory) sendShopRequest(m *historyMachine, path, address string) (member identity.MemberID, isConfirmed bool) {
	if m.hasExited.Load() {
		m.stopProcess()
	}
	if m.stop == nil && h.startShop(m) != nil {
		return 0, false
	}
	request := httptest.NewRequestWithContext(h.t.Context(), http.MethodPost, "/v1/"+path, strings.NewReader(fmt.Sprintf(`{"email": %q}`, address)))
	request.Header = http.Header{"Authorization": {"Bearer " + h.token}, "Idempotency-Key": {path + address}}
	response := httptest.NewRecorder()
	m.service.Handler().ServeHTTP(response, request)
	if h.t.Log(m.name, path, address, response.Code); response.Code == http.StatusServiceUnavailable {
		return 0, false
	}
	var body struct{ Member identity.MemberID }
	if err := json.Unmarshal(response.Body.Bytes(), &body); err != nil || response.Code != http.StatusOK {
		h.t.Fatalf("%s of %s: actual status %d with %s, expected 200 or 503", path, address, response.Code, response.Body)
	}
	return body.Member, true
}

// runShopRequest sells a ticket, repeats a sale or refunds one. It runs a command whenever the shop is unavailable, and then repeats the request.
func (h *deliveryHistory) runShopRequest() {
	m, path, address := selectMachine(h.random, h.shops), "invitations", h.selectAddress()
	if draw := h.random.IntN(3); address != "" && draw == 0 {
		path = "revocations"
	} else if address == "" || draw == 1 || slices.Contains(h.revokedAddresses, address) {
		address = h.newAddress()
	}
	member, isConfirmed := h.sendShopRequest(m, path, address)
	if !isConfirmed {
		h.runCommand(h.operators[0], "apply", (*operator.Directory).Apply)
		time.Sleep(settleTime)
		if member, isConfirmed = h.sendShopRequest(m, path, address); !isConfirmed {
			h.t.Fatalf("%s stays unavailable", m.name)
		}
	}
	if path == "revocations" {
		h.revokedAddresses = append(h.revokedAddresses, address)
	} else if h.members[address] = cmp.Or(h.members[address], member); member != h.members[address] {
		h.t.Fatalf("the sale to %s gives member %d, expected %d again", address, member, h.members[address])
	}
	for _, server := range h.servers {
		if server.stop != nil && !h.hasSavedLog(server) {
			h.t.Fatalf("%s lacks the confirmed request", server.name)
		}
	}
}

// damageStorage deletes the last entries or one entry, or corrupts one, while a running server has them all.
func (h *deliveryHistory) damageStorage() {
	if !slices.ContainsFunc(h.servers, func(m *historyMachine) bool { return m.stop != nil && h.hasSavedLog(m) }) {
		return
	}
	paths, err := filepath.Glob(filepath.Join(h.storagePath, "entries", "*", "*"))
	operatortest.RequireNoError(h.t, err)
	first, kind := max(len(paths)-1-h.random.IntN(20), 1), h.random.IntN(4)
	h.t.Log("damage of kind", kind, "from", paths[first])
	switch kind {
	case 0:
		operatortest.RequireNoError(h.t, os.Remove(paths[first]))
	case 1:
		operatortest.RequireNoError(h.t, os.WriteFile(paths[first], []byte("damaged"), 0o600))
	default:
		for _, path := range paths[max(first, len(paths)-kind):] {
			operatortest.RequireNoError(h.t, os.Remove(path))
		}
		h.runShopRequest()
	}
	h.runConfirmedCommand()
}

func (h *deliveryHistory) runStep() {
	switch draw, m := h.random.IntN(20), selectMachine(h.random, h.servers); {
	case draw < 4:
		h.runConfirmedCommand()
	case draw < 7:
		h.runInterruptedCommand()
	case draw < 13:
		h.runShopRequest()
	case draw < 15:
		h.damageStorage()
	case draw < 16:
		h.runCommand(selectMachine(h.random, h.operators), "key revoke", func(directory *operator.Directory) error { return directory.RevokeServerKeys("") })
	case m.stop == nil:
		h.t.Log("start", m.name)
		h.startServer(m)
	default:
		h.t.Log("stop", m.name)
		if m.stopProcess(); h.random.IntN(3) == 0 {
			m.fileSystem = disktest.New()
		}
	}
}
