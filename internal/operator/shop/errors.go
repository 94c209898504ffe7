package shop

import (
	"errors"
	"fmt"
	"net/http"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
)

// apiError is the body of every answer but status 200.
type apiError struct {
	status  int
	Code    string `json:"code"`
	Field   string `json:"field,omitempty"`
	Message string `json:"message"`
}

func (e *apiError) Error() string { return e.Message }

const retryAdvice = "repeat the request with the same " + idempotencyHeader + ", here or at another server"

var (
	errWrongToken  = &apiError{http.StatusUnauthorized, "unauthorized", authorizationHeader, `expected "Bearer" and the token that "pollen shop issue-key" prints`}
	errRevokedKey  = &apiError{http.StatusUnauthorized, "unauthorized", authorizationHeader, "the operator has revoked this token"}
	errReusedKey   = &apiError{http.StatusUnprocessableEntity, "idempotency_key_reused", idempotencyHeader, "an earlier, different request has had this key"}
	errTooMany     = &apiError{http.StatusTooManyRequests, "too_many_requests", "", fmt.Sprintf("the limits are %d requests a second and %d at once", maxRequestRate, maxWaitingCount)}
	errLargeBody   = &apiError{http.StatusRequestEntityTooLarge, "body_too_large", "", fmt.Sprintf("the body has more than the limit of %d bytes", maxBodySize)}
	errUnknownPath = &apiError{http.StatusNotFound, "unknown_operation", "", "there is no such operation; see " + specificationPath}
	errTimeout     = &apiError{http.StatusServiceUnavailable, "outcome_unknown", "", fmt.Sprintf("the change log's storage has not answered within %v; %s", requestTimeout, retryAdvice)}
)

func newFieldError(field, format string, arguments ...any) *apiError {
	return &apiError{http.StatusBadRequest, "invalid_request", field, fmt.Sprintf(format, arguments...)}
}

func isLimit(err error) bool {
	return errors.Is(err, catalog.ErrTooLarge) || errors.Is(err, changelog.ErrFull)
}

// newLogError describes a failure of a whole batch.
func newLogError(err error) *apiError {
	switch {
	case errors.Is(err, changelog.ErrUnknownOutcome):
		return &apiError{http.StatusServiceUnavailable, "outcome_unknown", "", fmt.Sprintf("%v; %s", err, retryAdvice)}
	case isLimit(err):
		return &apiError{http.StatusConflict, "limit_reached", "", fmt.Sprintf(`%v; "pollen apply", or else smaller groups, may make room`, err)}
	case errors.Is(err, operator.ErrOutdated), errors.Is(err, operator.ErrCopied), errors.Is(err, changelog.ErrMoved):
		return &apiError{http.StatusServiceUnavailable, "log_outdated", "", err.Error()}
	default:
		return &apiError{http.StatusServiceUnavailable, "storage_unavailable", "", fmt.Sprintf("%v; %s", err, retryAdvice)}
	}
}

// describeRefusal returns err with the field of r that has caused it, or nil.
func (r request) describeRefusal(err error) error {
	if _, isDescribed := errors.AsType[*apiError](err); isDescribed || err == nil {
		return err
	}
	refusal := &apiError{http.StatusConflict, "limit_reached", fieldEmail, err.Error()}
	if r.Email == "" {
		refusal.Field = fieldMember
	}
	switch {
	case errors.Is(err, roster.ErrUnknownMember):
		refusal.status, refusal.Code = http.StatusNotFound, "unknown_member"
	case errors.Is(err, roster.ErrRevoked):
		refusal.Code, refusal.Message = "revoked", err.Error()+`; an invitation with "readmit": true admits its address again`
	case errors.Is(err, roster.ErrReplaced):
		refusal.Code = "replaced"
	case errors.Is(err, roster.ErrFormerAddress):
		refusal.Code = "former_address"
	}
	return refusal
}
