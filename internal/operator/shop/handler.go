package shop

import (
	"context"
	"crypto/subtle"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/operator"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

const (
	authorizationHeader = "Authorization"
	idempotencyHeader   = "Idempotency-Key"
	specificationPath   = "/v1/openapi.yaml"

	// maxRequestRate is in authenticated requests per second.
	maxRequestRate = 5000
	requestTimeout = 10 * time.Second
)

//go:embed openapi.yaml
var specification []byte

// Handler returns the API.
func (s *Service) Handler() http.Handler {
	mux, limiter := http.NewServeMux(), rate.NewLimiter(maxRequestRate, maxRequestRate)
	for _, served := range listOperations() {
		mux.HandleFunc(served.path, func(writer http.ResponseWriter, received *http.Request) {
			if received.Method != served.method {
				writer.Header().Set("Allow", served.method)
				writeAnswer(writer, nil, &apiError{http.StatusMethodNotAllowed, "unknown_operation", "", "expected the method " + served.method})
				return
			}
			key, err := s.authenticateRequest(received)
			var body any
			if err == nil && !limiter.Allow() {
				err = errTooMany
			} else if err == nil {
				body, err = s.answerRequest(served, key, received)
			}
			writeAnswer(writer, body, err)
		})
	}
	mux.HandleFunc("GET "+specificationPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/yaml")
		_, _ = writer.Write(specification) // The client may have left.
	})
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) { writeAnswer(writer, nil, errUnknownPath) })
	return mux
}

// authenticateRequest reads the key each time, so that a new one needs no restart. The batch checks that it is not revoked.
func (s *Service) authenticateRequest(received *http.Request) (*operator.ShopKey, error) {
	key, err := operator.LoadShopKey(s.config.Directory.Path)
	if err != nil {
		return nil, &apiError{http.StatusServiceUnavailable, "storage_unavailable", "", "this server cannot read its shop key"}
	}
	scheme, token, _ := strings.Cut(received.Header.Get(authorizationHeader), " ")
	if !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(strings.TrimSpace(token)), []byte(key.Token())) == 0 {
		return nil, errWrongToken
	}
	return key, nil
}

func (o *operation) readCall(received *http.Request) (c *call, err error) {
	var values map[string]json.RawMessage
	if o.isWrite() {
		body, readErr := io.ReadAll(io.LimitReader(received.Body, maxBodySize+1))
		switch {
		case len(body) > maxBodySize:
			err = errLargeBody
		case readErr != nil:
			err = newFieldError("", "read the body: %v", readErr)
		default:
			values, err = parseBody(body)
		}
	} else {
		values, err = parseQuery(received.URL.RawQuery)
	}
	c = &call{operation: o, outcomes: make(chan outcome, 1)}
	if err == nil {
		c.request, err = o.parseRequest(values)
	}
	if err == nil && o.isWrite() {
		c.identity, err = o.identifyRequest(c.request, received.Header)
	}
	return c, err
}

func (s *Service) answerRequest(served *operation, key *operator.ShopKey, received *http.Request) (any, error) {
	c, err := served.readCall(received)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(received.Context(), requestTimeout)
	defer cancel()
	c.key, c.abandoned, c.round = key, ctx.Done(), s.config.Servers.StartRound()
	select {
	case s.calls <- c:
	default:
		return nil, errTooMany
	}
	select {
	case <-ctx.Done():
		return nil, errTimeout
	case result := <-c.outcomes:
		if result.err != nil {
			return nil, result.err
		}
		if err := s.config.Servers.WaitForCopies(context.WithoutCancel(ctx), result.view.Chain); err != nil {
			return nil, newLogError(fmt.Errorf("%w: %w", changelog.ErrUnknownOutcome, err))
		}
		return served.formatBody(result, func(member identity.MemberID) string {
			return result.view.Catalog.Notice.FormatInvitation(key.Invite(member, result.view.Catalog.Coordinators).Encode())
		}), nil
	}
}

// writeAnswer writes err, which is nil or an *apiError, or else body.
func writeAnswer(writer http.ResponseWriter, body any, err error) {
	header, status := writer.Header(), http.StatusOK
	if refusal, isRefusal := errors.AsType[*apiError](err); isRefusal {
		body, status = refusal, refusal.status
	}
	switch status {
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		header.Set("Retry-After", "1")
	}
	header.Set("Content-Type", "application/json")
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // The client may have left.
}
