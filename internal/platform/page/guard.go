package page

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// Guard is a page's access policy. The zero value admits requests whose Host header is
// a loopback address, which stops other web pages from using DNS rebinding.
type Guard struct {
	// Password, if set, replaces that check with HTTP Basic authentication under any user name.
	Password string
	// ContentSources holds additional Content-Security-Policy directives.
	ContentSources string
}

// Protect sets the security headers and passes admitted requests to next.
func (g Guard) Protect(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; "+g.ContentSources)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		_, password, _ := request.BasicAuth()
		switch {
		case request.Context().Value(admittedKey{}) != nil:
			next.ServeHTTP(response, request)
		case g.Password == "" && !IsLoopback(request.Host):
			http.Error(response, "the Host header must name a loopback address", http.StatusForbidden)
		case g.Password != "" && !MatchesSecret(password, g.Password):
			header.Set("WWW-Authenticate", `Basic realm="Pollen", charset="UTF-8"`)
			http.Error(response, "the password is missing or wrong", http.StatusUnauthorized)
		default:
			next.ServeHTTP(response, request)
		}
	})
}

type admittedKey struct{}

// MarkAdmitted returns a request that every Guard admits. The caller must have checked a secret in it.
func MarkAdmitted(request *http.Request) *http.Request {
	return request.WithContext(context.WithValue(request.Context(), admittedKey{}, true))
}

// MatchesSecret compares digests, so that its duration reveals nothing about secret.
func MatchesSecret(supplied, secret string) bool {
	suppliedDigest, secretDigest := sha256.Sum256([]byte(supplied)), sha256.Sum256([]byte(secret))
	return subtle.ConstantTimeCompare(suppliedDigest[:], secretDigest[:]) == 1
}

// IsLoopback reports whether address, HOST or HOST:PORT, names this machine only.
func IsLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	parsed, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || (err == nil && parsed.IsLoopback())
}
