package rollout

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/builds"
	"pollen/internal/operator/operatortest"
	"pollen/internal/platform/buildversion"
	"pollen/internal/protocol/release"
)

type signer struct {
	t         *testing.T
	key       ed25519.PrivateKey
	publicKey ed25519.PublicKey
}

func newSigner(t *testing.T) signer {
	t.Helper()
	path := filepath.Join(t.TempDir(), "release.key")
	_, err := builds.CreateKey(path)
	operatortest.RequireNoError(t, err)
	_, err = builds.CreateKey(path)
	operatortest.AssertErrorContains(t, err, "create the release key")
	key, err := builds.LoadKey(path)
	operatortest.RequireNoError(t, err)
	return signer{t, key, ed25519.PublicKey(key[ed25519.SeedSize:])}
}

// signRelease returns a release directory for two platforms.
func (s signer) signRelease(version buildversion.Version, contents string) string {
	s.t.Helper()
	directory := s.t.TempDir()
	for _, platform := range []string{"linux-amd64", "windows-amd64-gui"} {
		_, err := builds.SignFile(s.key, version, platform, operatortest.WriteTemporaryFile(s.t, "pollen", contents+platform), directory)
		operatortest.RequireNoError(s.t, err)
	}
	return directory
}

func (s signer) publishRelease(directory *operator.Directory, releaseDirectory string, percent uint8) error {
	return Publish(s.t.Context(), directory, releaseDirectory, s.publicKey, percent)
}

func TestOriginCanReadExactlyTheLastRelease(t *testing.T) {
	t.Parallel()
	s, directory := newSigner(t), operatortest.InitDirectory(t)
	operatortest.RequireNoError(t, s.publishRelease(directory, s.signRelease("1.0.0", "first"), 100))
	former := directory.Catalog().ListBuildPacks()
	operatortest.RequireNoError(t, s.publishRelease(directory, s.signRelease("1.1.0", "second"), 5))
	operatortest.RequireNoError(t, directory.Apply())
	reopened, err := operator.Open(directory.Path)
	operatortest.RequireNoError(t, err)
	if actual := reopened.Catalog().GetRollout(); actual.Version() != "1.1.0" || actual.Percent != 5 || len(actual.Offers) != 2 {
		t.Fatalf("the rollout is %+v, expected two builds of 1.1.0 for 5%%", actual)
	}
	for _, pack := range reopened.Catalog().ListBuildPacks() {
		source, err := reopened.OpenBuild(pack.Manifest)
		operatortest.RequireNoError(t, err)
		_, _, err = source.ReadPiece(pack.Manifest.PieceCount()-1, nil)
		operatortest.RequireNoError(t, err)
	}
	_, err = reopened.OpenBuild(former[0].Manifest)
	operatortest.AssertErrorContains(t, err, `copy the directory "releases"`)
}

func TestFaultyReleaseIsNotPublished(t *testing.T) {
	t.Parallel()
	s, directory := newSigner(t), operatortest.InitDirectory(t)
	operatortest.AssertErrorContains(t, Edit(directory, func(*release.Rollout) error { return nil }), "no release is published")
	operatortest.RequireNoError(t, s.publishRelease(directory, s.signRelease("1.0.0", "first"), 100))
	expected, swapped, mixed := directory.Catalog(), s.signRelease("1.1.0", "second"), s.signRelease("1.1.0", "second")
	operatortest.RequireNoError(t, os.Rename(filepath.Join(swapped, "windows-amd64-gui.gz"), filepath.Join(swapped, "linux-amd64.gz")))
	_, err := builds.SignFile(s.key, "1.2.0", "linux-arm", operatortest.WriteTemporaryFile(t, "pollen", "third"), mixed)
	operatortest.RequireNoError(t, err)
	for cause, releaseDirectory := range map[string]string{
		"not signed by the release key": newSigner(t).signRelease("1.1.0", "second"),
		"differs from the signed build": swapped,
		"expected one":                  mixed,
		"a higher version":              s.signRelease("1.0.0", "other"),
		"has 0 files":                   t.TempDir(),
	} {
		operatortest.AssertErrorContains(t, s.publishRelease(directory, releaseDirectory, 100), cause)
	}
	if !directory.Catalog().IsSame(expected) {
		t.Error("a refused release has changed the catalog")
	}
	_, err = builds.LoadKey(filepath.Join(directory.Path, operator.PrivateDirectoryName, "operator.key"))
	operatortest.AssertErrorContains(t, err, "is no release key")
}

func TestStopOnALostBranchHolds(t *testing.T) {
	t.Parallel()
	s, original := newSigner(t), operatortest.InitDirectory(t)
	operatortest.RequireNoError(t, s.publishRelease(original, s.signRelease("1.0.0", "first"), 50))
	backup := operatortest.CopyDirectory(t, original)
	operatortest.RequireNoError(t, Edit(original, func(next *release.Rollout) error { next.Percent = 0; return nil }))
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now().Add(time.Hour)))
	operatortest.RequireNoError(t, Edit(backup, func(next *release.Rollout) error { next.Percent = 100; return nil }))
	lastTime := max(original.Catalog().GetRollout().Time, backup.Catalog().GetRollout().Time)
	notes := operatortest.RecoverWithLog(t, backup, original)
	isNoted := slices.ContainsFunc(notes, func(note string) bool { return strings.Contains(note, "now offered to 0%") })
	if actual := backup.Catalog().GetRollout(); actual.Percent != 0 || actual.Time <= lastTime || !isNoted {
		t.Errorf("%d%% at %d with the notes %q, expected 0%% after %d and a note", actual.Percent, actual.Time, notes, lastTime)
	}
}

func TestRecoveryDoesNotOfferAReplacedBuildAgain(t *testing.T) {
	t.Parallel()
	s, original := newSigner(t), operatortest.InitDirectory(t)
	operatortest.RequireNoError(t, s.publishRelease(original, s.signRelease("1.1.0", "faulty"), 100))
	backup := operatortest.CopyDirectory(t, original)
	operatortest.RequireNoError(t, s.publishRelease(original, s.signRelease("1.2.0", "corrected"), 100))
	operatortest.RecoverFrom(t, backup, original)
	if actual := backup.Catalog().GetRollout(); actual.Percent != 0 {
		t.Errorf("version %s is offered to %d%%, expected 0%%", actual.Version(), actual.Percent)
	}
}
