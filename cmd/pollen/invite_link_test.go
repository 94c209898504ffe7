package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/operator"
)

// applyInvitationPage replaces the example in pollen.toml, and returns the output of "pollen apply".
func applyInvitationPage(t *testing.T, expectedCode int, path, pageURL string) string {
	t.Helper()
	configPath := filepath.Join(path, operator.ConfigFileName)
	text, err := os.ReadFile(configPath)
	requireNoError(t, err)
	changed := strings.Replace(string(text), `# invitation_page = "https://example.org/pollen/"`, "invitation_page = '"+pageURL+"'", 1)
	requireNoError(t, os.WriteFile(configPath, []byte(changed), 0o600))
	return runCommand(t, expectedCode, "apply", path)
}

func TestInvitationsAreLinksOnceThereIsAPage(t *testing.T) {
	t.Parallel()
	const pageURL = "https://example.org/get%20pollen/"
	swarm := startTestSwarm(t, 1e5, 1)
	path := swarm.Operator.Path
	plain, _ := runWithInput(t, exitSuccess, "", "invite", path, "ann@example.org")
	assertContains(t, applyInvitationPage(t, exitSuccess, path, pageURL), "Invitations are links to "+pageURL)
	expected := pageURL + "#" + plain

	if actual, _ := runWithInput(t, exitSuccess, "", "invite", path, "ann@example.org"); actual != expected {
		t.Errorf("invite: actual %q, expected %q", actual, expected)
	}
	list, _ := runWithInput(t, exitSuccess, "email\nann@example.org\n", "invite", path, "-")
	assertContains(t, list, "ann@example.org,2,"+expected)
	if actual, _ := runWithInput(t, exitSuccess, list, "invite", path, "-"); actual != list {
		t.Errorf("invite of its own output: actual %q, expected %q", actual, list)
	}
	runCommand(t, exitSuccess, "shop", "issue-key", path)
	shop := newShopServer(t, swarm.Swarm, path)
	shop.start()
	if actual := shop.requireSuccess("invitations", `{"email": "bo@example.org"}`).Invitation; !strings.HasPrefix(actual, pageURL+"#pollen1") {
		t.Errorf("shop: actual %q, expected a link to %s", actual, pageURL)
	}
}

func TestInvitationPageMustSurviveMail(t *testing.T) {
	t.Parallel()
	for _, pageURL := range []string{"http://example.org/", "https://example.org/#a", "https://example.org/a b", `https://example.org/"><b>`, "https://example.org/%"} {
		assertContains(t, applyInvitationPage(t, exitFailure, initUnservedDirectory(t), pageURL), "invitation_page is")
	}
}
