package mirror

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"

	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/manifest"
)

var errUnverified = errors.New("differs from its entity tag and between downloads; check the connection, and publish again")

// downloadObject accepts a download only with evidence that it is intact: it reproduces the entity tag of object, or equals an earlier download.
func (m *Mirror) downloadObject(ctx context.Context, object bucket.Object) (err error) {
	const maxAttemptCount = 3
	isSeen := map[manifest.Digest]bool{}
	for range maxAttemptCount {
		err = m.downloadFile(ctx, object.Name, "", object.Size, func(fetched entry, path string) error {
			if fetched.ETag != object.ETag || fetched.Size != object.Size {
				return fmt.Errorf("%v/%s changed while it was read; publish again when the upload has finished", m.storage, object.Name)
			}
			if isSeen[fetched.Digest] || m.reproducesETag(ctx, object, path) {
				return nil
			}
			isSeen[fetched.Digest] = true
			return fmt.Errorf("%v/%s %w", m.storage, object.Name, errUnverified)
		})
		if !errors.Is(err, errUnverified) {
			break
		}
	}
	return err
}

// md5ETag matches the MD5 of an object or, with the number of parts of a multipart upload, the MD5 of the parts' MD5s.
var md5ETag = regexp.MustCompile(`^"?([0-9a-f]{32})(?:-([1-9][0-9]{0,4}))?"?$`)

// reproducesETag reports whether the file at path has the entity tag of object. That of an encrypted object, or of parts
// of different sizes, cannot be reproduced.
func (m *Mirror) reproducesETag(ctx context.Context, object bucket.Object, path string) bool {
	match := md5ETag.FindStringSubmatch(strings.ToLower(object.ETag))
	if match == nil {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	hash := md5.New()
	if partCount, _ := strconv.Atoi(match[2]); partCount == 0 {
		_, err = io.Copy(hash, file)
	} else {
		partSize := object.Size
		if partCount > 1 {
			partSize, err = m.storage.ReadFirstPartSize(ctx, object.Name)
		}
		for index := 0; index < partCount && err == nil; index++ {
			partHash, part := md5.New(), io.LimitReader(file, partSize)
			if index == partCount-1 {
				part = file
			}
			_, err = io.Copy(partHash, part)
			hash.Write(partHash.Sum(nil))
		}
	}
	return err == nil && fmt.Sprintf("%x", hash.Sum(nil)) == match[1]
}
