// Package transporttest provides the server of another release for tests.
package transporttest

import (
	"crypto/tls"
	"fmt"
	"io"
	"sync"
	"testing"

	"pollen/internal/protocol/identity"
)

// ServeVersion answers on listenAddress as node would with the given wire version,
// until the test ends. It returns the listening address.
func ServeVersion(t testing.TB, listenAddress string, node *identity.Identity, version byte) string {
	t.Helper()
	config := node.TLSConfig()
	config.NextProtos = []string{fmt.Sprintf("pollen/%d", version), "pollen/version"}
	if version == 1 {
		config.NextProtos = config.NextProtos[:1]
	}
	listener, err := tls.Listen("tcp", listenAddress, config)
	if err != nil {
		t.Fatal(err)
	}
	var tasks sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		tasks.Wait()
	})
	tasks.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			tasks.Go(func() { // The client reports any failure.
				defer conn.Close()
				_, _ = conn.Write([]byte{version})
				_, _ = io.Copy(io.Discard, conn)
			})
		}
	})
	return listener.Addr().String()
}
