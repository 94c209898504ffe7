package server

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

func receiveFirst[M wire.Message](f *fixture, conn *transport.Conn) M {
	for {
		message, err := conn.Receive()
		f.checkError(err)
		if expected, matches := message.(M); matches {
			return expected
		}
	}
}

func TestCoordinatorInvitesOnlyTheProbesThatTheTotalCovers(t *testing.T) {
	const limit, memberCount = 1_000_000, 24
	f := newFixture(t, 1)
	_, err := roster.AddMembers(f.directory, memberCount+1)
	f.checkError(err)
	f.checkError(os.WriteFile(filepath.Join(f.sourcePath, "film"), make([]byte, 32*match.MaxProbeBytes), 0o600))
	_, err = publish.DefaultPack(t.Context(), f.directory, f.sourcePath, manifest.BuildOptions{Published: time.Now(), Deadline: time.Now().Add(time.Hour)})
	f.checkError(err)
	f.applyTotal(limit)
	process, _ := f.startServe()
	f.waitForAnswers(process, 2)
	authority, err := f.directory.LoadAuthority()
	f.checkError(err)
	registerMember := func(member identity.MemberID) (conn *transport.Conn, probeBytes int) {
		endpoint, err := transport.Listen(transport.Config{Identity: identitytest.NewMember(t, authority, member), Address: "127.0.0.1:0"})
		f.checkError(err)
		t.Cleanup(func() { _ = endpoint.Close() })
		conn, err = endpoint.Dial(t.Context(), f.directory.Catalog().Coordinators[0])
		f.checkError(err)
		f.checkError(conn.SetReadDeadline(time.Now().Add(time.Minute)))
		f.checkError(conn.Send(&wire.Register{}))
		return conn, receiveFirst[*wire.RegisterResponse](f, conn).ProbeBytes
	}
	var probing []*transport.Conn
	for member := range identity.MemberID(memberCount) {
		if conn, probeBytes := registerMember(member + 1); probeBytes > 0 {
			probing = append(probing, conn)
		}
	}
	if actual := len(probing) * match.MaxProbeBytes / match.AcknowledgementDivisor; actual == 0 || actual > limit/2 {
		t.Errorf("actual %d bytes to acknowledge the invited probes, expected 1 to %d", actual, limit/2)
	}
	for _, conn := range probing {
		f.checkError(conn.Send(&wire.Probe{}))
		receiveFirst[*wire.RateEstimate](f, conn)
	}
	if _, probeBytes := registerMember(memberCount + 1); probeBytes == 0 {
		t.Error("no probe is invited after the others have ended")
	}
}

func TestStoppingServerAcceptsNothingBeforeItsRolesHaveEnded(t *testing.T) {
	f := newFixture(t, 1)
	process, _ := f.startServe()
	f.waitForAnswers(process, 2)
	process.openDiscardingListeners()
	for _, address := range []string{f.first, f.directory.Catalog().Coordinators[0]} {
		for index := range 40 {
			socket, err := net.DialTimeout("tcp", address, 20*time.Millisecond)
			if err == nil {
				f.checkError(socket.Close())
			}
			if index >= 30 && !os.IsTimeout(err) { // A child process of another test holds a closed listener until its exec.
				t.Fatalf("actual error %v at %s, expected a timeout", err, address)
			}
		}
	}
}
