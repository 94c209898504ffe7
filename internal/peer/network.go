package peer

import (
	"context"
	"sync"
	"time"

	"pollen/internal/peer/discovery"
	"pollen/internal/peer/trade"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
	"pollen/internal/transport/uplink"
)

// firstMessageTimeout limits the wait for the message that opens an inbound session.
const firstMessageTimeout = 10 * time.Second

// network gives the engine the partners that the discovery service finds.
type network struct{ *Peer }

func (n network) UploadRate() float64 { return n.endpoint.Uplink().Rate() }

func (n network) Connect(ctx context.Context, content wire.ContentID, skip func(identity.MemberID) bool) (trade.Conn, error) {
	for {
		conn, err := n.discovery.Connect(ctx, content, skip)
		if err != nil {
			return nil, err
		}
		partner, ok := n.admitConn(conn)
		if ok {
			return partner, nil
		}
	}
}

func (p *Peer) acceptPartners(ctx context.Context) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for {
		conn, err := p.endpoint.Accept(ctx)
		if err != nil {
			return
		}
		sessions.Go(func() { p.serveInbound(ctx, conn) })
	}
}

// serveInbound passes conn to the engine, unless the other member polls for documents, as a revoked
// one may, or asks this one to stand in for the coordinators.
func (p *Peer) serveInbound(ctx context.Context, conn *transport.Conn) {
	stopClosing := context.AfterFunc(ctx, func() { conn.Close() })
	timer := time.AfterFunc(firstMessageTimeout, func() { conn.Close() })
	first, err := conn.Receive()
	timer.Stop()
	info, isInfo := first.(*wire.PeerInfo)
	isPoll := isInfo && conn.Remote().Role == identity.RoleMember && p.discovery.AnswerPoll(conn, info)
	if stopClosing(); isPoll || err != nil {
		conn.Close()
		return
	}
	partner, isAdmitted := p.admitConn(conn)
	switch request, isRendezvous := first.(*wire.Rendezvous); {
	case !isAdmitted:
	case isRendezvous:
		p.discovery.ServeRendezvous(ctx, conn, request)
	default:
		partner.first = first
		p.engine.Serve(ctx, partner)
	}
}

// admitConn closes conn unless the other end is a member that is not revoked.
func (p *Peer) admitConn(conn *transport.Conn) (*partnerConn, bool) {
	if remote := conn.Remote(); remote.Role != identity.RoleMember || p.getCatalog().IsRevoked(remote.Member) {
		_ = conn.Close()
		return nil, false
	}
	return &partnerConn{Conn: conn, peer: p}, true
}

// partnerConn shares one connection between the engine and the discovery service's gossip.
type partnerConn struct {
	*transport.Conn
	peer   *Peer
	link   *discovery.Link
	urgent bool
	// isPreferred gives a build most of the uplink, which ends its download sooner and costs the pack nothing in all.
	isPreferred bool
	// first is the message that opened an inbound connection, until Receive has handled it.
	first wire.Message
}

func (c *partnerConn) Member() identity.MemberID { return c.Remote().Member }

func (c *partnerConn) Establish(info trade.SwarmInfo, post func(wire.Message)) (detach func()) {
	c.urgent, c.isPreferred = info.IsUrgent, info.IsPreferred
	c.link = c.peer.discovery.Attach(c.Conn, info.Content, post)
	return c.link.Close
}

func (c *partnerConn) SetExpedited(expedited bool) {
	switch {
	case c.urgent:
		c.SetPriority(uplink.Live)
	// A symmetric member has few possible partners, so each must carry a large share.
	case expedited || c.isPreferred || c.peer.discovery.HasScarcePath(c.Member()):
		c.SetPriority(uplink.Expedited)
	default:
		c.SetPriority(uplink.Pack)
	}
}

// Admit holds back the blocks of the pack for as long as a live stream needs the uplink.
func (c *partnerConn) Admit(messages []wire.Message) ([]wire.Message, error) {
	for _, message := range messages {
		if _, isBlock := message.(*wire.Block); isBlock && !c.urgent {
			c.peer.viewer.AdmitPackBlock(c.Done())
		}
	}
	return c.Conn.Admit(messages)
}

func (c *partnerConn) Receive() (wire.Message, error) {
	for {
		message, isFirst := c.first, c.first != nil
		var err error
		if c.first = nil; !isFirst {
			message, err = c.Conn.Receive()
		}
		if info, ok := message.(*wire.PeerInfo); ok && isFirst {
			c.peer.discovery.RecordContact(c.Member(), info.Contact)
		} else if err != nil || c.link == nil || !c.link.Handle(message) {
			return message, err
		}
	}
}
