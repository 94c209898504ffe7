package bucket

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// ErrUnchanged reports an object that still has the entity tag that the caller knows.
var ErrUnchanged = errors.New("the object is unchanged")

// Object is one entry of ListObjects. Name is relative to the URL's prefix.
type Object struct {
	Name, ETag string
	Size       int64
}

// IsURL reports whether location names a bucket, and not a local path.
func IsURL(location string) bool {
	scheme, _, hasScheme := strings.Cut(strings.TrimSpace(location), "://")
	return hasScheme && len(scheme) > 1 && !strings.ContainsAny(scheme, `/\`)
}

// ListObjects returns every object below the prefix, at any depth. It fails beyond countLimit.
func (s *Storage) ListObjects(ctx context.Context, countLimit int) (objects []Object, err error) {
	pages := s3.NewListObjectsV2Paginator(s.client, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &s.prefix})
	for pages.HasMorePages() {
		pageContext, cancel := context.WithTimeout(ctx, requestTimeout)
		page, err := pages.NextPage(pageContext)
		if cancel(); err != nil {
			return nil, s.wrapError("list", "", err)
		}
		for _, object := range page.Contents {
			objects = append(objects, Object{strings.TrimPrefix(aws.ToString(object.Key), s.prefix), aws.ToString(object.ETag), aws.ToInt64(object.Size)})
		}
		if len(objects) > countLimit {
			return nil, s.wrapError("list", "", errors.New("it has too many objects for a pack"))
		}
	}
	return objects, nil
}

// CopyObject writes at most sizeLimit bytes of an object to target, unless its entity tag is
// knownETag. It fails once it has received nothing for requestTimeout.
func (s *Storage) CopyObject(ctx context.Context, name, knownETag string, sizeLimit int64, target io.Writer) (eTag string, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	input := &s3.GetObjectInput{Bucket: &s.bucket, Key: new(s.prefix + name)}
	if knownETag != "" {
		input.IfNoneMatch = &knownETag
	}
	object, err := s.client.GetObject(ctx, input)
	if getStatusCode(err) == http.StatusNotModified {
		return knownETag, ErrUnchanged
	}
	if err == nil {
		defer object.Body.Close()
		_, err = io.Copy(target, &timedReader{io.LimitReader(object.Body, sizeLimit), timer})
	}
	if err != nil {
		return "", s.wrapError("read", name, cmp.Or(context.Cause(ctx), err))
	}
	return aws.ToString(object.ETag), nil
}

// timedReader runs timer only during a read, so that a slow disk causes no timeout.
type timedReader struct {
	reader io.Reader
	timer  *time.Timer
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(requestTimeout)
	defer r.timer.Stop()
	return r.reader.Read(buffer)
}
