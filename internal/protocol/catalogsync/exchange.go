// Package catalogsync brings a node's catalog, and a server's or a command's copy of the change log, up to date with the servers'.
//
// In an exchange, the client offers its catalog; the server accepts it, and answers
// with every other catalog that it holds, the released keys and a wire.CatalogStatus. Servers do this
// with each other, operator commands before they sign, and members with an origin
// while no coordinator answers. The status names the heads of the server's log, which a
// transfer on another connection copies. Catalogs and entries are signed, so neither side trusts the other.
package catalogsync

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	minInterval = 5 * time.Second
	maxInterval = 24 * time.Hour
	// exchangeBytes is about what one side sends in an exchange, with the handshake.
	exchangeBytes = 2000
	// BudgetShare is the most of the budget that periodic exchanges take.
	BudgetShare = 0.005
	// dialBytes is the cost of an attempt that gets no answer.
	dialBytes = 256
)

// Server is one entry of a catalog's lists of origins and coordinators.
type Server struct {
	Role    identity.Role
	Address string
}

func (s Server) String() string { return s.Role.String() + " " + s.Address }

// ListServers returns the origins or the coordinators of current, in its order.
func ListServers(current *catalog.Catalog, role identity.Role) (servers []Server) {
	if role == identity.RoleOrigin {
		for _, origin := range current.Origins {
			servers = append(servers, Server{role, origin.Address})
		}
		return servers
	}
	for _, address := range current.Coordinators {
		servers = append(servers, Server{role, address})
	}
	return servers
}

// ComputeInterval returns the time between two rounds of exchangeCount exchanges.
func ComputeInterval(current *catalog.Catalog, exchangeCount int) time.Duration {
	return max(minInterval, ComputePause(current, exchangeCount*(exchangeBytes+len(current.Embargoes)*embargo.SignedKeySize), BudgetShare))
}

// ComputePause returns the time in which byteCount bytes are share of the budget, or 0 if there is no budget.
func ComputePause(current *catalog.Catalog, byteCount int, share float64) time.Duration {
	if current.Budget == 0 {
		return 0
	}
	return time.Duration(min(float64(byteCount)/(share*float64(current.Budget)), maxInterval.Seconds()) * float64(time.Second))
}

// NewDocument returns the message that carries signed.
func NewDocument(signed *catalog.Catalog) *wire.Document {
	return &wire.Document{Kind: wire.CatalogDocument, Data: signed.Signed()}
}

// RefuseRevokedKeys makes endpoint refuse the servers whose keys any of catalogs revokes, and send them those catalogs.
func RefuseRevokedKeys(endpoint *transport.Endpoint, catalogs ...*catalog.Catalog) {
	var keys []identity.DeviceKey
	var notice []*wire.Document
	for _, held := range catalogs {
		if len(held.RevokedKeys) > 0 {
			keys, notice = append(keys, held.RevokedKeys...), append(notice, NewDocument(held))
		}
	}
	endpoint.SetRevocationNotice(notice...)
	endpoint.SetRevokedKeys(keys)
}

// NewKeysDocument returns the message that carries the released keys of catalogs.
func NewKeysDocument(catalogs *catalog.Holder) *wire.Document {
	return &wire.Document{Kind: wire.KeysDocument, Data: catalogs.ReleasedKeys().Signed()}
}

// AcceptDocument passes a catalog or released keys to catalogs.
func AcceptDocument(catalogs *catalog.Holder, document *wire.Document) error {
	if document.Kind == wire.KeysDocument {
		return catalogs.AcceptReleasedKeys(document.Data)
	}
	_, err := catalogs.Accept(document.Data)
	return err
}

// Exchange sends offer to server, passes each document of the answer to accept, and
// returns the server's status. An empty offer only asks. ctx must have a deadline.
func Exchange(
	ctx context.Context, endpoint *transport.Endpoint, server Server, offer *wire.Document, accept func(*wire.Document) error,
) (*wire.CatalogStatus, error) {
	conn, err := endpoint.DialServer(ctx, server.Address, server.Role)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for err = conn.Send(offer); err == nil; {
		var message wire.Message
		message, err = conn.Receive()
		switch message := message.(type) {
		case *wire.CatalogStatus:
			return message, nil
		case *wire.Document:
			err = accept(message)
		}
	}
	return nil, fmt.Errorf("exchange catalogs with %v: %w", server, err)
}

// Answer is the server's side of the exchange that offer opened. describeServer may be
// nil. Its result may name paths, so members do not get it.
func Answer(conn *transport.Conn, catalogs *catalog.Holder, offer *wire.Document, describeServer func() wire.ServerStatus) error {
	if len(offer.Data) > 0 {
		if err := AcceptDocument(catalogs, offer); err != nil {
			return err
		}
	}
	current := catalogs.Current()
	var messages []wire.Message
	for _, other := range catalogs.List() {
		if !bytes.Equal(other.Signed(), offer.Data) {
			messages = append(messages, NewDocument(other))
		}
	}
	if keys := NewKeysDocument(catalogs); len(keys.Data) > 0 && !bytes.Equal(keys.Data, offer.Data) {
		messages = append(messages, keys)
	}
	status := &wire.CatalogStatus{Content: wire.ContentID(current.CombinedContentID())}
	if conn.Remote().Role != identity.RoleMember && describeServer != nil {
		status.Server = new(describeServer())
		status.Server.Problem, status.Server.LiveAlert = truncateText(status.Server.Problem), truncateText(status.Server.LiveAlert)
	}
	return conn.Send(append(messages, status)...)
}

func truncateText(text string) string {
	return fmt.Sprintf("%.*s", wire.MaxProblemLength, strings.ToValidUTF8(text, "?"))
}
