package main

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/peer"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/freeport"
	"pollen/internal/testbed/localswarm"
)

// shopServer is a process of "pollen shop serve" with TLS.
type shopServer struct {
	*localswarm.Process
	swarm          *localswarm.Swarm
	t              testing.TB
	address, token string
	arguments      []string
	client         *http.Client
}

// newShopServer takes the certificate of the package httptest, which is valid for loopback.
func newShopServer(t testing.TB, swarm *localswarm.Swarm, path string) *shopServer {
	source, directory := httptest.NewTLSServer(nil), t.TempDir()
	source.Close()
	privateKey, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	requireNoError(t, err)
	certificatePath, keyPath := filepath.Join(directory, "certificate.pem"), filepath.Join(directory, "key.pem")
	requireNoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}), 0o600))
	requireNoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: privateKey}), 0o600))
	addresses, err := freeport.FindLoopbackAddresses(1)
	requireNoError(t, err)
	key, err := operator.LoadShopKey(path)
	requireNoError(t, err)
	source.Client().Transport.(*http.Transport).MaxIdleConnsPerHost = 100
	t.Cleanup(source.Client().CloseIdleConnections)
	return &shopServer{
		swarm: swarm, t: t, address: addresses[0], token: key.Token(), client: source.Client(),
		arguments: []string{"shop", "serve", path, "--listen", addresses[0], "--tls-certificate", certificatePath, "--tls-key", keyPath},
	}
}

func (s *shopServer) start() {
	s.t.Helper()
	var err error
	s.Process, err = s.swarm.Start("shop-"+s.address[strings.LastIndex(s.address, ":")+1:], s.arguments...)
	requireNoError(s.t, err)
	requireNoError(s.t, localswarm.WaitUntil(s.t.Context(), func() (bool, error) { return s.sendRequest(time.Second, "", "", "").status != 0, s.Err() }))
}

// shopAnswer has status 0 if there was none.
type shopAnswer struct {
	status      int
	text        string
	Code        string            `json:"code"`
	Member      identity.MemberID `json:"member"`
	Invitation  string            `json:"invitation"`
	IsNew       bool              `json:"is_new"`
	Members     json.RawMessage   `json:"members"`
	Invitations []shopAnswer      `json:"invitations"`
}

// sendRequest sends a GET if body is empty.
func (s *shopServer) sendRequest(timeout time.Duration, key, path, body string) (answer shopAnswer) {
	method, client := http.MethodPost, *s.client
	if client.Timeout = timeout; body == "" {
		method = http.MethodGet
	}
	request, _ := http.NewRequestWithContext(s.t.Context(), method, "https://"+s.address+"/v1/"+path, strings.NewReader(body)) // The URL is valid.
	request.Header = http.Header{"Authorization": {"Bearer " + s.token}, "Idempotency-Key": {key}}
	response, err := client.Do(request)
	if err != nil {
		return answer
	}
	defer response.Body.Close()
	if text, err := io.ReadAll(response.Body); err == nil && json.Unmarshal(text, &answer) == nil {
		answer.status, answer.text = response.StatusCode, string(text)
	}
	return answer
}

func (s *shopServer) requireSuccess(path, body string) shopAnswer {
	s.t.Helper()
	answer := s.sendRequest(testTimeout, path+body, path, body)
	if answer.status != http.StatusOK {
		s.t.Fatalf("%s %s: actual status %d with %s, expected 200\n%s", path, body, answer.status, answer.text, s.ReadLogTail())
	}
	return answer
}

// sellTicket returns a member of s that has not been started.
func (s *testSwarm) sellTicket(shop *shopServer, address string) *localswarm.Member {
	s.t.Helper()
	sale, directory := shop.requireSuccess("invitations", fmt.Sprintf(`{"email": %q}`, address)), s.t.TempDir()
	member := &localswarm.Member{ID: sale.Member, InvitationPath: filepath.Join(directory, "invitation"), OutputDirectory: filepath.Join(directory, address)}
	requireNoError(s.t, os.WriteFile(member.InvitationPath, []byte(sale.Invitation), 0o600))
	s.Members = append(s.Members, member)
	return member
}

