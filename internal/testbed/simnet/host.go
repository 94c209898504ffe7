package simnet

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	defaultQueueDuration = 250 * time.Millisecond
	// Sizes of the Ethernet, IPv4 and transport headers. TCP has the timestamp option.
	tcpHeaderBytes = 14 + 20 + 32
	udpHeaderBytes = 14 + 20 + 8
	// This is Linux's default range.
	firstEphemeralPort, ephemeralPortCount = 32768, 28232
)

// Link is a host's connection to the network. The zero value is unlimited and instant.
type Link struct {
	// UplinkBytesPerSecond includes headers. Zero is unlimited.
	UplinkBytesPerSecond float64
	// QueueDuration is the queueing delay above which the uplink drops packets. The
	// default is defaultQueueDuration.
	QueueDuration time.Duration
	// Delay applies in each direction, so a packet has the sum of both hosts' values.
	Delay time.Duration
	// Jitter is the largest extra delay of a sent packet. It does not reorder packets.
	Jitter time.Duration
	// Loss is the probability, from 0 to 1, that a sent packet is lost.
	Loss float64
	// Filter drops packets in both directions.
	Filter Filter
}

// HostConfig configures a Host. Every field is optional.
type HostConfig struct {
	// Name resolves to the host's current public address.
	Name string
	Link Link
	NAT  NAT
	// OnSend receives each increment of SentBytes. It must not call the network.
	OnSend func(wireBytes int)
}

// Host is a machine with its router.
type Host struct {
	network       *Network
	config        HostConfig
	random        *rand.Rand
	publicAddress netip.Addr
	localAddress  netip.Addr
	router        *router // nil without NAT

	isOffline, isPoweredOff, isSuspended, isPartitioned bool

	blockedReceiver *Host

	queueEmptyTime    time.Duration
	lastExitTime      time.Duration // when the latest packet leaves the link
	packetsUntilLoss  int
	sentBytes         int64
	sentBytesByTarget map[netip.Addr]int64
	refusalBytes      int64
	flows             flowTracker

	listeners  map[uint16]*listener
	udpSockets map[uint16]*udpSocket
	tcpSockets map[addressPair]*tcpSocket
}

type addressPair struct{ local, remote netip.AddrPort }

// packet is a datagram, or a burst of packetCount TCP packets that share one event.
type packet struct {
	source, target netip.AddrPort
	payload        []byte // immutable
	packetCount    int
	isTCP          bool
	tcpHeader
	arrival event
}

// AddHost adds a machine with a new public address.
func (n *Network) AddHost(config HostConfig) *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	h := &Host{
		network:           n,
		config:            config,
		random:            rand.New(rand.NewPCG(n.seed, uint64(len(n.hosts)))),
		flows:             flowTracker{lastUseTimes: make(map[flow]time.Time)},
		sentBytesByTarget: make(map[netip.Addr]int64),
		listeners:         make(map[uint16]*listener),
		udpSockets:        make(map[uint16]*udpSocket),
		tcpSockets:        make(map[addressPair]*tcpSocket),
	}
	n.hosts = append(n.hosts, h)
	h.assignAddress()
	h.drawNextLoss()
	return h
}

// Address returns the current public address.
func (h *Host) Address() (address netip.Addr) {
	h.network.runWithMutex(func() { address = h.publicAddress })
	return address
}

// SentBytes returns the size of all packets that the machine has sent, including
// headers, acknowledgements, retransmissions and the packets that were then dropped.
func (h *Host) SentBytes() (byteCount int64) {
	h.network.runWithMutex(func() { byteCount = h.sentBytes })
	return byteCount
}

// SentBytesTo returns the part of SentBytes that was addressed to target.
func (h *Host) SentBytesTo(target netip.Addr) (byteCount int64) {
	h.network.runWithMutex(func() { byteCount = h.sentBytesByTarget[target] })
	return byteCount
}

// RefusalBytes returns the part of SentBytes that reset packets for which no socket existed.
func (h *Host) RefusalBytes() (byteCount int64) {
	h.network.runWithMutex(func() { byteCount = h.refusalBytes })
	return byteCount
}

// SetLink applies link to later packets.
func (h *Host) SetLink(link Link) {
	h.network.runWithMutex(func() {
		h.config.Link = link
		h.drawNextLoss()
	})
}

// SetOffline sets whether all packets from and to the host are dropped.
func (h *Host) SetOffline(isOffline bool) { h.network.runWithMutex(func() { h.isOffline = isOffline }) }

// SetSuspended is SetOffline, except that no packet counts as sent or reaches the router.
func (h *Host) SetSuspended(isSuspended bool) {
	h.network.runWithMutex(func() { h.isSuspended = isSuspended })
}

// ChangeAddress assigns a new public address. A NAT loses its mappings, and its machine
// keeps the local address. Without NAT, existing TCP connections become silent.
func (h *Host) ChangeAddress() { h.network.runWithMutex(h.assignAddress) }

