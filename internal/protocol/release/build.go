// Package release describes the builds of Pollen that members install by themselves.
//
// Two signatures are involved. The release key, whose public half is linked into the program, signs each Build,
// and only that signature lets a member run a file. The operator signs a Rollout, which says who gets a build and when.
// Every release must keep both formats, because members of any earlier wire version read them.
//
// All values are immutable. The package stores nothing.
package release

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/buildversion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// Product is the name that a build of this program is signed with.
const Product = "pollen"

// Limits of a Build, in bytes.
const (
	MaxProgramSize     = 512 << 20
	MaxDescriptionSize = 1 << 10
)

const buildDomain = "build/1"

// ErrWrongContents reports a file that is not the one that a Build describes.
var ErrWrongContents = errors.New("the file differs from the signed build")

var platformPattern = regexp.MustCompile(`^[a-z0-9]{1,10}-[a-z0-9]{1,10}(-[a-z0-9]{1,10})?$`)

// Build describes one executable file.
type Build struct {
	Product string               `cbor:"1,keyasint"`
	Version buildversion.Version `cbor:"2,keyasint"`
	// Platform is GOOS-GOARCH, with a third part for a variant, as in windows-amd64-gui.
	Platform string            `cbor:"3,keyasint"`
	Size     int64             `cbor:"4,keyasint"`
	SHA256   [sha256.Size]byte `cbor:"5,keyasint"`

	signed []byte
}

// Sign returns the description of the executable file that has the contents program.
func Sign(key ed25519.PrivateKey, version buildversion.Version, platform string, program []byte) (*Build, error) {
	payload, err := cbor.Marshal(Build{Product: Product, Version: version, Platform: platform, Size: int64(len(program)), SHA256: sha256.Sum256(program)})
	if err != nil {
		return nil, fmt.Errorf("encode the build: %w", err)
	}
	return DecodeUnverified(identity.Sign(key, buildDomain, payload))
}

// Decode verifies and parses the result of Build.Signed.
func Decode(releaseKey ed25519.PublicKey, signed []byte) (*Build, error) {
	if _, err := identity.Verify(releaseKey, buildDomain, signed); err != nil {
		return nil, fmt.Errorf("the build is not signed by the release key %x: %w", releaseKey, err)
	}
	return DecodeUnverified(signed)
}

// DecodeUnverified is Decode for a node that only passes the build on. It does not keep signed.
func DecodeUnverified(signed []byte) (*Build, error) {
	if len(signed) <= ed25519.SignatureSize || len(signed) > MaxDescriptionSize {
		return nil, fmt.Errorf("the description of a build has %d bytes, expected %d to %d", len(signed), ed25519.SignatureSize+1, MaxDescriptionSize)
	}
	build := &Build{signed: slices.Clone(signed)}
	if err := cbor.Unmarshal(signed[ed25519.SignatureSize:], build); err != nil {
		return nil, fmt.Errorf("decode the description of a build: %w", err)
	}
	if err := build.validate(); err != nil {
		return nil, err
	}
	return build, nil
}

func (b *Build) validate() error {
	switch {
	case b.Product != Product:
		return fmt.Errorf("the build is of the product %.40q, expected %q", b.Product, Product)
	case !b.Version.IsValid() || len(b.Version) > wire.MaxClientVersionBytes:
		return fmt.Errorf(`the version is %.40q; write it like "1.4.0", in at most %d bytes`, b.Version, wire.MaxClientVersionBytes)
	case !platformPattern.MatchString(b.Platform):
		return fmt.Errorf(`the platform is %.40q; write it like "linux-amd64" or "windows-amd64-gui"`, b.Platform)
	case b.Size < 1 || b.Size > MaxProgramSize:
		return fmt.Errorf("the program has %d bytes, expected 1 to %d", b.Size, MaxProgramSize)
	}
	return nil
}

// Signed returns the bytes to store or send. The caller must not modify them.
func (b *Build) Signed() []byte { return b.signed }

// VerifyFile reads at most one byte more than Size. It returns ErrWrongContents unless file is the described one.
func (b *Build) VerifyFile(file io.Reader) error {
	hash := sha256.New()
	size, err := io.Copy(hash, io.LimitReader(file, b.Size+1))
	if err != nil {
		return fmt.Errorf("read build %s: %w", b.Version, err)
	}
	if size != b.Size || [sha256.Size]byte(hash.Sum(nil)) != b.SHA256 {
		return fmt.Errorf("%w %s for %s", ErrWrongContents, b.Version, b.Platform)
	}
	return nil
}
