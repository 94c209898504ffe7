package catalogsync

import (
	"bytes"
	"context"
	"crypto/sha256"
	"net"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/transport/dial"
)

// A server that has stopped sending accepts no connection. It takes a catalog in fragments at its UDP port, and answers nothing.
// A fragment is fragmentPrefix, the first fragmentHashSize bytes of the catalog's SHA-256, its index, the number of fragments, and its data.
const (
	fragmentPrefix   = "\x00pollen catalog 1\n"
	fragmentHashSize = 8
	fragmentDataSize = 1100
	maxFragmentCount = (catalog.MaxSize + fragmentDataSize - 1) / fragmentDataSize

	fragmentRepeatCount    = 3
	fragmentRepeatInterval = 100 * time.Millisecond
	fragmentSendTimeout    = 2 * time.Second
)

// SendFragments sends signed to each address of servers fragmentRepeatCount times. It ignores errors, because only an exchange shows what has arrived.
func SendFragments(ctx context.Context, signed *catalog.Catalog, servers []Server) {
	ctx, cancel := context.WithTimeout(ctx, fragmentSendTimeout)
	defer cancel()
	fragments := splitCatalog(signed.Signed())
	var senders sync.WaitGroup
	for _, server := range servers {
		senders.Go(func() {
			targets, _ := dial.Dialer{}.ResolveAddress(ctx, "ip", server.Address)
			for _, target := range targets {
				senders.Go(func() { repeatFragments(ctx, net.UDPAddrFromAddrPort(target), fragments) })
			}
		})
	}
	senders.Wait()
}

// repeatFragments ends early if the target's port is closed.
func repeatFragments(ctx context.Context, target *net.UDPAddr, fragments [][]byte) {
	socket, err := net.DialUDP("udp", nil, target)
	if err != nil {
		return
	}
	defer socket.Close()
	for range fragmentRepeatCount {
		for _, fragment := range fragments {
			if _, err := socket.Write(fragment); err != nil {
				return
			}
		}
		if !wait.Sleep(ctx, fragmentRepeatInterval) {
			return
		}
	}
}

func splitCatalog(signed []byte) (fragments [][]byte) {
	hash, chunks := sha256.Sum256(signed), slices.Collect(slices.Chunk(signed, fragmentDataSize))
	for index, chunk := range chunks {
		fragments = append(fragments, slices.Concat([]byte(fragmentPrefix), hash[:fragmentHashSize], []byte{byte(index), byte(len(chunks))}, chunk))
	}
	return fragments
}

// FragmentReceiver is a socket that passes each catalog from SendFragments to Catalogs. It assembles one at a time, and is for one reader.
type FragmentReceiver struct {
	net.PacketConn
	Catalogs *catalog.Holder

	hash   [fragmentHashSize]byte
	chunks [][]byte
}

// ReadFrom returns every datagram, fragments included.
func (r *FragmentReceiver) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, source, err := r.PacketConn.ReadFrom(buffer)
	if err == nil {
		r.addFragment(buffer[:size])
	}
	return size, source, err
}

// ReadUntilClosed is for a socket without another reader.
func (r *FragmentReceiver) ReadUntilClosed() {
	for buffer := make([]byte, 1<<16); ; { // Windows fails the read of a datagram that does not fit.
		if _, _, err := r.ReadFrom(buffer); err != nil {
			return
		}
	}
}

func (r *FragmentReceiver) addFragment(datagram []byte) {
	const headerSize = fragmentHashSize + 2
	body, hasPrefix := bytes.CutPrefix(datagram, []byte(fragmentPrefix))
	if !hasPrefix || len(body) <= headerSize || len(body) > headerSize+fragmentDataSize {
		return
	}
	hash, index, count := [fragmentHashSize]byte(body), int(body[fragmentHashSize]), int(body[fragmentHashSize+1])
	if index >= count || count > maxFragmentCount {
		return
	}
	if hash != r.hash || count != len(r.chunks) {
		r.hash, r.chunks = hash, make([][]byte, count)
	}
	r.chunks[index] = bytes.Clone(body[headerSize:])
	if !slices.ContainsFunc(r.chunks, func(chunk []byte) bool { return chunk == nil }) {
		_, _ = r.Catalogs.Accept(slices.Concat(r.chunks...)) // Anybody can send an invalid one.
		r.chunks = nil
	}
}
