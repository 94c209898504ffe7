package bucket

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"testing"
)

// An origin's alert has this text, and the webhook takes another text for another alert.
func TestRepeatedFailureHasOneText(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Amz-Request-Id", rand.Text())
		http.Error(writer, "<Error><Code>AccessDenied</Code><Message>Access Denied.</Message></Error>", http.StatusForbidden)
	}))
	defer server.Close()
	storage, err := New(Config{URL: server.URL + "/films", AccessKeyID: "id", SecretAccessKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	_, err = storage.Read(t.Context(), "film", 1)
	if expected := "read " + server.URL + "/films/film: AccessDenied: Access Denied."; err == nil || err.Error() != expected || getStatusCode(err) != http.StatusForbidden {
		t.Errorf("actual error %v, expected %q with its status code", err, expected)
	}
}
