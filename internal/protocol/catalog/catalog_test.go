package catalog

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
)

func newCatalog(sequence, packVersion uint64) Catalog {
	return Catalog{
		Sequence: sequence, Name: "Film Week", Budget: 20e6, AssistLimit: 48e9, MemberCount: 120_000,
		Manifest: &manifest.Header{
			Version: packVersion, Root: [32]byte{1}, PieceSize: 256 << 10, TotalSize: 48e9, TableSize: 6e6, FileCount: 6000,
			Published: time.Unix(1_800_000_000, 0), Deadline: time.Unix(1_800_129_600, 0),
		},
		Origins:      []Origin{{"pollen.example.org:7401", 1}},
		Coordinators: []string{"pollen.example.org:7400"},
		Revoked:      []identity.MemberID{3, 70_000},
	}
}

func signCatalog(t testing.TB, authority *identity.Authority, catalog Catalog) []byte {
	t.Helper()
	signed, err := Sign(authority, catalog)
	if err != nil {
		t.Fatal(err)
	}
	return signed.Signed()
}

func TestRoundTrip(t *testing.T) {
	authority, expected := identitytest.NewAuthority(t), newCatalog(4, 2)
	signed := signCatalog(t, authority, expected)
	actual, err := Decode(authority.PublicKey(), signed)
	if difference := cmp.Diff(&expected, actual, cmpopts.IgnoreUnexported(Catalog{})); difference != "" {
		t.Fatalf("error %v, difference (-expected +actual):\n%s", err, difference)
	}
	if !actual.IsRevoked(70_000) || actual.IsRevoked(4) {
		t.Error("expected member 70000 to be revoked, and not member 4")
	}
	if len(signed) > 300 {
		t.Errorf("size: actual %d bytes, expected at most 300, because every member receives it", len(signed))
	}
	for offset := range signed {
		modified := slices.Clone(signed)
		modified[offset] ^= 1
		if _, err := Decode(authority.PublicKey(), modified); !errors.Is(err, identity.ErrBadSignature) {
			t.Errorf("modified at offset %d: actual %v, expected ErrBadSignature", offset, err)
		}
	}
}

func TestAnyShareOfTheMembersCanBeRevoked(t *testing.T) {
	f, random := newAmendmentFixture(t), rand.New(rand.NewPCG(1, 1))
	const memberCount = 2_000_000
	revoked, group := drawMembers(random, memberCount, 0.5), drawMembers(random, memberCount, 0.05) // A random half compresses least.
	base := f.signBase(1, 5, func(next *Catalog) {
		next.MemberCount, next.Revoked, next.Groups["press"] = memberCount, revoked, group
	})
	amended, err := f.amendBase(base, f.issuer, newStamp(1, 6))
	if err != nil || !slices.Equal(amended.Revoked, UniteMembers(revoked, MemberSet{2})) || !slices.Equal(amended.Groups["press"], group) || !amended.Base().IsSame(base) {
		t.Errorf("the amended catalog differs from what was signed, error %v", err)
	}
	oversized := Catalog{Name: strings.Repeat("a", MaxSize)}
	if _, err := Sign(f.authority, oversized); !errors.Is(err, ErrTooLarge) {
		t.Errorf("actual %v, expected ErrTooLarge", err)
	}
}

// FuzzDecode signs its input, so that it reaches the parser.
func FuzzDecode(f *testing.F) {
	authority := identitytest.NewAuthority(f)
	payload, _ := identity.Verify(authority.PublicKey(), signatureDomain, signCatalog(f, authority, newCatalog(1, 1)))
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		catalog, err := Decode(authority.PublicKey(), authority.Sign(signatureDomain, payload))
		if err != nil || catalog.Manifest == nil {
			return
		}
		if count := catalog.Manifest.PieceCount(); count < 1 || count > manifest.MaxPieceCount {
			t.Errorf("accepted a manifest of %d pieces", count)
		}
	})
}
