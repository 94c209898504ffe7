package takedown_test

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/protocol/manifest"
)

func TestTakedownNamesAWithdrawnFileWithoutADigestByItsPathAndSize(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishWithoutDigests(t, directory, "film", "contents")
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"other": "B"})
	operatortest.TakeDown(t, directory, "film", time.Time{})
	actual, expected := directory.Catalog().Takedowns[0], manifest.ComputeNameDigest("film", 8)
	if !slices.Equal(actual.Digests, []manifest.Digest{expected}) || !slices.Equal(actual.Sizes, []int64{8}) {
		t.Errorf("takedown: actual %+v, expected the digest %v of 8 bytes", actual, expected)
	}
}
