package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"pollen/internal/platform/wait"
)

// ErrUnchanged reports an object that still has the entity tag that the caller knows.
var ErrUnchanged = errors.New("the object is unchanged")

var errChanged = errors.New("the object changed while it was read; repeat when its upload has finished")

// Object is one entry of VisitObjects. Name is relative to the URL's prefix.
type Object struct {
	Name, ETag string
	Size       int64
}

// IsURL reports whether location names a bucket, and not a local path.
func IsURL(location string) bool {
	scheme, _, hasScheme := strings.Cut(strings.TrimSpace(location), "://")
	return hasScheme && len(scheme) > 1 && !strings.ContainsAny(scheme, `/\`)
}

// logEntryName matches the name of an entry of a change log, below any prefix.
var logEntryName = regexp.MustCompile(`(^|/)entries/[0-9]{6}/[0-9]{4}$`)

// IsLogEntry reports whether the object belongs to a change log. Unlike a comparison of URLs, it does not depend on the name of the host.
func (o Object) IsLogEntry() bool { return logEntryName.MatchString(o.Name) }

// VisitObjects calls visit for every object below the prefix, at any depth, until that fails.
func (s *Storage) VisitObjects(ctx context.Context, visit func(Object) error) error {
	pages := s3.NewListObjectsV2Paginator(s.client, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &s.prefix})
	for pages.HasMorePages() {
		pageContext, cancel := context.WithTimeout(ctx, requestTimeout)
		page, err := pages.NextPage(pageContext)
		if cancel(); err != nil {
			return s.wrapError("list", "", err)
		}
		for _, object := range page.Contents {
			if err := visit(Object{strings.TrimPrefix(aws.ToString(object.Key), s.prefix), aws.ToString(object.ETag), aws.ToInt64(object.Size)}); err != nil {
				return fmt.Errorf("%v: %w", s, err)
			}
		}
	}
	return nil
}

// ReadFirstPartSize returns the size in bytes of the first part of the multipart object called name. A server without
// support for the parameter partNumber fails, or returns the size of the object.
func (s *Storage) ReadFirstPartSize(ctx context.Context, name string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	part, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: new(s.prefix + name), PartNumber: new(int32(1))})
	if err != nil {
		return 0, s.wrapError("read", name, err)
	}
	_ = part.Body.Close() // Only the header is needed, but SeaweedFS answers a HEAD with the size of the object.
	return aws.ToInt64(part.ContentLength), nil
}

// CopyObject writes at most sizeLimit bytes of an object to target, unless its entity tag is knownETag. It resumes an
// interrupted answer, and fails once it has received nothing for requestTimeout or from maxAttemptCount answers in a row.
func (s *Storage) CopyObject(ctx context.Context, name, knownETag string, sizeLimit int64, target io.Writer) (eTag string, err error) {
	d := &download{input: s3.GetObjectInput{Bucket: &s.bucket, Key: new(s.prefix + name)}, sizeLimit: sizeLimit}
	if knownETag != "" {
		d.input.IfNoneMatch = &knownETag
	}
	for attemptCount := 1; ; attemptCount++ {
		formerOffset := d.offset
		isInterrupted, err := d.copyAnswer(ctx, s.client, target)
		if getStatusCode(err) == http.StatusNotModified {
			return knownETag, ErrUnchanged
		}
		if d.offset > formerOffset {
			attemptCount = 1
		} else if errors.Is(err, context.DeadlineExceeded) {
			isInterrupted = false
		}
		if !isInterrupted || attemptCount == maxAttemptCount || !wait.Sleep(ctx, computeRetryDelay(attemptCount)) {
			return d.eTag, s.wrapError("read", name, err)
		}
	}
}

// download is the progress of one CopyObject.
type download struct {
	input             s3.GetObjectInput
	offset, sizeLimit int64
	eTag              string // of the bytes before offset
}

// copyAnswer requests the bytes from d.offset. isInterrupted means that the answer's body has failed, and that another request can continue it.
func (d *download) copyAnswer(ctx context.Context, client *s3.Client, target io.Writer) (isInterrupted bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	if d.offset > 0 {
		d.input.IfNoneMatch, d.input.IfMatch, d.input.Range = nil, &d.eTag, new(fmt.Sprintf("bytes=%d-", d.offset))
	}
	object, err := client.GetObject(ctx, &d.input)
	if _, isAbsent := errors.AsType[*types.NoSuchKey](err); isAbsent {
		return false, fs.ErrNotExist
	}
	if getStatusCode(err) == http.StatusPreconditionFailed {
		return false, errChanged
	}
	if err != nil {
		return false, cmp.Or(context.Cause(ctx), err)
	}
	defer object.Body.Close()
	if d.offset > 0 && aws.ToString(object.ETag) != d.eTag {
		return false, errChanged
	}
	if d.offset > 0 && !strings.HasPrefix(aws.ToString(object.ContentRange), fmt.Sprintf("bytes %d-", d.offset)) {
		return false, fmt.Errorf("the answer ended after %d bytes, and the bucket ignores the header Range", d.offset)
	}
	d.eTag = aws.ToString(object.ETag)
	body := &timedReader{reader: io.LimitReader(object.Body, d.sizeLimit-d.offset), timer: timer}
	byteCount, err := io.Copy(target, body)
	if d.offset += byteCount; err == nil || !body.hasFailed {
		return false, err
	}
	return d.offset == 0 || d.eTag != "", cmp.Or(context.Cause(ctx), err)
}

// timedReader runs timer only during a read, so that a slow disk causes no timeout.
type timedReader struct {
	reader    io.Reader
	timer     *time.Timer
	hasFailed bool
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(requestTimeout)
	defer r.timer.Stop()
	byteCount, err := r.reader.Read(buffer)
	r.hasFailed = err != nil && !errors.Is(err, io.EOF)
	return byteCount, err
}
