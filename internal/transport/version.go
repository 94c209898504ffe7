package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"sync"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// versionProtocol is the ALPN name that every release offers after its own. Nodes
// of different versions negotiate it, authenticate, send one byte with their
// wire.Version and close. No release may change this exchange.
const versionProtocol = "pollen/version"

// firstProtocol is the ALPN name of wire version 1, which predates versionProtocol.
// It is offered last, only so that such a server can be recognized.
const firstProtocol = "pollen/1"

const upgradeInstruction = "this version of Pollen is too old for the servers; install the current version"

// VersionError reports that an authenticated node has another wire version.
type VersionError struct {
	Role    identity.Role
	Version int
}

func (e *VersionError) Error() string {
	versions := fmt.Sprintf("the %s has wire version %d, this program %d", e.Role, e.Version, wire.Version)
	switch {
	case e.Role == identity.RoleMember:
		return versions
	case e.Version > wire.Version:
		return fmt.Sprintf("%s (%s)", upgradeInstruction, versions)
	default:
		return fmt.Sprintf("this version of Pollen is newer than the servers; ask the operator to upgrade them (%s)", versions)
	}
}

// exchangeVersions takes ownership of a stream that did not negotiate wire.Protocol.
// It returns a *VersionError, or why the exchange failed.
func (e *Endpoint) exchangeVersions(stream stream, state tls.ConnectionState) error {
	defer stream.release()
	remote, err := identity.ParseRemote(state)
	switch {
	case err != nil:
		return err
	case state.NegotiatedProtocol == firstProtocol:
		return &VersionError{Role: remote.Role, Version: 1}
	case state.NegotiatedProtocol != versionProtocol:
		return fmt.Errorf("the ALPN name is %q, expected %q", state.NegotiatedProtocol, wire.Protocol)
	}
	defer time.AfterFunc(handshakeTimeout, stream.release).Stop()
	if _, err := stream.Write([]byte{e.config.WireVersion}); err != nil {
		return fmt.Errorf("send the wire version: %w", err)
	}
	var version [1]byte
	if _, err := io.ReadFull(stream, version[:]); err != nil {
		return fmt.Errorf("receive the wire version: %w", err)
	}
	_ = stream.drain(time.Now().Add(lingerTimeout)) // The version has been read.
	return &VersionError{Role: remote.Role, Version: int(version[0])}
}

// selectUpgradeNotice answers a client of wire version 1. The only text from a server
// that it logs is a certificate's invalid URI, so that carries the instruction.
func selectUpgradeNotice(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if !slices.Equal(hello.SupportedProtos, []string{firstProtocol}) {
		return nil, nil
	}
	return buildUpgradeNotice()
}

var buildUpgradeNotice = sync.OnceValues(func() (*tls.Config, error) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) // It authenticates nothing.
	template := &x509.Certificate{URIs: []*url.URL{{Opaque: "//upgrade./ " + upgradeInstruction}}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		Certificates:     []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		VerifyConnection: func(tls.ConnectionState) error { return errors.New("the client has wire version 1") },
	}, err
})

type serverKey struct {
	role    identity.Role
	address string
}

// serverVersions holds the wire version of each server that answered its last dial.
type serverVersions struct {
	mutex    sync.Mutex
	byServer map[serverKey]int
}

func (e *Endpoint) recordServerVersion(server serverKey, dialErr error) {
	mismatch, isMismatch := errors.AsType[*VersionError](dialErr)
	versions := &e.serverVersions
	versions.mutex.Lock()
	defer versions.mutex.Unlock()
	switch {
	case dialErr == nil:
		versions.byServer[server] = int(e.config.WireVersion)
	case isMismatch:
		versions.byServer[server] = mismatch.Version
	default:
		delete(versions.byServer, server)
	}
}

// CheckServerVersions returns a *VersionError while all coordinators, or all
// origins, that answered their last dial have another wire version.
func (e *Endpoint) CheckServerVersions() error {
	e.serverVersions.mutex.Lock()
	defer e.serverVersions.mutex.Unlock()
	for _, role := range []identity.Role{identity.RoleCoordinator, identity.RoleOrigin} {
		var versions []int
		for server, version := range e.serverVersions.byServer {
			if server.role == role {
				versions = append(versions, version)
			}
		}
		if len(versions) > 0 && !slices.Contains(versions, int(e.config.WireVersion)) {
			return &VersionError{Role: role, Version: slices.Max(versions)}
		}
	}
	return nil
}
