package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"pollen/internal/platform/disk"
)

const (
	identityFormatVersion = 1
	maxIdentityFileSize   = 1 << 20
)

// Identity is a node's device key and the chain that certifies it. It holds
// all that a member needs to resume, but not the invitation's secret.
type Identity struct {
	local        Remote
	operatorKey  ed25519.PublicKey
	deviceKey    ed25519.PrivateKey
	credential   []byte
	certificate  *x509.Certificate
	coordinators []string
}

// identityFile is the stored form of an Identity.
type identityFile struct {
	Version      int      `json:"version"`
	OperatorKey  []byte   `json:"operator_key"`
	DeviceSeed   []byte   `json:"device_seed"`
	Certificate  []byte   `json:"certificate"`
	Coordinators []string `json:"coordinators,omitempty"`
}

// NewDevice generates a device key from random and certifies it with invitation.
func NewDevice(invitation *Invitation, random io.Reader) (*Identity, error) {
	deviceKey, err := generateKey(random)
	if err != nil {
		return nil, err
	}
	return certifyDevice(invitation.OperatorKey, invitation.credential, invitation.memberKey, deviceKey, invitation.Coordinators)
}

func certifyDevice(operatorKey ed25519.PublicKey, credential []byte, credentialKey, deviceKey ed25519.PrivateKey, coordinators []string) (*Identity, error) {
	certificate, err := createCertificate(credential, credentialKey, getPublicKey(deviceKey))
	if err != nil {
		return nil, err
	}
	return identityFile{identityFormatVersion, operatorKey, deviceKey.Seed(), certificate, coordinators}.verifyChain()
}

// FileName is the name of a member's identity in its state directory.
const FileName = "identity"

func readIdentityFile(fileSystem disk.FS, path string) (file identityFile, err error) {
	opened, err := fileSystem.OpenFile(path, os.O_RDONLY, 0) // Unlike disk.ReadFile, this follows a link to a mounted secret.
	if err != nil {
		return file, fmt.Errorf("load identity: %w", err)
	}
	defer opened.Close()
	if err := json.NewDecoder(io.NewSectionReader(opened, 0, maxIdentityFileSize)).Decode(&file); err != nil {
		return file, fmt.Errorf("load identity %s: %w", path, err)
	}
	return file, nil
}

// ReadOperatorKey returns the OperatorKey of a file written by Save, without verifying its certificate.
func ReadOperatorKey(fileSystem disk.FS, path string) (ed25519.PublicKey, error) {
	file, err := readIdentityFile(fileSystem, path)
	return file.OperatorKey, err
}

// Load reads a file written by Save. A missing file gives fs.ErrNotExist.
func Load(fileSystem disk.FS, path string) (*Identity, error) {
	file, err := readIdentityFile(fileSystem, path)
	if err != nil {
		return nil, err
	}
	identity, err := file.verifyChain()
	if err != nil {
		return nil, fmt.Errorf("load identity %s: %w", path, err)
	}
	return identity, nil
}

func (f identityFile) verifyChain() (*Identity, error) {
	if f.Version != identityFormatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", f.Version, identityFormatVersion)
	}
	if len(f.DeviceSeed) != ed25519.SeedSize {
		return nil, fmt.Errorf("device_seed has %d bytes, expected %d", len(f.DeviceSeed), ed25519.SeedSize)
	}
	certificate, err := x509.ParseCertificate(f.Certificate)
	if err != nil {
		return nil, err
	}
	local, err := verifyCertificate(f.OperatorKey, certificate)
	if err != nil {
		return nil, err
	}
	deviceKey := ed25519.NewKeyFromSeed(f.DeviceSeed)
	if DeviceKey(getPublicKey(deviceKey)) != local.DeviceKey {
		return nil, errors.New("device_seed does not match the certificate")
	}
	return &Identity{local, f.OperatorKey, deviceKey, findCredential(certificate), certificate, f.Coordinators}, nil
}

// Save durably writes the identity to path, readable by its owner only.
func (i *Identity) Save(fileSystem disk.FS, path string) error {
	encoded, err := json.Marshal(identityFile{identityFormatVersion, i.operatorKey, i.deviceKey.Seed(), i.certificate.Raw, i.coordinators})
	if err != nil {
		return fmt.Errorf("encode identity: %w", err)
	}
	return disk.ReplaceFile(fileSystem, path, append(encoded, '\n'), 0o600)
}

// Role returns the node's certified role.
func (i *Identity) Role() Role { return i.local.Role }

// Member returns the node's member number, or zero for a server.
func (i *Identity) Member() MemberID { return i.local.Member }

// DeviceKey returns the node's public key.
func (i *Identity) DeviceKey() DeviceKey { return i.local.DeviceKey }

// OperatorKey returns the public key that the node trusts.
func (i *Identity) OperatorKey() ed25519.PublicKey { return i.operatorKey }

// Coordinators returns the addresses from a member's invitation.
func (i *Identity) Coordinators() []string { return i.coordinators }

// Renew returns an identity with the same device key that invitation certifies, for which MatchesInvitation must hold.
// The addresses that only invitation has precede the others.
func (i *Identity) Renew(invitation *Invitation) (*Identity, error) {
	added := slices.DeleteFunc(slices.Clone(invitation.Coordinators), func(address string) bool { return slices.Contains(i.coordinators, address) })
	return certifyDevice(i.operatorKey, invitation.credential, invitation.memberKey, i.deviceKey, append(added, i.coordinators...))
}

// MatchesInvitation reports whether invitation names the same operator and member.
func (i *Identity) MatchesInvitation(invitation *Invitation) bool {
	return i.Member() == invitation.Member && i.operatorKey.Equal(invitation.OperatorKey)
}
