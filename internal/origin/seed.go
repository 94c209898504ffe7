package origin

import (
	"slices"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/merkle"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// maxSeedReadCount bounds the pieces in memory while a flash crowd waits for a slow disk.
const maxSeedReadCount = 16

// serveSeed answers a member that starts entry swaps.
func (o *Origin) serveSeed(conn *transport.Conn, request *wire.SeedRequest) error {
	d, remote := o.findDistribution(request.Content), conn.Remote()
	if d == nil || remote.Role != identity.RoleMember || !d.admitsMember(remote.Member) {
		return conn.Send(&wire.Seed{})
	}
	return conn.Send(d.buildSeed(remote.Member, request.Piece))
}

func (d *distribution) scheduleSeedLocked(s *session) {
	delay := d.seedSchedule.ReserveSeed(time.Now(), s.member, d.superSeeder.CountOwnMembers(), float64(d.budgetRate))
	s.enqueueWrite(func() { s.sendMessages(budget.Control, &wire.SeedTime{Delay: delay}) })
}

// buildSeed counts the request before it reads the piece, which bounds a member's reads too.
func (d *distribution) buildSeed(member identity.MemberID, piece int) *wire.Seed {
	d.mutex.Lock()
	isGranted, isWithdrawn := d.superSeeder.GrantSeed(member), d.withdrawn.Has(piece)
	d.mutex.Unlock()
	if !isGranted || isWithdrawn || d.header.CountFragments(piece) == 0 {
		return &wire.Seed{IsRefused: !isGranted}
	}
	d.seedReads <- struct{}{}
	defer func() { <-d.seedReads }()
	buffer, _ := d.buffers.Get().(*[]byte)
	defer d.buffers.Put(buffer)
	proof, data, err := d.readPiece(piece, *buffer)
	if err != nil {
		return &wire.Seed{}
	}
	fragment := merkle.CutFragment(proof, data, 0)
	d.counters.grantedBytes[superseed.GrantBootstrap].Add(merkle.FragmentSize)
	return &wire.Seed{Proof: fragment.Proof, Data: slices.Clone(fragment.Data)}
}
