//go:build unix

package bucket_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/protocol/changelog/storagetest"
)

func newLocations(server *buckettest.Server) func(testing.TB) func() changelog.Storage {
	return func(t testing.TB) func() changelog.Storage {
		config := server.NewConfig()
		return func() changelog.Storage { return newStorage(t, config) }
	}
}

func BenchmarkSeaweedFS(b *testing.B) {
	storagetest.RunBenchmarks(b, newLocations(buckettest.Start(b)))
}

func TestSeaweedFS(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t)
	storagetest.RunContract(t, newLocations(server))
	t.Run("WrongSecretIsRefused", func(t *testing.T) {
		config := server.NewConfig()
		config.SecretAccessKey = "wrong"
		if err := newStorage(t, config).Create(t.Context(), "a", []byte("a")); err == nil || errors.Is(err, changelog.ErrUnknownOutcome) {
			t.Errorf("error is %v, expected a refusal", err)
		}
	})
	t.Run("MissingBucketIsNotAnEmptyLog", func(t *testing.T) {
		config := server.NewConfig()
		config.URL = strings.Replace(config.URL, "/pollen/", "/absent/", 1)
		if chain, err := changelog.Load(t.Context(), newStorage(t, config), nil, nil); err == nil {
			t.Errorf("Load returned %v, expected an error", chain)
		}
	})
	t.Run("DeleteLeavesNoVersion", func(t *testing.T) {
		client, name, config := server.NewClient(), new("versioned"), server.NewConfig()
		_, createErr := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: name})
		_, enableErr := client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
			Bucket: name, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
		})
		config.URL = strings.Replace(config.URL, "/pollen/", "/versioned/", 1)
		storage := newStorage(t, config)
		if err := errors.Join(createErr, enableErr, storage.Create(t.Context(), "snapshots/a", []byte("a")), storage.Delete(t.Context(), "snapshots/a")); err != nil {
			t.Fatal(err)
		}
		listing, err := client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: name})
		if err != nil {
			t.Fatal(err)
		}
		if len(listing.Versions) != 0 {
			t.Errorf("the bucket has %d versions, expected none", len(listing.Versions))
		}
	})
}
