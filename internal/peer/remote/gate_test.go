package remote

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/bcrypt"
)

const testPassword = "Amélie at home"

// newTestGate has the cheapest hash, since the race detector slows bcrypt.
func newTestGate(t *testing.T) *Gate {
	directory := t.TempDir()
	hash, err := bcrypt.GenerateFromPassword([]byte(testPassword), bcrypt.MinCost)
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, hashFileName), hash, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return NewGate(directory, "NAS.example.org")
}

func sendLogin(gate *Gate, client, host, origin, password string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strconv.Quote(password))), httptest.NewRecorder()
	request.RemoteAddr, request.Host = client+":50000", host
	request.Header.Set("Origin", origin)
	gate.Protect(http.HandlerFunc(gate.ServeLogin)).ServeHTTP(response, request)
	return response
}

func TestLoginNeedsThePasswordAPrivateAddressAndALocalName(t *testing.T) {
	for _, test := range []struct {
		client, host, origin, password string
		expectedCode                   int
	}{
		{"192.168.1.5", "192.168.1.2:7450", "http://192.168.1.2:7450", testPassword, 200},
		{"[fe80::1%eth0]", "[fe80::2]:7450", "", testPassword, 200},
		{"[::ffff:10.0.0.5]", "Pi.LOCAL.:7450", "", " Ame\u0301lie at home\n", 200},
		{"100.100.1.1", "nas", "", testPassword, 200},
		{"127.0.0.1", "nas.example.org", "https://nas.example.org", testPassword, 200},
		{"192.168.1.5", "nas", "", "", 401},
		{"192.168.1.5", "nas", "", strings.ToLower(testPassword), 401},
		{"192.168.1.5", "nas", "", strings.Repeat("a", maxLoginSize), 400},
		{"203.0.113.5", "nas", "", testPassword, 403},
		{"[2001:db8::5]", "nas", "", testPassword, 403},
		{"192.168.1.5", "rebound.example.org:7450", "", testPassword, 403},
		{"192.168.1.5", "nas.local.example.org", "", testPassword, 403},
		{"192.168.1.5", "nas:7450", "http://other.example.org", testPassword, 403},
		{"192.168.1.5", "nas:7450", "http://nas:8080", testPassword, 403},
	} {
		gate := newTestGate(t)
		tokens, _ := gate.ReadTokens()
		response := sendLogin(gate, test.client, test.host, test.origin, test.password)
		if hasToken := strings.Contains(response.Body.String(), tokens.API); response.Code != test.expectedCode || hasToken != (test.expectedCode == 200) {
			t.Errorf("%.120v: actual status %d with %q", fmt.Sprint(test), response.Code, response.Body)
		}
	}
}

func TestLoginsAreLimitedForEachAddressAndInAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newTestGate(t)
		countChecked := func(getClient func(index int) string) (checkedCount int) {
			for index := range 100 {
				if sendLogin(gate, getClient(index), "nas", "", "wrong").Code != http.StatusTooManyRequests {
					checkedCount++
				}
			}
			return checkedCount
		}
		if actual := countChecked(func(int) string { return "10.0.0.1" }); actual != clientLoginBurst {
			t.Errorf("one address: actual %d attempts, expected %d", actual, clientLoginBurst)
		}
		if actual, expected := countChecked(func(index int) string { return fmt.Sprint("10.0.1.", index) }), totalLoginBurst-clientLoginBurst; actual != expected {
			t.Errorf("other addresses: actual %d attempts, expected %d", actual, expected)
		}
		time.Sleep(time.Minute - time.Second)
		if actual := countChecked(func(int) string { return "10.0.0.1" }); actual != 0 {
			t.Errorf("one address: actual %d more attempts within the minute, expected none", actual)
		}
		time.Sleep(2 * time.Second)
		if actual := sendLogin(gate, "10.0.0.1", "nas", "", testPassword).Code; actual != http.StatusOK {
			t.Errorf("after the interval: actual status %d, expected 200", actual)
		}
	})
}

func TestNobodyIsAdmittedWithoutAReadablePassword(t *testing.T) {
	gate := newTestGate(t)
	if err := os.WriteFile(filepath.Join(gate.profileDirectory, hashFileName), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	_, areValid := gate.ReadTokens()
	if actual := sendLogin(gate, "10.0.0.1", "nas", "", "").Code; areValid || actual != http.StatusServiceUnavailable {
		t.Errorf("actual status %d and valid tokens %t, expected 503 and none", actual, areValid)
	}
}

func TestFirstPasswordIsGeneratedOnceAndOnlyItsHashIsStored(t *testing.T) {
	directory := t.TempDir()
	password, err := EnsurePassword(directory)
	hash, _ := readHash(directory)
	if err != nil || len(password) < minPasswordLength || len(hash) == 0 || strings.Contains(string(hash), password) {
		t.Errorf("actual password %q, file %q and error %v, expected a password and its hash", password, hash, err)
	}
	if again, err := EnsurePassword(directory); again != "" || err != nil {
		t.Errorf("second call: actual %q, %v, expected neither", again, err)
	}
}
