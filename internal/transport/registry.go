package transport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// The holder of a revoked key must not spend the budget on copies of a large notice.
const (
	noticeBytesPerSecond = 1 << 10
	maxNoticeDelay       = time.Second
)

// ErrRevokedKey reports a server whose key was passed to SetRevokedKeys.
var ErrRevokedKey = errors.New("the operator has revoked the server's key")

// SetRevokedKeys ends and refuses the connections of the servers that have one of keys, and of the members that one has invited. keys must not be modified.
func (e *Endpoint) SetRevokedKeys(keys []identity.DeviceKey) {
	e.mutex.Lock()
	e.revokedKeys = keys
	e.mutex.Unlock()
	for _, conn := range e.listConns() {
		switch {
		case !conn.remote.HasAnyKey(keys):
		case e.config.Meter != nil && conn.remote.Role == identity.RoleMember: // A shop's key has invited all of them, so their closes must wait for the budget.
			conn.closeWithCause(ErrRevokedKey)
		default:
			conn.abortWithCause(ErrRevokedKey)
		}
	}
}

// SetRevocationNotice sets the documents that a server with a revoked key gets before it is refused. Without
// them, an honest one would never learn of the revocation, and would keep its members on an old catalog.
func (e *Endpoint) SetRevocationNotice(documents ...*wire.Document) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.revocationNotice = documents
}

// refuseRevokedKey closes a registered conn and returns ErrRevokedKey if its key is revoked.
func (e *Endpoint) refuseRevokedKey(conn *Conn) error {
	e.mutex.Lock()
	isRevoked := conn.remote.HasAnyKey(e.revokedKeys)
	e.mutex.Unlock()
	if !isRevoked {
		return nil
	}
	notice := []wire.Message{&wire.LiveStatus{IsKeyRevoked: true}}
	if conn.remote.Role != identity.RoleFeed {
		notice = e.takeNotice(conn.remote.DeviceKey)
	}
	if len(notice) > 0 {
		timer := time.AfterFunc(handshakeTimeout, conn.shutDown) // The remote node may never read.
		_ = conn.Send(notice...)                                 // The next connection repeats it.
		timer.Stop()
	}
	conn.shutDown()
	return ErrRevokedKey
}

// takeNotice returns as much of the revocation notice as the rate limit of key allows.
func (e *Endpoint) takeNotice(key identity.DeviceKey) (notice []wire.Message) {
	e.mutex.Lock()
	documents := e.revocationNotice
	e.mutex.Unlock()
	ctx, cancel := context.WithTimeout(e.ctx, maxNoticeDelay)
	defer cancel()
	for _, document := range documents {
		if e.noticeBytes.WaitForTokens(ctx, key, min(len(document.Data), copyBurstBytes)) == nil {
			notice = append(notice, document)
		}
	}
	return notice
}

// addConn registers conn, and aborts another connection of a member that has too
// many. Close waits for the matching call of removeConn.
func (e *Endpoint) addConn(conn *Conn) error {
	member := conn.remote.Member
	if conn.remote.Role == identity.RoleMember && !e.memberConnections.AllowEvent(member) {
		return fmt.Errorf("%w of %d a second for member %d", ErrConnectionLimit, memberConnectionsPerSecond, member)
	}
	displaced, err := e.insertConn(conn)
	if displaced != nil {
		displaced.abortWithCause(fmt.Errorf("%w of %d for member %d", ErrConnectionLimit, e.getMemberConnectionLimit(), member))
	}
	return err
}

// getMemberConnectionLimit allows for the further connections of an upload to an origin.
func (e *Endpoint) getMemberConnectionLimit() int {
	if e.Identity().Role() == identity.RoleOrigin {
		return maxConnectionsPerMember + wire.MaxUploadConnections - 1
	}
	return maxConnectionsPerMember
}

func (e *Endpoint) insertConn(conn *Conn) (displaced *Conn, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	limit := e.config.Limits.Connections
	if !e.isMember() && conn.remote.Role != identity.RoleMember {
		limit += maxServerConnections
	}
	if len(e.conns) >= limit {
		return nil, e.recordRefusal()
	}
	e.conns[conn] = struct{}{}
	e.tasks.Add(1)
	if conn.remote.Role != identity.RoleMember {
		return nil, nil
	}
	member := conn.remote.Member
	if existing := e.connsByMember[member]; len(existing) == e.getMemberConnectionLimit() {
		// One that only lingers goes first, and otherwise the oldest.
		displaced = existing[max(slices.IndexFunc(existing, (*Conn).IsClosed), 0)]
		e.removeMemberConnLocked(displaced)
	}
	e.connsByMember[member] = append(e.connsByMember[member], conn)
	return displaced, nil
}

func (e *Endpoint) removeConn(conn *Conn) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.conns, conn)
	e.removeMemberConnLocked(conn)
	e.tasks.Done()
}

func (e *Endpoint) removeMemberConnLocked(conn *Conn) {
	member := conn.remote.Member
	e.connsByMember[member] = slices.DeleteFunc(e.connsByMember[member], func(other *Conn) bool { return other == conn })
	if len(e.connsByMember[member]) == 0 {
		delete(e.connsByMember, member)
	}
}

func (e *Endpoint) listConns() []*Conn {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Collect(maps.Keys(e.conns))
}
