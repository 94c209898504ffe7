package transport

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

func TestFairPoolEvictsTheOldestLeaseOfTheLargestOwner(t *testing.T) {
	pool := newFairPool[byte](4)
	var evicted []string
	var releases []func()
	for _, name := range []string{"a1", "b1", "b2", "b3", "b4", "c1", "d1", "e1"} {
		releases = append(releases, pool.acquire(name[0], 1, func() { evicted = append(evicted, name) }))
	}
	if expected := []string{"b1", "b2", "b3", "a1"}; !slices.Equal(evicted, expected) {
		t.Errorf("evicted %v, expected %v", evicted, expected)
	}
	for _, release := range slices.Concat(releases, releases) {
		release()
	}
	if pool.usedSize != 0 || len(pool.owners)+pool.ranking.Len() != 0 {
		t.Errorf("the released pool has size %d and owners %v, expected none", pool.usedSize, pool.owners)
	}
}

func TestNewConnectionOfAMemberDisplacesItsOldest(t *testing.T) {
	for _, path := range []string{"dial", "punch"} {
		t.Run(path, func(t *testing.T) {
			members := startMembers(t, append(slices.Clone(paths[path]), wire.Public)...)
			otherInitiated, otherAccepted := dialEndpoint(t, members[2], members[1])
			_, oldest := connectMembers(t, members[0], members[1])
			for count := 1; count <= maxConnectionsPerMember; count++ {
				if oldest.IsClosed() {
					t.Fatalf("the oldest of %d connections is closed", count)
				}
				dialEndpoint(t, startEndpoint(t, Config{Identity: members[0].config.Identity}), members[1])
			}
			if err := oldest.SetReadDeadline(time.Time{}); !errors.Is(err, ErrConnectionLimit) {
				t.Errorf("the oldest connection has error %v, expected ErrConnectionLimit", err)
			}
			expectDelivery(t, otherInitiated, otherAccepted)
		})
	}
}

func TestConnectionRateOfAMemberIsBounded(t *testing.T) {
	target := startMembers(t, wire.Public)[0]
	countAdmitted := func(member identity.MemberID) (count int) {
		for ; count < 100*memberConnectionBurst; count++ {
			conn := &Conn{remote: identity.Remote{Role: identity.RoleMember, Member: member}}
			if target.addConn(conn) != nil {
				return count
			}
			target.removeConn(conn)
		}
		t.Fatalf("member %d opened %d connections without a refusal", member, count)
		return count
	}
	for _, member := range []identity.MemberID{2, 3} {
		if actual := countAdmitted(member); actual < memberConnectionBurst {
			t.Errorf("member %d opened %d connections, expected at least %d", member, actual, memberConnectionBurst)
		}
	}
}

func TestUnfinishedFramesAreBoundedAndSpareSmallerOnes(t *testing.T) {
	const frameBytes, excessCount = 4 << 20, 4
	const stalledCount = largeFrameBytes/frameBytes + excessCount
	authority := identitytest.NewAuthority(t)
	origin := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleOrigin)})
	// sendUnfinished sends all of a frame but its last byte. Receive's error goes to results.
	sendUnfinished := func(member identity.MemberID, payloadBytes int, results chan<- error) *Conn {
		initiated, accepted := dialEndpoint(t, startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, member)}), origin)
		requireNoError(t, accepted.SetReadDeadline(time.Now().Add(testTimeout)))
		go func() {
			_, err := accepted.Receive()
			results <- err
		}()
		frame, err := wire.Append(nil, &wire.Holdings{Data: make([]byte, payloadBytes)})
		requireNoError(t, err)
		_, err = initiated.stream.Write(frame[:len(frame)-1])
		requireNoError(t, err)
		return initiated
	}
	smallResult, largeResults := make(chan error, 1), make(chan error, stalledCount)
	small := sendUnfinished(1, 512<<10, smallResult)
	for index := range identity.MemberID(stalledCount) {
		sendUnfinished(2+index, frameBytes, largeResults)
	}
	for range excessCount + 1 {
		if err := <-largeResults; !errors.Is(err, errFrameMemory) {
			t.Fatalf("error = %v, expected errFrameMemory", err)
		}
	}
	_, err := small.stream.Write([]byte{0})
	requireNoError(t, errors.Join(err, <-smallResult))
}
