// Package catalogsync brings a node's catalog, and a server's or a command's copy of the change log, up to date with the servers'.
//
// In an exchange, the client offers its catalog by its digest; the server asks for it if it is new, and answers
// with the catalogs and released keys that the client lacks and a wire.CatalogStatus. Servers do this
// with each other, operator commands before they sign, and members with an origin
// while no coordinator answers. The status names the heads of the server's log, which a
// transfer on another connection copies. Catalogs and entries are signed, so neither side trusts the other.
package catalogsync

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/revision"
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
	// Members' confirmations, whose acknowledgements have up to confirmationBytes, take at most confirmationShare of the budget.
	confirmationBytes     = 80
	confirmationShare     = 0.15
	maxConfirmationPeriod = 40 * time.Second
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
	return max(minInterval, ComputePause(current, exchangeCount*exchangeBytes, BudgetShare))
}

// ComputePause returns the time in which byteCount bytes are share of the budget, or 0 if there is no budget.
func ComputePause(current *catalog.Catalog, byteCount int, share float64) time.Duration {
	if current.Budget == 0 {
		return 0
	}
	return time.Duration(min(float64(byteCount)/(share*float64(current.Budget)), maxInterval.Seconds()) * float64(time.Second))
}

// ComputeConfirmationPeriod returns the time over which members spread their wire.DocumentVersions after a change. current may be nil.
func ComputeConfirmationPeriod(current *catalog.Catalog) time.Duration {
	if current == nil {
		return 0
	}
	return min(ComputePause(current, current.MemberCount*confirmationBytes, confirmationShare), maxConfirmationPeriod)
}

// NewOffer returns the message that offers signed by its digest.
func NewOffer(signed *catalog.Catalog) *wire.Document {
	return &wire.Document{Kind: wire.CatalogDocument, Digests: []revision.Digest{revision.ComputeDigest(signed.Signed())}, IsOffered: true}
}

// RequestUnseen returns the request for the catalog of offer, or nil if catalogs does not need it.
func RequestUnseen(catalogs *catalog.Holder, offer *wire.Document) *wire.DocumentRequest {
	if !offer.IsOffered || len(offer.Digests) == 0 || catalogs.HasSeen(offer.Digests[0]) {
		return nil
	}
	return &wire.DocumentRequest{Digest: offer.Digests[0]}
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

// Exchange offers a document to server, passes each document of the answer to accept, and returns the server's status. An empty
// offer only asks. The answer omits held, which are further catalogs or a key set. ctx must have a deadline.
func Exchange(
	ctx context.Context, endpoint *transport.Endpoint, server Server, offer *wire.Document, accept func(*wire.Document) error, held ...[]byte,
) (*wire.CatalogStatus, error) {
	first := &wire.Document{Kind: offer.Kind, Data: offer.Data, StorageSequence: offer.StorageSequence}
	if offer.Kind == wire.CatalogDocument && len(offer.Data) > 0 {
		first.Data, first.IsOffered, held = nil, true, slices.Concat([][]byte{offer.Data}, held)
	}
	for _, data := range held[:min(len(held), wire.MaxDigestCount)] {
		first.Digests = append(first.Digests, revision.ComputeDigest(data))
	}
	conn, err := endpoint.DialServer(ctx, server.Address, server.Role)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for err = conn.Send(first); err == nil; {
		var message wire.Message
		message, err = conn.Receive()
		switch message := message.(type) {
		case *wire.CatalogStatus:
			return message, nil
		case *wire.DocumentRequest:
			err = conn.Send(offer)
		case *wire.Document:
			err = accept(message)
		case *wire.DocumentUpdate:
			err = acceptDelta(message, held, accept)
		}
	}
	return nil, fmt.Errorf("exchange catalogs with %v: %w", server, err)
}

// acceptDelta reverses EncodeAnswer.
func acceptDelta(update *wire.DocumentUpdate, held [][]byte, accept func(*wire.Document) error) error {
	if len(update.Parts) != 1 || len(held) == 0 {
		return fmt.Errorf("%w: an update of %d parts answers %d documents", wire.ErrMalformed, len(update.Parts), len(held))
	}
	signed, err := revision.ApplyDelta(held[0], update.Parts[0].Data, catalog.MaxSize)
	if err != nil {
		return err
	}
	return accept(&wire.Document{Kind: wire.CatalogDocument, Data: signed})
}

// EncodeAnswer returns no message if the sender of offer has signed, and otherwise one with signed, if possible as a delta to its first catalog.
func EncodeAnswer(catalogs *catalog.Holder, offer *wire.Document, signed *catalog.Catalog) []wire.Message {
	if hasDocument(offer, signed.Signed()) {
		return nil
	}
	if len(offer.Digests) > 0 {
		if delta := catalogs.FindDelta(offer.Digests[0], signed); delta != nil {
			part := wire.DocumentPart{Kind: wire.CatalogDocument, Version: signed.Sequence, Base: uint64(offer.Digests[0]), Data: delta}
			return []wire.Message{&wire.DocumentUpdate{Parts: []wire.DocumentPart{part}}}
		}
	}
	return []wire.Message{NewDocument(signed)}
}

func hasDocument(offer *wire.Document, data []byte) bool {
	return bytes.Equal(offer.Data, data) || slices.Contains(offer.Digests, revision.ComputeDigest(data))
}

// receiveOffered passes the document of offer, if there is one, to catalogs.
func receiveOffered(conn *transport.Conn, catalogs *catalog.Holder, offer *wire.Document) error {
	if request := RequestUnseen(catalogs, offer); request != nil {
		if err := cmp.Or(conn.SetReadDeadline(time.Now().Add(wire.ComputeTransferTimeout(catalog.MaxSize))), conn.Send(request)); err != nil {
			return err
		}
		message, err := conn.Receive()
		if offer, _ = message.(*wire.Document); offer == nil {
			return cmp.Or(err, fmt.Errorf("%w: %T answers the request for a catalog", wire.ErrMalformed, message))
		}
	}
	if len(offer.Data) == 0 {
		return nil
	}
	return AcceptDocument(catalogs, offer)
}

// Answer is the server's side of the exchange that offer opened. describeServer may be
// nil. Its result may name paths, so members do not get it.
func Answer(conn *transport.Conn, catalogs *catalog.Holder, offer *wire.Document, describeServer func() wire.ServerStatus) error {
	if err := receiveOffered(conn, catalogs, offer); err != nil {
		return err
	}
	current := catalogs.Current()
	var messages []wire.Message
	for _, other := range catalogs.List() {
		messages = append(messages, EncodeAnswer(catalogs, offer, other)...)
	}
	if keys := NewKeysDocument(catalogs); len(keys.Data) > 0 && !hasDocument(offer, keys.Data) {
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
