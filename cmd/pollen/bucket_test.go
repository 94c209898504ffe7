package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/operator"
)

func TestRefusedBucketChangesNothing(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	// It is empty, and confirms every write.
	unconditional := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && !request.URL.Query().Has("list-type") {
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	}))
	defer unconditional.Close()
	path, joinedPath := filepath.Join(t.TempDir(), "festival"), filepath.Join(t.TempDir(), "laptop")
	runCommand(t, exitSuccess, "init", path, "--address", findServerAddresses(t)[0])
	keyPath, url := filepath.Join(path, operator.PrivateDirectoryName, "operator.key"), unconditional.URL+"/pollen"
	for expected, arguments := range map[string][]string{
		"ignores If-None-Match": {path, url},
		"https://HOST/BUCKET":   {path, "s3://pollen"},
		"has no change log":     {joinedPath, url, "--key", keyPath},
		operator.ConfigFileName: {joinedPath, url, "--key", filepath.Join(path, operator.ConfigFileName)},
	} {
		assertContains(t, runCommand(t, exitFailure, append([]string{"bucket"}, arguments...)...), expected)
	}
	for _, absentPath := range []string{joinedPath, filepath.Join(path, operator.BucketFileName)} {
		if _, err := os.Stat(absentPath); err == nil {
			t.Errorf("a refused command has created %s", absentPath)
		}
	}
	runCommand(t, exitSuccess, "invite", path, "--count", "1")
}
