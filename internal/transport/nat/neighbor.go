package nat

import (
	"context"
	"math/rand/v2"
	"net/netip"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/nat/entries"
)

// ConfirmLocalAddress reports whether member may be dialled at its stated local address. Strangers behind a carrier's
// NAT share a public address, and can state that of any service in this member's network. So an address that is
// not global must first answer a datagram for member, before ctx ends.
func (t *Traversal) ConfirmLocalAddress(ctx context.Context, member identity.MemberID, address netip.AddrPort) bool {
	if wire.HasGlobalScope(address) {
		return true
	}
	answerID := datagramID{kindIdentified, uint64(rand.Uint32())<<32 | uint64(member)}
	answer, _ := t.datagrams.AddWaiter(answerID)
	defer t.datagrams.RemoveWaiter(answerID)
	_, err := wait.RepeatUntilDelivery(ctx, answer, func(int) error {
		return t.sendDatagram(entries.Dial, datagramID{kindIdentify, answerID.key}, address)
	})
	return err == nil // Only the receiver at address knows the key, so the answer's source does not matter.
}

// answerIdentification takes no router entry, because the request has opened the flow.
func (t *Traversal) answerIdentification(key uint64, source netip.AddrPort) {
	if identity.MemberID(uint32(key)) == t.config.Identity.Member() && !wire.HasGlobalScope(source) {
		t.config.Endpoint.WriteDatagram(datagram{datagramID: datagramID{kindIdentified, key}}.encode(), source)
	}
}
