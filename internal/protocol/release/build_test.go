package release

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/buildversion"
	"pollen/internal/protocol/identity"
)

func createKey(seed byte) (ed25519.PublicKey, ed25519.PrivateKey) {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	return ed25519.PublicKey(key[ed25519.SeedSize:]), key
}

func signBuild(t *testing.T, key ed25519.PrivateKey, version buildversion.Version, platform string) *Build {
	t.Helper()
	build, err := Sign(key, version, platform, []byte("program"))
	if err != nil {
		t.Fatal(err)
	}
	return build
}

func TestProgramAcceptsOnlyANewerBuildOfItsKeyProductAndPlatform(t *testing.T) {
	t.Parallel()
	releaseKey, signingKey := createKey(1)
	_, otherKey := createKey(2)
	program := Program{Key: releaseKey, Version: "1.2.0", Platform: "linux-amd64"}
	genuine := signBuild(t, signingKey, "1.10.0", "linux-amd64").Signed()
	if build, err := program.Accept(genuine); err != nil || build.Version != "1.10.0" {
		t.Fatalf("Accept(genuine) = %+v, %v, expected version 1.10.0", build, err)
	}
	otherProduct, _ := cbor.Marshal(Build{Product: "other", Version: "2.0.0", Platform: "linux-amd64", Size: 1})
	for _, test := range []struct {
		name, expected string
		signed         []byte
	}{
		{"other key", "not signed by the release key", signBuild(t, otherKey, "2.0.0", "linux-amd64").Signed()},
		{"other domain", "not signed by the release key", identity.Sign(signingKey, "catalog/1", genuine[ed25519.SignatureSize:])},
		{"other product", `product "other"`, identity.Sign(signingKey, buildDomain, otherProduct)},
		{"other platform", "is for linux-arm64", signBuild(t, signingKey, "2.0.0", "linux-arm64").Signed()},
		{"same version", "not newer", signBuild(t, signingKey, "1.2.0", "linux-amd64").Signed()},
		{"own pre-release", "not newer", signBuild(t, signingKey, "1.2.0~rc1", "linux-amd64").Signed()},
		{"older version", "not newer", signBuild(t, signingKey, "1.1.9", "linux-amd64").Signed()},
		{"empty", "not signed by the release key", nil},
	} {
		if _, err := program.Accept(test.signed); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: actual %v, expected an error with %q", test.name, err, test.expected)
		}
	}
	for index := range genuine {
		changed := slices.Clone(genuine)
		changed[index] ^= 1
		if _, err := program.Accept(changed); err == nil {
			t.Errorf("a description with byte %d changed was accepted", index)
		}
	}
	if _, err := (Program{Version: "1.2.0", Platform: "linux-amd64"}).Accept(genuine); !errors.Is(err, ErrNoKey) {
		t.Errorf("without a key: actual %v, expected %v", err, ErrNoKey)
	}
	if _, err := (Program{Key: releaseKey, Version: "development", Platform: "linux-amd64"}).Accept(genuine); !errors.Is(err, ErrNotNewer) {
		t.Errorf("without a version: actual %v, expected %v", err, ErrNotNewer)
	}
}

func TestVerifyFile(t *testing.T) {
	t.Parallel()
	_, signingKey := createKey(1)
	build := signBuild(t, signingKey, "1.0.0", "linux-amd64")
	for contents, expected := range map[string]error{"program": nil, "progra": ErrWrongContents, "program!": ErrWrongContents, "Program": ErrWrongContents} {
		if err := build.VerifyFile(strings.NewReader(contents)); !errors.Is(err, expected) {
			t.Errorf("VerifyFile(%q) = %v, expected %v", contents, err, expected)
		}
	}
}
