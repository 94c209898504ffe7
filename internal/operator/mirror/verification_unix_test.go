//go:build unix

package mirror

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/testbed/longtest"
)

func TestMultipartUploadReproducesItsEntityTag(t *testing.T) {
	longtest.Require(t)
	requireNoError := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	server := buckettest.Start(t)
	client, config, bucketName, key := server.NewClient(), server.NewConfig(), new("pollen"), new("")
	*key = filepath.Base(config.URL) + "/film"
	data := bytes.Repeat([]byte("a whole film."), 2_000_000)
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucketName, Key: key})
	requireNoError(err)
	var parts []types.CompletedPart
	for part := range slices.Chunk(data, 10<<20) {
		number := new(int32(len(parts) + 1))
		stored, err := client.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: bucketName, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(part)})
		requireNoError(err)
		parts = append(parts, types.CompletedPart{ETag: stored.ETag, PartNumber: number})
	}
	_, err = client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: bucketName, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	storage, storageErr := bucket.New(config)
	requireNoError(errors.Join(err, storageErr))
	listed, err := listBucket(t.Context(), storage, manifest.BuildOptions{})
	requireNoError(err)
	path := filepath.Join(t.TempDir(), "film")
	for _, isIntact := range []bool{true, false} {
		requireNoError(os.WriteFile(path, data, 0o600))
		if actual := (&Mirror{storage: storage}).reproducesETag(t.Context(), listed.objects[0], path); actual != isIntact {
			t.Errorf("actual reproduction of %s is %t, expected %t", listed.objects[0].ETag, actual, isIntact)
		}
		data[len(data)/2]++
	}
}
