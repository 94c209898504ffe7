package release

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"runtime"

	"pollen/internal/platform/buildversion"
)

// packaging/release sets these with the linker's -X. publicKey is hexadecimal, and platform defaults to GOOS-GOARCH.
var publicKey, platform string

// Errors of Program.Accept.
var (
	ErrNoKey    = errors.New("this program was built without a release key, so it accepts no update")
	ErrNotNewer = errors.New("the build is not newer than this program")
)

// Program is what a running program knows about itself.
type Program struct {
	// Key is nil in a program that accepts no update.
	Key      ed25519.PublicKey
	Version  buildversion.Version
	Platform string
}

// GetRunningProgram describes this process, whose version is in package main.
func GetRunningProgram(version buildversion.Version) Program {
	key, _ := ParsePublicKey(publicKey) // It is nil in a build without a key.
	return Program{Key: key, Version: version, Platform: cmp.Or(platform, runtime.GOOS+"-"+runtime.GOARCH)}
}

// ParsePublicKey reads the hexadecimal form of a release key.
func ParsePublicKey(text string) (ed25519.PublicKey, error) {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("the release key is %.70q, expected %d hexadecimal digits", text, 2*ed25519.PublicKeySize)
	}
	return key, nil
}

// Accept returns the build that signed describes, if p may be replaced with it.
func (p Program) Accept(signed []byte) (*Build, error) {
	if p.Key == nil {
		return nil, ErrNoKey
	}
	build, err := Decode(p.Key, signed)
	switch {
	case err != nil:
		return nil, err
	case build.Platform != p.Platform:
		return nil, fmt.Errorf("the build is for %s, and this program for %s", build.Platform, p.Platform)
	case !p.Version.IsOlderThan(build.Version):
		return nil, fmt.Errorf("%w: its version is %s, and this one's %s", ErrNotNewer, build.Version, p.Version)
	}
	return build, nil
}

// InstallFacts is what a member's installer has recorded.
type InstallFacts struct {
	// IsEnabled is false if updates are turned off, or the program cannot replace itself.
	IsEnabled bool
	// StagedVersion, unless empty, waits for its first start.
	StagedVersion buildversion.Version
	// NeedsPermit means that StagedVersion could start now, but its permit has expired.
	NeedsPermit bool
	// FailedVersion, unless empty, is the highest version that has failed its first start, for FailureCause.
	FailedVersion buildversion.Version
	FailureCause  string
}