// BlockReceiver drops the host's packets to receiver, which replaces the previous one and may be nil.
func (h *Host) BlockReceiver(receiver *Host) {
	h.network.runWithMutex(func() { h.blockedReceiver = receiver })
}

func (h *Host) assignAddress() {
	n := h.network
	delete(n.hostsByAddress, h.publicAddress)
	n.lastAddress = n.lastAddress.Next()
	h.publicAddress, h.localAddress = n.lastAddress, n.lastAddress
	n.hostsByAddress[h.publicAddress] = h
	if h.config.NAT != NoNAT {
		h.localAddress, h.router = netip.MustParseAddr("192.168.1.2"), newRouter(h.config.NAT, h.random)
	}
}

// drawNextLoss draws from the geometric distribution, so that TCP can end a burst
// before the lost packet.
func (h *Host) drawNextLoss() {
	h.packetsUntilLoss = math.MaxInt
	if loss := h.config.Link.Loss; loss > 0 {
		h.packetsUntilLoss = int(min(h.random.ExpFloat64()/-math.Log1p(-loss), math.MaxInt32))
	}
}

// drawPort returns an ephemeral port for which isUsed is false.
func drawPort(random *rand.Rand, isUsed func(port uint16) bool) uint16 {
	for {
		port := uint16(firstEphemeralPort + random.IntN(ephemeralPortCount))
		if !isUsed(port) {
			return port
		}
	}
}

// sendPacket takes ownership of sent, and passes it through the NAT and the uplink.
func (h *Host) sendPacket(sent *packet) {
	if h.isSuspended || sent.source.Addr() != h.localAddress {
		return
	}
	h.flows.recordPacket(flow{sent.isTCP, sent.source.Port(), sent.target}, true)
	wireBytes := len(sent.payload) + udpHeaderBytes
	if sent.isTCP {
		wireBytes = len(sent.payload) + sent.packetCount*tcpHeaderBytes
	}
	h.sentBytes += int64(wireBytes)
	h.sentBytesByTarget[sent.target.Addr()] += int64(wireBytes)
	if h.config.OnSend != nil {
		h.config.OnSend(wireBytes)
	}
	if h.config.Link.Filter.dropsPacket(sent, true) {
		return
	}
	now := h.network.readClock()
	if h.router != nil {
		sent.source = netip.AddrPortFrom(h.publicAddress, h.router.translateOutbound(now, flow{sent.isTCP, sent.source.Port(), sent.target}))
	}
	exitTime, isDelivered := h.enqueuePackets(now, sent.packetCount, wireBytes)
	if receiver := h.network.hostsByAddress[sent.target.Addr()]; isDelivered && receiver != nil && receiver != h.blockedReceiver && receiver.isPartitioned == h.isPartitioned {
		sent.arrival.run = func() { receiver.receivePacket(sent) }
		h.network.scheduleEvent(&sent.arrival, exitTime-now+receiver.config.Link.Delay)
	}
}

// enqueuePackets returns when a burst leaves the link, or false if it is dropped or lost.
func (h *Host) enqueuePackets(now time.Duration, packetCount, wireBytes int) (exitTime time.Duration, isDelivered bool) {
	link := h.config.Link
	if h.isOffline || h.queueEmptyTime-now > cmp.Or(link.QueueDuration, defaultQueueDuration) {
		return 0, false
	}
	h.queueEmptyTime = max(h.queueEmptyTime, now)
	if link.UplinkBytesPerSecond > 0 {
		h.queueEmptyTime += time.Duration(float64(wireBytes) / link.UplinkBytesPerSecond * float64(time.Second))
	}
	h.packetsUntilLoss -= packetCount
	if h.packetsUntilLoss < 0 {
		h.drawNextLoss()
		return 0, false
	}
	jitter := time.Duration(h.random.Int64N(int64(link.Jitter) + 1))
	h.lastExitTime = max(h.lastExitTime, h.queueEmptyTime+link.Delay+jitter)
	return h.lastExitTime, true
}

func (h *Host) receivePacket(received *packet) {
	if h.isOffline || h.isPoweredOff || h.isSuspended || received.target.Addr() != h.publicAddress {
		return
	}
	if h.config.Link.Filter.dropsPacket(received, false) {
		return
	}
	if h.router != nil {
		port, isMapped := h.router.translateInbound(h.network.readClock(), flow{received.isTCP, received.target.Port(), received.source})
		if !isMapped {
			h.resetUnsolicitedSYN(received)
			return
		}
		received.target = netip.AddrPortFrom(h.localAddress, port)
	}
	h.flows.recordPacket(flow{received.isTCP, received.target.Port(), received.source}, false)
	if received.isTCP {
		h.dispatchTCP(received)
	} else if socket := h.udpSockets[received.target.Port()]; socket != nil {
		socket.enqueueDatagram(received)
	}
}
