// Package bucket is the changelog.Storage in an S3-compatible bucket, which orders writers by
// conditional PUT. It also reads the files of a pack from one. It uses static credentials and the stated endpoint only: no proxy, no
// redirect, no shared configuration file and no instance metadata.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"pollen/internal/protocol/changelog"
)

const (
	// A request may take requestTimeout, plus the time of its body at minTransferRate bytes per second.
	requestTimeout  = 10 * time.Second
	minTransferRate = 50e3
	maxIdleCount    = 32
	// The delays between maxAttemptCount attempts add up to 1.5 to 3 s.
	maxAttemptCount = 5
	minRetryDelay   = 100 * time.Millisecond
)

// ErrUnconditional reports a bucket on which two writers could both create one entry.
var ErrUnconditional = errors.New("the bucket ignores If-None-Match, so it cannot hold the change log")

// transientStatusCodes are those below 500 after which a request is repeated.
var transientStatusCodes = []int{http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests}

// Storage implements changelog.Storage.
type Storage struct {
	location
	client    *s3.Client
	isChecked atomic.Bool
	transport *http.Transport
}

// New checks config, and sends no request.
func New(config Config) (*Storage, error) {
	location, err := config.parseURL()
	if err != nil {
		return nil, err
	}
	credentials, err := config.findCredentials()
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{MaxIdleConnsPerHost: maxIdleCount, IdleConnTimeout: requestTimeout, DisableCompression: true}
	return &Storage{location: location, transport: transport, client: s3.New(s3.Options{
		BaseEndpoint: &location.endpoint, UsePathStyle: true, Region: cmp.Or(config.Region, defaultRegion),
		Credentials:                 aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		DisableS3ExpressSessionAuth: new(true),
		Retryer:                     newRetryer(),
		APIOptions:                  []func(*middleware.Stack) error{removeAcceptEncoding},
		HTTPClient: &http.Client{
			Transport:     transport,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	})}, nil
}

// newRetryer repeats a request after a failure that S3 documents as transient. The request's context limits all attempts together.
func newRetryer() aws.Retryer {
	return retry.NewStandard(func(options *retry.StandardOptions) {
		options.MaxAttempts, options.RateLimiter = maxAttemptCount, ratelimit.None
		options.Backoff = retry.BackoffDelayerFunc(func(attemptCount int, _ error) (time.Duration, error) { return computeRetryDelay(attemptCount), nil })
		options.Retryables = append(options.Retryables, retry.IsErrorRetryableFunc(func(err error) aws.Ternary {
			return aws.BoolTernary(slices.Contains(transientStatusCodes, getStatusCode(err)))
		}))
	})
}

// computeRetryDelay returns a random delay after attemptCount failures, which doubles with each.
func computeRetryDelay(attemptCount int) time.Duration {
	delay := minRetryDelay << (attemptCount - 1)
	return delay + mathrand.N(delay)
}

// removeAcceptEncoding keeps that header out of the signature, because Google Cloud Storage changes it first. The transport asks for no compression.
func removeAcceptEncoding(stack *middleware.Stack) error {
	_, _ = stack.Finalize.Remove("DisableAcceptEncodingGzip") // An operation without it sends no such header.
	return nil
}

// SetDialer makes dial open every connection, so that a server can charge them to its budget. Call it before the first request.
func (s *Storage) SetDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	s.transport.DialContext = dial
}

// CloseIdleConnections closes the connections that are kept for later requests.
func (s *Storage) CloseIdleConnections() { s.transport.CloseIdleConnections() }

func computeTimeout(byteCount int64) time.Duration {
	return requestTimeout + time.Duration(byteCount/minTransferRate)*time.Second
}

