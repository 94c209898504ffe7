package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"strings"
	"testing"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/transporttest"
)

func TestReceiveSkipsUnknownFrames(t *testing.T) {
	runOnEachPath(t, func(t *testing.T, initiated, accepted *Conn) {
		_, err := initiated.stream.Write([]byte{255, 0, 0, 3, 1, 2, 3})
		requireNoError(t, err)
		requireNoError(t, initiated.Send(&wire.Document{Kind: wire.DocumentKindCount}))
		expectDelivery(t, initiated, accepted)

		go func() {
			_, _ = initiated.stream.Write(append([]byte{255, 0x10, 0, 0}, make([]byte, maxUnknownFrameBytes)...))
		}()
		if _, err := accepted.Receive(); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("oversized unknown frame: error = %v, expected ErrMalformed", err)
		}
	})
}

func TestOnlyAnAuthenticatedServerReportsAnotherVersion(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	coordinator := identitytest.NewServer(t, authority, identity.RoleCoordinator)
	for name, test := range map[string]struct {
		server   *identity.Identity
		version  byte
		expected string
	}{
		"newer server":     {coordinator, wire.Version + 1, "install the current version"},
		"older server":     {coordinator, wire.Version - 1, "newer than the servers"},
		"member":           {identitytest.NewMember(t, authority, 2), wire.Version + 1, ""},
		"another operator": {identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleCoordinator), wire.Version + 1, ""},
	} {
		member := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 1)})
		address := transporttest.ServeVersion(t, "127.0.0.1:0", test.server, test.version)
		_, dialErr := member.DialServer(newTestContext(t), address, identity.RoleCoordinator)
		if dialErr == nil {
			t.Fatalf("%s: DialServer succeeded", name)
		}
		for _, err := range []error{dialErr, member.CheckServerVersions()} {
			mismatch, isMismatch := errors.AsType[*VersionError](err)
			if isMismatch != (test.expected != "") || (isMismatch && !strings.Contains(mismatch.Error(), test.expected)) {
				t.Errorf("%s: error = %v, expected the VersionError text %q", name, err, test.expected)
			}
		}
	}
}

func TestOneCompatibleServerOfARoleIsEnough(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	origin := identitytest.NewServer(t, authority, identity.RoleOrigin)
	member := startEndpoint(t, Config{Identity: identitytest.NewMember(t, authority, 1)})
	_, err := member.DialServer(newTestContext(t), transporttest.ServeVersion(t, "127.0.0.1:0", origin, wire.Version+1), identity.RoleOrigin)
	if member.CheckServerVersions() == nil {
		t.Fatalf("CheckServerVersions() = nil after %v", err)
	}
	compatible := startEndpoint(t, Config{Identity: origin})
	conn, err := member.DialServer(newTestContext(t), compatible.Address().String(), identity.RoleOrigin)
	requireNoError(t, err)
	acceptPartnerOf(t, compatible, conn)
	requireNoError(t, member.CheckServerVersions())
}

func TestServerAnswersClientsOfOtherVersions(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	server := startEndpoint(t, Config{Identity: identitytest.NewServer(t, authority, identity.RoleCoordinator)})
	dialer := tls.Dialer{Config: identitytest.NewMember(t, authority, 1).TLSConfig()}

	dialer.Config.NextProtos = []string{"pollen/1"}
	_, err := dialer.DialContext(newTestContext(t), "tcp", server.Address().String())
	if err == nil || !strings.Contains(err.Error(), upgradeInstruction) {
		t.Errorf("version 1: error = %v, expected it to contain %q", err, upgradeInstruction)
	}

	dialer.Config.NextProtos = []string{"pollen/99", "pollen/version"}
	conn, err := dialer.DialContext(newTestContext(t), "tcp", server.Address().String())
	requireNoError(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte{99})
	requireNoError(t, err)
	if answer, err := io.ReadAll(conn); err != nil || len(answer) != 1 || answer[0] != wire.Version {
		t.Errorf("version 99: answer = %v, %v; expected [%d]", answer, err, wire.Version)
	}
}
