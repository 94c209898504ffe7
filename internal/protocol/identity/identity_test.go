package identity_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
)

type handshakeResult struct {
	remote identity.Remote
	err    error
}

func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (atClient, atServer handshakeResult) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer serverSocket.Close()
	serverResult := make(chan handshakeResult)
	go func() { serverResult <- completeHandshake(tls.Server(serverSocket, serverConfig)) }()
	return completeHandshake(tls.Client(clientSocket, clientConfig)), <-serverResult
}

func completeHandshake(connection *tls.Conn) (result handshakeResult) {
	if result.err = connection.Handshake(); result.err == nil {
		result.remote, result.err = identity.ParseRemote(connection.ConnectionState())
	}
	return result
}

func TestHandshakeAuthenticatesBothSides(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	member, origin := identitytest.NewMember(t, authority, 7), identitytest.NewServer(t, authority, identity.RoleOrigin)
	atClient, atServer := runHandshake(t, member.TLSConfig(), origin.TLSConfig())
	if expected := (identity.Remote{Role: identity.RoleOrigin, DeviceKey: origin.DeviceKey()}); atClient.remote != expected {
		t.Errorf("client: actual %+v, expected %+v", atClient, expected)
	}
	if expected := (identity.Remote{Role: identity.RoleMember, Member: 7, DeviceKey: member.DeviceKey()}); atServer.remote != expected {
		t.Errorf("server: actual %+v, expected %+v", atServer, expected)
	}
}

func TestHandshakeRejectsUncertifiedNode(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	foreign := identitytest.NewMember(t, identitytest.NewAuthority(t), 1).TLSConfig().Certificates[0]
	genuine := identitytest.NewMember(t, authority, 2).TLSConfig().Certificates[0]
	template := *foreign.Leaf
	template.ExtraExtensions = genuine.Leaf.Extensions
	copied, err := x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, foreign.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		certificate tls.Certificate
		expected    error
	}{
		"other operator":    {foreign, identity.ErrWrongOperator},
		"copied credential": {tls.Certificate{Certificate: [][]byte{copied}, PrivateKey: foreign.PrivateKey}, identity.ErrBadSignature},
	} {
		certified := identitytest.NewMember(t, authority, 3).TLSConfig()
		uncertified := certified.Clone()
		uncertified.Certificates = []tls.Certificate{test.certificate}
		if _, atServer := runHandshake(t, uncertified, certified); !errors.Is(atServer.err, test.expected) {
			t.Errorf("%s as client: actual %v, expected %v", name, atServer.err, test.expected)
		}
		if atClient, _ := runHandshake(t, certified, uncertified); !errors.Is(atClient.err, test.expected) {
			t.Errorf("%s as server: actual %v, expected %v", name, atClient.err, test.expected)
		}
	}
}

func TestEachDeviceOfAMemberHasItsOwnKey(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	first, second := identitytest.NewMember(t, authority, 5), identitytest.NewMember(t, authority, 5)
	if first.Member() != second.Member() || first.DeviceKey() == second.DeviceKey() {
		t.Errorf("members %d and %d, keys %x and %x", first.Member(), second.Member(), first.DeviceKey(), second.DeviceKey())
	}
}

func TestSaveAndLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "device.key")
	if _, err := identity.Load(disk.OS{}, path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("missing file: actual %v, expected fs.ErrNotExist", err)
	}
	authority := identitytest.NewAuthority(t)
	saved := identitytest.NewMember(t, authority, 9, "127.0.0.1:1")
	if err := saved.Save(disk.OS{}, path); err != nil {
		t.Fatal(err)
	}
	loaded, err := identity.Load(disk.OS{}, path)
	if err != nil {
		t.Fatal(err)
	}
	if loaded.DeviceKey() != saved.DeviceKey() || !slices.Equal(loaded.Coordinators(), []string{"127.0.0.1:1"}) {
		t.Errorf("actual %+v, expected %+v", loaded, saved)
	}
	if !loaded.MatchesInvitation(authority.Invite(9, nil)) || loaded.MatchesInvitation(authority.Invite(8, nil)) ||
		loaded.MatchesInvitation(identitytest.NewAuthority(t).Invite(9, nil)) {
		t.Error("MatchesInvitation must accept member 9 of this operator only")
	}
	if err := os.Truncate(path, 100); err != nil {
		t.Fatal(err)
	}
	if _, err := identity.Load(disk.OS{}, path); err == nil {
		t.Error("a truncated file was accepted")
	}
}

func TestDecodedAuthorityIssuesTheSameInvitations(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	encoded, err := authority.Encode()
	if err != nil {
		t.Fatal(err)
	}
	decoded, err := identity.DecodeAuthority(encoded)
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := decoded.Invite(3, nil).Encode(), authority.Invite(3, nil).Encode(); actual != expected {
		t.Errorf("actual %s, expected %s", actual, expected)
	}
}

func TestVerifyRole(t *testing.T) {
	authority, payload := identitytest.NewAuthority(t), []byte("chunk header")
	feed := identitytest.NewServer(t, authority, identity.RoleFeed)
	envelope := feed.Sign("chunk/1", payload)
	if actual, err := identity.VerifyRole(authority.PublicKey(), identity.RoleFeed, "chunk/1", envelope); !bytes.Equal(actual, payload) {
		t.Fatalf("actual %q, %v, expected %q", actual, err, payload)
	}
	invalid := [][]byte{
		feed.Sign("chunk/2", payload),
		identitytest.NewServer(t, authority, identity.RoleOrigin).Sign("chunk/1", payload),
		identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleFeed).Sign("chunk/1", payload),
	}
	for index := range envelope {
		modified := slices.Clone(envelope)
		modified[index] ^= 1
		invalid = append(invalid, modified, envelope[:index])
	}
	for _, envelope := range invalid {
		if _, err := identity.VerifyRole(authority.PublicKey(), identity.RoleFeed, "chunk/1", envelope); !errors.Is(err, identity.ErrBadSignature) {
			t.Errorf("envelope %x: actual %v, expected ErrBadSignature", envelope, err)
		}
	}
}

func FuzzVerifyConnection(f *testing.F) {
	authority, _ := identity.NewAuthority(bytes.NewReader(make([]byte, 32)))
	config := identitytest.NewServer(f, authority, identity.RoleOrigin).TLSConfig()
	genuine := config.Certificates[0].Leaf
	f.Add(genuine.Raw)
	f.Fuzz(func(t *testing.T, der []byte) {
		certificate, err := x509.ParseCertificate(der)
		if err != nil {
			return
		}
		err = config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}})
		if err == nil && !bytes.Equal(certificate.RawTBSCertificate, genuine.RawTBSCertificate) {
			t.Errorf("accepted the modified certificate %x", der)
		}
	})
}