func TestBuyersGetTheirPacksUntilTheShopRevokesThem(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e5, 1)
	path := s.Operator.Path
	runCommand(t, exitSuccess, "group", path, "#1", "--name", "jury")
	s.publishNamedPack("Screeners", filepath.Dir(writeAddressList(t, "film")), "--group", "jury")
	if output := runCommand(t, exitSuccess, "shop", "issue-key", path); !regexp.MustCompile(`(?m)^pollen-shop-[0-9a-f]{64}$`).MatchString(output) {
		t.Errorf("actual output %q, expected a token", output)
	}
	shop := newShopServer(t, s.Swarm, path)
	shop.start()
	juror, refunded := s.sellTicket(shop, "juror@example.org"), s.sellTicket(shop, "refunded@example.org")
	if output := runCommand(t, exitSuccess, "lookup", path, "juror@example.org"); !strings.Contains(output, shop.requireSuccess("invitations", `{"email": "juror@example.org"}`).Invitation) {
		t.Errorf("actual output %q of lookup, expected the buyer's invitation", output)
	}
	s.startMembers(s.Members[1:])
	s.waitUntil("both buyers are complete", func() bool { return juror.ReadStatus().IsComplete() && refunded.ReadStatus().IsComplete() })

	shop.requireSuccess("group-changes", `{"email": "juror@example.org", "add": ["jury"]}`)
	shop.requireSuccess("revocations", `{"email": "refunded@example.org"}`)
	hasScreeners := func(member *localswarm.Member) bool {
		names, _ := filepath.Glob(filepath.Join(member.OutputDirectory, "Screeners", "*.csv")) // The pattern is valid.
		return len(names) > 0
	}
	s.waitUntil("the juror has the jury's pack", func() bool { return hasScreeners(juror) })
	s.waitUntil("the refunded buyer learns of it", func() bool { return strings.Contains(refunded.Process.ReadLog(), peer.ErrRevoked.Error()) })

	late, stolen := s.sellTicket(shop, "late@example.org"), s.sellTicket(shop, "stolen@example.org")
	runCommand(t, exitSuccess, "shop", "revoke-key", path)
	if answer := shop.sendRequest(testTimeout, "key", "invitations", `{"email": "thief@example.org"}`); answer.status != http.StatusUnauthorized {
		t.Errorf("actual answer %s to a revoked token, expected status 401", answer.text)
	}
	s.completeMembers([]*localswarm.Member{late})
	runCommand(t, exitSuccess, "shop", "revoke-key", path, "--invitations")
	s.startMembers([]*localswarm.Member{stolen})
	s.waitUntil("the member with a refused invitation learns of it", func() bool { return strings.Contains(stolen.Process.ReadLog(), peer.ErrRevoked.Error()) })
	if hasScreeners(refunded) || s.countFetchedPieces(stolen) > 0 {
		t.Error("a member has got what is not for it")
	}
}

func TestShopRefusesToStartWithoutWhatItNeeds(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "festival")
	runCommand(t, exitSuccess, "init", path)
	for expected, arguments := range map[string][]string{
		"issue-key":         {"serve", path},
		"--tls-certificate": {"serve", path, "--listen", ":7443"},
		"absent.pem":        {"serve", path, "--tls-certificate", "absent.pem", "--tls-key", "absent.pem"},
		"no shop key":       {"revoke-key", path},
	} {
		if output := runCommand(t, exitFailure, append([]string{"shop"}, arguments...)...); !strings.Contains(output, expected) {
			t.Errorf("pollen shop %q: actual output %q, expected %q", arguments, output, expected)
		}
	}
}

// A server follows the longer branch, so a revocation in the shop's own would have no effect.
func TestShopOnARestoredDiskStopsWhenAServerShowsWhatItHasLost(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e5, 1)
	runCommand(t, exitSuccess, "shop", "issue-key", s.Operator.Path)
	logPath, statePath, sparePath := filepath.Join(s.Operator.Path, "log"), filepath.Join(s.Operator.Path, "state"), t.TempDir()
	requireNoError(t, os.CopyFS(filepath.Join(sparePath, "log"), os.DirFS(logPath)))
	shop := newShopServer(t, s.Swarm, s.Operator.Path)
	shop.start()
	sales := map[string]identity.MemberID{"a@example.org": s.sellTicket(shop, "a@example.org").ID, "b@example.org": s.sellTicket(shop, "b@example.org").ID}
	shop.Kill()
	s.Server.Stop()
	requireNoError(t, errors.Join(os.RemoveAll(logPath), os.Rename(filepath.Join(sparePath, "log"), logPath), os.Rename(statePath, filepath.Join(sparePath, "state"))))
	shop.start()
	sales["c@example.org"] = s.sellTicket(shop, "c@example.org").ID
	requireNoError(t, os.Rename(filepath.Join(sparePath, "state"), statePath))
	requireNoError(t, s.StartServer(t.Context()))
	s.waitUntil("the shop refuses", func() bool { return shop.sendRequest(testTimeout, "", "members?member=1", "").Code == "log_outdated" })
	runCommand(t, exitSuccess, "recover", s.Operator.Path)
	for address, expected := range sales {
		if actual := s.sellTicket(shop, address).ID; actual != expected {
			t.Errorf("actual member %d for %s after the recovery, expected %d", actual, address, expected)
		}
	}
}
