// Package remote admits other computers in the home to the member's page, by a password.
//
// A login exchanges the password for tokens, which the page sends explicitly. There is no cookie, so another
// web page cannot use a session, and another service of the same host receives none. The tokens end with
// the process or the password. Only the password's hash is stored. Nothing is encrypted in transit.
//
// A Gate is safe for concurrent use.
package remote

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/crypto/bcrypt"
	"golang.org/x/time/rate"

	"pollen/internal/platform/keyedlimit"
	"pollen/internal/platform/page"
)

// Limits of logins: for each address, and for all together, since a device can take many addresses.
const (
	clientLoginBurst    = 5  // in any clientLoginInterval
	clientLoginInterval = 60 // seconds
	totalLoginBurst     = 20
	totalLoginInterval  = 3 // seconds

	maxLoginSize = 4 << 10
)

// localDomains are reserved for, or commonly used in, a home, so that no web page's own name is below one.
var localDomains = []string{".local", ".home.arpa", ".internal", ".lan"}

// sharedAddresses is the range of RFC 6598, which VPNs such as Tailscale use.
var sharedAddresses = netip.MustParsePrefix("100.64.0.0/10")

// Tokens are the secrets of a session. Player is apart from API, because it is pasted into other programs.
type Tokens struct{ API, Player string }

// Gate guards one profile.
type Gate struct {
	profileDirectory string
	hostName         string
	secret           string
	clientLogins     *keyedlimit.Limiter[loginSlot]
	totalLogins      *rate.Limiter
}

// NewGate returns a Gate that also answers under hostName, which may be empty.
func NewGate(profileDirectory, hostName string) *Gate {
	return &Gate{
		profileDirectory: profileDirectory, hostName: hostName, secret: rand.Text(),
		clientLogins: keyedlimit.New[loginSlot](1.0/clientLoginInterval, 1),
		totalLogins:  rate.NewLimiter(1.0/totalLoginInterval, totalLoginBurst),
	}
}

// Protect passes to next the requests from a private address, for a local host name, that no other web page
// has made to change something. next must still require the Tokens for all but static files and ServeLogin.
func (g *Gate) Protect(next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(page.Guard{}.Protect(next))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		client := getClientAddress(request)
		switch {
		case !client.IsPrivate() && !client.IsLoopback() && !client.IsLinkLocalUnicast() && !sharedAddresses.Contains(client):
			http.Error(response, fmt.Sprintf("this page is not encrypted, so it answers only private addresses, and yours is %v; use a VPN or an SSH tunnel", client), http.StatusForbidden)
		case !g.isOwnHost(request.Host):
			http.Error(response, fmt.Sprintf("the host is %.80q; use this computer's IP address, or start Pollen with --page-host and that name", request.Host), http.StatusForbidden)
		default:
			next.ServeHTTP(response, page.MarkAdmitted(request))
		}
	})
}

func getClientAddress(request *http.Request) netip.Addr {
	client, _ := netip.ParseAddrPort(request.RemoteAddr) // The zero value is not private.
	return client.Addr().Unmap()
}

// isOwnHost refuses the names by which DNS rebinding would let a web page try passwords.
func (g *Gate) isOwnHost(address string) bool {
	host := strings.ToLower(strings.TrimSuffix((&url.URL{Host: address}).Hostname(), "."))
	if _, err := netip.ParseAddr(host); err == nil || !strings.Contains(host, ".") {
		return true
	}
	return slices.ContainsFunc(localDomains, func(domain string) bool { return strings.HasSuffix(host, domain) }) || strings.EqualFold(host, g.hostName)
}

// ReadTokens returns those of the current password. Without a readable one there are none.
func (g *Gate) ReadTokens() (tokens Tokens, areValid bool) {
	hash, err := readHash(g.profileDirectory)
	return g.deriveTokens(hash), err == nil
}

func (g *Gate) deriveTokens(hash []byte) Tokens {
	mac := hmac.New(sha256.New, []byte(g.secret))
	mac.Write(hash)
	digest := hex.EncodeToString(mac.Sum(nil))
	return Tokens{digest[:sha256.Size], digest[sha256.Size:]}
}

// loginSlot admits one login in clientLoginInterval. One bucket of clientLoginBurst tokens would admit almost twice as many in the first.
type loginSlot struct {
	client netip.Addr
	index  int
}

func (g *Gate) takeLoginSlot(client netip.Addr) bool {
	for index := range clientLoginBurst {
		if g.clientLogins.AllowEvent(loginSlot{client, index}) {
			return true
		}
	}
	return false
}

// ServeLogin takes the password as a JSON string, and answers with Tokens.API as one.
func (g *Gate) ServeLogin(response http.ResponseWriter, request *http.Request) {
	if !g.takeLoginSlot(getClientAddress(request)) || !g.totalLogins.Allow() {
		response.Header().Set("Retry-After", fmt.Sprint(clientLoginInterval))
		http.Error(response, fmt.Sprintf("too many attempts; wait up to %d seconds", clientLoginInterval), http.StatusTooManyRequests)
		return
	}
	var password string
	if err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxLoginSize)).Decode(&password); err != nil {
		http.Error(response, fmt.Sprintf("expected a JSON string of at most %d bytes", maxLoginSize), http.StatusBadRequest)
		return
	}
	normalized := normalizePassword(password)
	switch hash, err := readHash(g.profileDirectory); {
	case err != nil:
		http.Error(response, `no password can be read; set one with "pollen password" where Pollen runs`, http.StatusServiceUnavailable)
	case len(normalized) > MaxPasswordSize || bcrypt.CompareHashAndPassword(hash, normalized) != nil:
		http.Error(response, "the password is wrong", http.StatusUnauthorized)
	default:
		page.WriteJSON(response, g.deriveTokens(hash).API)
	}
}
