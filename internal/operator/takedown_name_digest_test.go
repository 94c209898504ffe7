package operator

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/manifest"
)

func TestTakedownNamesAWithdrawnFileWithoutADigestByItsPathAndSize(t *testing.T) {
	directory := initDirectory(t)
	publishWithoutDigests(t, directory, "film", "contents")
	publishFiles(t, directory, PackOptions{}, sourceFiles{"other": "B"})
	takeDown(t, directory, "film", time.Time{})
	actual, expected := directory.Catalog().Takedowns[0], manifest.ComputeNameDigest("film", 8)
	if !slices.Equal(actual.Digests, []manifest.Digest{expected}) || !slices.Equal(actual.Sizes, []int64{8}) {
		t.Errorf("takedown: actual %+v, expected the digest %v of 8 bytes", actual, expected)
	}
}
