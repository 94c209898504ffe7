package catalogsync

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/transport/dial"
)

// A server that has stopped sending accepts no connection. It takes a catalog in fragments at its UDP port, and answers nothing.
// A fragment is fragmentPrefix, the first fragmentHashSize bytes of the catalog's SHA-256, its index and the number of fragments in 2 bytes each, and its data.
const (
	fragmentPrefix   = "\x00pollen catalog 2\n"
	fragmentHashSize = 8
	fragmentDataSize = 1100
	maxFragmentCount = (catalog.MaxSize + fragmentDataSize - 1) / fragmentDataSize

	fragmentRepeatCount    = 3
	fragmentRepeatInterval = 100 * time.Millisecond
	resolveTimeout         = 2 * time.Second
	// After a burst that fits a socket's buffer, fragments leave at 4.4 Mbit/s for all addresses together, which a home's uplink carries.
	fragmentsPerSecond, fragmentBurst = 500, 64
)

// SendFragments sends signed to each address of servers fragmentRepeatCount times. It ignores errors, because only an exchange shows what has arrived.
func SendFragments(ctx context.Context, signed *catalog.Catalog, servers []Server) {
	resolveContext, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	fragments, limiter := splitCatalog(signed.Signed()), rate.NewLimiter(fragmentsPerSecond, fragmentBurst)
	var senders sync.WaitGroup
	for _, server := range servers {
		senders.Go(func() {
			targets, _ := dial.Dialer{}.ResolveAddress(resolveContext, "ip", server.Address)
			for _, target := range targets {
				senders.Go(func() { repeatFragments(ctx, net.UDPAddrFromAddrPort(target), fragments, limiter) })
			}
		})
	}
	senders.Wait()
}

// repeatFragments ends early if the target's port is closed.
func repeatFragments(ctx context.Context, target *net.UDPAddr, fragments [][]byte, limiter *rate.Limiter) {
	socket, err := net.DialUDP("udp", nil, target)
	if err != nil {
		return
	}
	defer socket.Close()
	for range fragmentRepeatCount {
		for _, fragment := range fragments {
			if _, err := socket.Write(fragment); err != nil || limiter.Wait(ctx) != nil {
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
		position := binary.BigEndian.AppendUint32(nil, uint32(index<<16|len(chunks)))
		fragments = append(fragments, slices.Concat([]byte(fragmentPrefix), hash[:fragmentHashSize], position, chunk))
	}
	return fragments
}

// FragmentReceiver is a socket that passes each catalog from SendFragments to Catalogs. It assembles one at a time, and is for one reader.
type FragmentReceiver struct {
	net.PacketConn
	Catalogs *catalog.Holder

	hash   [fragmentHashSize]byte
	count  int
	chunks map[int][]byte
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
	const headerSize = fragmentHashSize + 4
	body, hasPrefix := bytes.CutPrefix(datagram, []byte(fragmentPrefix))
	if !hasPrefix || len(body) <= headerSize || len(body) > headerSize+fragmentDataSize {
		return
	}
	hash, index, count := [fragmentHashSize]byte(body), int(binary.BigEndian.Uint16(body[fragmentHashSize:])), int(binary.BigEndian.Uint16(body[fragmentHashSize+2:]))
	if index >= count || count > maxFragmentCount {
		return
	}
	if hash != r.hash || count != r.count {
		r.hash, r.count, r.chunks = hash, count, map[int][]byte{}
	}
	r.chunks[index] = bytes.Clone(body[headerSize:])
	if len(r.chunks) < count {
		return
	}
	var signed []byte
	for index := range count {
		signed = append(signed, r.chunks[index]...)
	}
	_, _ = r.Catalogs.Accept(signed) // Anybody can send an invalid one.
	r.count, r.chunks = 0, nil
}