// Create implements changelog.Storage. The first call refuses a bucket with ErrUnconditional.
func (s *Storage) Create(ctx context.Context, name string, data []byte) error {
	if err := s.checkConditionalWrites(ctx); err != nil {
		return err
	}
	// A hidden repetition of this PUT would hide that its outcome is unknown.
	err := s.putIfAbsent(ctx, name, data, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	if err != nil && !isRefused(err) {
		return fmt.Errorf("%w: %w", changelog.ErrUnknownOutcome, err)
	}
	return err
}

// checkConditionalWrites creates an object twice. Its name is random, because some servers are slow on a contended one.
func (s *Storage) checkConditionalWrites(ctx context.Context) error {
	if s.isChecked.Load() {
		return nil
	}
	probeName := "probes/" + rand.Text()
	var err error
	for attemptCount := 0; attemptCount < 2 && err == nil; attemptCount++ {
		err = s.putIfAbsent(ctx, probeName, fmt.Appendf(nil, "probe %d\n", attemptCount))
	}
	if err == nil || errors.Is(err, fs.ErrExist) {
		_ = s.Delete(ctx, probeName) // A leftover is harmless.
	}
	switch {
	case err == nil || getStatusCode(err) == http.StatusNotImplemented:
		return fmt.Errorf("%v: %w", s, ErrUnconditional)
	case !errors.Is(err, fs.ErrExist):
		return err
	}
	s.isChecked.Store(true)
	return nil
}

func (s *Storage) putIfAbsent(ctx context.Context, name string, data []byte, options ...func(*s3.Options)) error {
	ctx, cancel := context.WithTimeout(ctx, computeTimeout(int64(len(data))))
	defer cancel()
	_, err := s.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &s.bucket, Key: new(s.prefix + name), Body: bytes.NewReader(data), IfNoneMatch: new("*")}, options...)
	if getStatusCode(err) == http.StatusPreconditionFailed {
		err = fs.ErrExist
	}
	return s.wrapError("create", name, err)
}

// isRefused reports whether a PUT that failed with err has certainly stored nothing. Statuses 409 and 429 ask for a
// repetition, and a gateway can answer 408 after it has forwarded the request.
func isRefused(err error) bool {
	if network, isNetwork := errors.AsType[*net.OpError](err); isNetwork && network.Op == "dial" {
		return true
	}
	code := getStatusCode(err)
	isRejected := code >= http.StatusMultipleChoices && code < http.StatusInternalServerError && !slices.Contains(transientStatusCodes, code)
	return isRejected || errors.Is(err, fs.ErrExist)
}

// getStatusCode returns 0 unless err has an HTTP response.
func getStatusCode(err error) int {
	if response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse {
		return response.HTTPStatusCode()
	}
	return 0
}

func (s *Storage) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %v/%s: %w", operation, s, name, requestError{err})
}

// requestError has only the cause of a failure as its text. That of the SDK has the ID of the request, and so never repeats.
type requestError struct{ error }

func (e requestError) Unwrap() error { return e.error }

func (e requestError) Error() string {
	if refusal, isRefusal := errors.AsType[smithy.APIError](e.error); isRefusal {
		return strings.TrimSuffix(refusal.ErrorCode()+": "+refusal.ErrorMessage(), ": ")
	}
	if failure, isUnanswered := errors.AsType[*url.Error](e.error); isUnanswered {
		return failure.Err.Error()
	}
	return e.error.Error()
}

// Read implements changelog.Storage. A missing bucket is not fs.ErrNotExist, so it never passes for an empty log.
func (s *Storage) Read(ctx context.Context, name string, sizeLimit int64) ([]byte, error) {
	var data bytes.Buffer
	if _, err := s.CopyObject(ctx, name, "", sizeLimit+1, &data); err != nil {
		return nil, err
	}
	if int64(data.Len()) > sizeLimit {
		return nil, s.wrapError("read", name, fmt.Errorf("it has more than the limit of %d bytes", sizeLimit))
	}
	return data.Bytes(), nil
}

// List implements changelog.Storage.
func (s *Storage) List(ctx context.Context, directory string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	pages := s3.NewListObjectsV2Paginator(s.client, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: new(s.prefix + directory + "/"), Delimiter: new("/")})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, s.wrapError("list", directory, err)
		}
		for _, object := range page.Contents {
			names = append(names, strings.TrimPrefix(aws.ToString(object.Key), s.prefix))
		}
	}
	return names, nil
}

// Delete implements changelog.Storage. It names the object's only version, which a bucket with versioning would otherwise keep.
func (s *Storage) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	object, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.bucket, Key: new(s.prefix + name)})
	if err == nil {
		_, err = s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: new(s.prefix + name), VersionId: object.VersionId})
	}
	if getStatusCode(err) == http.StatusNotFound {
		return nil
	}
	return s.wrapError("delete", name, err)
}
