//go:build unix

package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/testbed/longtest"
)

// shopCluster has the servers "a" and "b", two servers of the shop, and clients of both the API and the commands.
type shopCluster struct {
	*shopHistory
	swarm        *testSwarm
	servers      []*remoteServer
	addressCount atomic.Int64
	isEnded      atomic.Bool
	clients      sync.WaitGroup
}

func newShopCluster(t *testing.T) *shopCluster {
	s := newRemoteSwarm(t)
	c := &shopCluster{shopHistory: &shopHistory{t: t, start: time.Now(), counts: map[string]int{}}, swarm: s}
	c.servers = []*remoteServer{s.newRemoteServer("a", "serve", "--dashboard", "off"), s.newRemoteServer("b", "origin", "--name", "b")}
	runCommand(t, exitSuccess, "group", s.Operator.Path, "#1", "--name", "jury")
	runCommand(t, exitSuccess, "shop", "issue-key", s.Operator.Path)
	for _, server := range c.servers {
		server.start()
	}
	c.swarm.waitUntil("the servers have the log", func() bool {
		runCommand(t, exitSuccess, "apply", s.Operator.Path)
		return c.servers[0].hasSavedLog(s.Operator.Path) && c.servers[1].hasSavedLog(s.Operator.Path)
	})
	return c
}

// drawAddress moves on to new addresses, of which a few are in use at once.
func (c *shopCluster) drawAddress() string {
	const callsPerAddress = 12
	return fmt.Sprintf("buyer%d@example.org", c.addressCount.Add(1)/callsPerAddress+rand.Int64N(2))
}

// startClients runs commands in each of commandPaths.
func (c *shopCluster) startClients(shopPaths, commandPaths []string) {
	for _, path := range shopPaths {
		c.shops = append(c.shops, newShopServer(c.t, c.swarm.Swarm, path))
		c.shops[len(c.shops)-1].start()
	}
	c.t.Cleanup(func() { c.isEnded.Store(true) })
	kinds := []string{"invitations", "invitations", "readmit", "members", "members", "replacements", "devices", "revocations", "add", "remove"}
	for range 8 {
		c.clients.Go(func() {
			for !c.isEnded.Load() {
				c.recordRequest(shopCall{kinds[rand.IntN(len(kinds))], c.drawAddress()})
				if writes := c.listWrites(); len(writes) > 0 && rand.IntN(5) == 0 {
					c.repeatWrite(writes[rand.IntN(len(writes))])
				}
			}
		})
	}
	for _, path := range commandPaths {
		c.clients.Go(func() {
			for ; !c.isEnded.Load(); time.Sleep(100 * time.Millisecond) {
				c.recordCommand(path, shopCall{[]string{"pollen invite", "pollen invite", "pollen lookup", "pollen revoke"}[rand.IntN(4)], c.drawAddress()})
			}
		})
	}
}

func (c *shopCluster) waitForProgress() {
	c.t.Helper()
	c.waitForMore("invitations", 10)
	c.waitForMore("pollen invite", 1)
}

// injectProcessFaults kills and pauses each kind of server, and returns one with an old and one with an empty disk.
func (c *shopCluster) injectProcessFaults() {
	c.waitForProgress()
	statePath, oldPath := filepath.Join(c.servers[1].path, "state"), filepath.Join(c.t.TempDir(), "state")
	c.servers[1].Kill()
	requireNoError(c.t, os.CopyFS(oldPath, os.DirFS(statePath)))
	c.servers[1].start()
	for _, shop := range c.shops {
		shop.Kill()
		c.waitForProgress()
		shop.start()
	}
	c.servers[0].loseState()
	c.servers[0].start()
	requireNoError(c.t, c.servers[1].SendSignal(syscall.SIGSTOP))
	c.waitForProgress()
	c.servers[1].loseState()
	requireNoError(c.t, os.Rename(oldPath, statePath))
	c.servers[1].start()
	// It may be paused with the lock of a local log, which stops the others too.
	c.pauseStart.Store(int64(time.Since(c.start)))
	c.pauseEnd.Store(math.MaxInt64)
	requireNoError(c.t, c.shops[0].SendSignal(syscall.SIGSTOP))
	c.waitForMore("0", 30)
	requireNoError(c.t, errors.Join(c.shops[0].SendSignal(syscall.SIGCONT), c.shops[0].Err()))
	c.pauseEnd.Store(int64(time.Since(c.start)))
	c.waitForProgress()
}

