package ui

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"pollen/internal/peer/playback"
	"pollen/internal/platform/page"
)

const (
	memberRequestTimeout = 10 * time.Second
	// challengeProofPath answers its parameter challenge with the computeChallengeProof of each token of the server.
	challengeProofPath = "/challenge-proof"
)

// ErrNoAnswer means that the recorded address of a member is closed or silent, or belongs to another program.
var ErrNoAnswer = errors.New("the member does not answer")

var errUnproven = fmt.Errorf("%w: its address belongs to another program, or to an older version of Pollen, which you must restart", ErrNoAnswer)

// computeChallengeProof includes serverAddress, so that a program on another port cannot relay the challenge.
func computeChallengeProof(token, challenge string, serverAddress net.Addr) string {
	mac := hmac.New(sha256.New, []byte(token))
	fmt.Fprint(mac, serverAddress.String(), " ", challenge)
	return hex.EncodeToString(mac.Sum(nil))
}

func serveChallengeProofs(response http.ResponseWriter, request *http.Request, tokens ...string) {
	serverAddress := request.Context().Value(http.LocalAddrContextKey).(net.Addr)
	var proofs []string
	for _, token := range tokens {
		proofs = append(proofs, computeChallengeProof(token, request.FormValue("challenge"), serverAddress))
	}
	page.WriteJSON(response, proofs)
}

// memberClient is the only way in which a command calls a member. Any local user can take the port of a stopped
// member, so it sends a request only on a connection whose server has proved that it knows the request's token.
type memberClient struct {
	// baseURL is that of the page, whose fragment is the token, or that of the player, whose path is.
	baseURL *url.URL
	// skipsProof is for a request whose token and contents are of no use to another program.
	skipsProof bool
}

// refusalError is a member's answer with a status other than 200.
type refusalError struct {
	statusCode int
	text       string
}

func (e *refusalError) Error() string { return e.text }

func (e *refusalError) Is(target error) bool {
	return target == playback.ErrUnavailable && e.statusCode == http.StatusServiceUnavailable
}

// requestJSON decodes the answer into output, unless that is nil. target is an escaped path and query below baseURL.
func (c memberClient) requestJSON(ctx context.Context, method, target string, input, output any) error {
	ctx, cancel := context.WithTimeout(ctx, memberRequestTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", c.baseURL.Host)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoAnswer, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })() // It fails only for a closed connection.
	if !c.skipsProof {
		if err := verifyServer(conn, cmp.Or(c.baseURL.Fragment, c.baseURL.Path)); err != nil {
			return err
		}
	}
	encoded, _ := json.Marshal(input) // Callers pass plain values.
	body, err := exchangeHTTP(conn, method, strings.TrimSuffix(c.baseURL.Path, "/")+"/"+target, c.baseURL.Fragment, encoded)
	if err != nil || output == nil {
		return err
	}
	if err := json.Unmarshal(body, output); err != nil {
		return fmt.Errorf("read the member's answer: %w", err)
	}
	return nil
}

// callMethod calls a method of the page's or the player's API.
func (c memberClient) callMethod(ctx context.Context, name string, input, output any) error {
	return c.requestJSON(ctx, http.MethodPost, "api/"+name, input, output)
}

func verifyServer(conn net.Conn, token string) error {
	challenge := rand.Text()
	body, err := exchangeHTTP(conn, http.MethodGet, challengeProofPath+"?challenge="+challenge, "", nil)
	if errors.Is(err, ErrNoAnswer) {
		return err
	}
	var proofs []string
	if json.Unmarshal(body, &proofs) != nil || !slices.Contains(proofs, computeChallengeProof(token, challenge, conn.RemoteAddr())) {
		return errUnproven
	}
	return nil
}

// exchangeHTTP returns the body of one response. An http.Client would follow redirects, and could open another connection.
func exchangeHTTP(conn net.Conn, method, target, token string, input []byte) ([]byte, error) {
	request, err := http.NewRequest(method, "http://"+conn.RemoteAddr().String()+target, bytes.NewReader(input))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	var response *http.Response
	var body []byte
	if err = request.Write(conn); err == nil {
		response, err = http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxRequestSize)), request)
	}
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrNoAnswer, err)
	case response.StatusCode != http.StatusOK:
		return nil, &refusalError{response.StatusCode, strings.TrimSpace(string(body))}
	}
	return body, nil
}

// CallPlayer sends a request without a body to the member with playerURL. See memberClient.requestJSON for target and output.
func CallPlayer(ctx context.Context, playerURL, method, target string, output any) error {
	baseURL, err := url.Parse(playerURL)
	if err != nil {
		return err
	}
	return memberClient{baseURL: baseURL}.requestJSON(ctx, method, target, nil, output)
}