// finishHistory kills everything just after some sales, and keeps only the disk of "b". loseStorage empties the storage for the operator and the shops.
func (c *shopCluster) finishHistory(loseStorage func()) {
	c.isEnded.Store(true)
	c.clients.Wait()
	c.servers[1].waitForLog(c.swarm.Operator.Path)
	restartTime := time.Now()
	for _, shop := range c.shops { // Each must find that "b" answers again.
		shop.Kill()
		shop.start()
	}
	for range 5 {
		c.recordRequest(shopCall{"readmit", c.drawAddress()})
	}
	if time.Since(restartTime) >= 2*time.Second { // Only then may a shop have taken "b" for a server that does not answer.
		c.t.Log("the last sales were too slow to show that they wait for every server")
		c.servers[1].waitForLog(c.swarm.Operator.Path)
	}
	c.servers[1].Kill()
	c.servers[0].loseState()
	for _, shop := range c.shops {
		shop.Kill()
	}
	loseStorage()
	c.servers[1].start()
	c.swarm.waitUntil("the origin listens", func() bool { return isListening(c.swarm.Operator.Catalog().Origins[1].Address) })
	runCommand(c.t, exitSuccess, "recover", c.swarm.Operator.Path)
	for _, shop := range c.shops {
		shop.start()
	}
	var checks []func()
	for index := range c.addressCount.Load()/12 + 2 {
		checks = append(checks, func() { c.recordRequest(shopCall{"members", fmt.Sprintf("buyer%d@example.org", index)}) })
	}
	for _, write := range c.listWrites() {
		checks = append(checks, func() { c.repeatWrite(write) })
	}
	_ = parallel.Run(32, len(checks), func(_, index int) error { checks[index](); return nil })
	c.checkHistory()
}

func isListening(address string) bool {
	connection, err := net.Dial("tcp", address)
	return err == nil && connection.Close() == nil
}

func TestShopIsLinearizableWithALocalLogWhileServersFail(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	c := newShopCluster(t)
	path := c.swarm.Operator.Path
	defer func() { c.isEnded.Store(true); c.clients.Wait() }()
	c.startClients([]string{path, path}, []string{path, path})
	c.injectProcessFaults()
	c.finishHistory(func() { requireNoError(t, os.RemoveAll(filepath.Join(path, "log"))) })
}

// startCuttableProxy forwards to the server of target. While isCut, it answers nothing.
func startCuttableProxy(t *testing.T, target string, isCut *atomic.Bool) (proxied string) {
	parsed, err := url.Parse(target)
	requireNoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: parsed.Scheme, Host: parsed.Host})
	forwarder.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isCut.Load() {
			_, _ = io.Copy(io.Discard, request.Body) // Only then does the server notice the end of the connection.
			<-request.Context().Done()
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(func() { listener.CloseClientConnections(); listener.Close() })
	return listener.URL + parsed.Path
}

func TestShopIsLinearizableWhileServersAndTheBucketFail(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	bucketServer, c := buckettest.Start(t), newShopCluster(t)
	path, proxy, isCut := c.swarm.Operator.Path, startBucketProxy(t, bucketServer), new(atomic.Bool)
	runCommand(t, exitSuccess, "bucket", path, proxy.url)
	shopKey, err := os.ReadFile(operator.GetShopKeyPath(path))
	requireNoError(t, err)
	urls := map[string]string{path: proxy.url}
	shopPaths := []string{c.swarm.newRemoteServer("c", "").path, c.swarm.newRemoteServer("d", "").path}
	urls[shopPaths[0]], urls[shopPaths[1]] = proxy.url, startCuttableProxy(t, proxy.url, isCut)
	writeBucketFiles := func(suffix string) {
		for directory, url := range urls {
			requireNoError(t, os.WriteFile(filepath.Join(directory, operator.BucketFileName), fmt.Appendf(nil, "url = %q\n", url+suffix), 0o600))
		}
	}
	writeBucketFiles("")
	for _, shopPath := range shopPaths {
		requireNoError(t, os.MkdirAll(filepath.Join(shopPath, operator.PrivateDirectoryName), 0o700))
		requireNoError(t, os.WriteFile(operator.GetShopKeyPath(shopPath), shopKey, 0o600))
	}
	laptopPath := filepath.Join(t.TempDir(), "festival")
	runCommand(t, exitSuccess, "bucket", laptopPath, proxy.url, "--key", filepath.Join(path, operator.PrivateDirectoryName, "operator.key"))
	defer func() { c.isEnded.Store(true); c.clients.Wait() }()
	c.startClients(shopPaths, []string{path, laptopPath})
	c.injectProcessFaults()

	isCut.Store(true)
	c.waitForMore("503", 1)
	c.waitForMore("200", 5)
	isCut.Store(false)
	c.waitForProgress()

	isInjected := make(chan struct{})
	proxy.faults <- func(forward func()) { bucketServer.Pause(); close(isInjected); forward() }
	<-isInjected
	c.waitForMore("503 outcome_unknown", 1)
	bucketServer.Resume()
	c.waitForProgress()

	isKilled := make(chan struct{})
	proxy.faults <- func(forward func()) { forward(); bucketServer.Kill(); close(isKilled) }
	<-isKilled
	c.waitForMore("503 storage_unavailable", 1)
	c.swarm.Server = c.servers[0].Process
	c.swarm.completeMembers(c.swarm.Members) // Trading goes on.
	bucketServer.Restart()
	c.waitForProgress()
	c.finishHistory(func() { writeBucketFiles("-empty") })
}
