package shop

import (
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
)

func TestChangedOrErasedAddressIsNoStranger(t *testing.T) {
	f := newFixture(t)
	f.send("invitations", `{"email": "bob@example.org"}`)
	for former, address := range map[roster.Reference]string{"jury@example.org": "ann@example.org", "bob@example.org": ""} {
		_, err := operatortest.ChangeAddress(f.directory, former, address)
		requireNoError(t, err)
	}
	for _, step := range []struct{ path, body, expectedCode string }{
		{"invitations", `{"email": "Jury@example.org"}`, "former_address"},
		{"invitations", `{"email": "jury@example.org", "readmit": true}`, "former_address"},
		{"revocations", `{"email": "jury@example.org"}`, "former_address"},
		{"revocations", `{"email": "bob@example.org"}`, "unknown_member"},
		{"invitations", `{"email": "bob@example.org"}`, "former_address"},
		{"invitations", `{"email": "bob@example.org", "readmit": true}`, ""},
		{"revocations", `{"email": "bob@example.org"}`, ""},
		{"invitations", `{"email": "ann@example.org"}`, ""},
	} {
		if actual := f.send(step.path, step.body); actual.Code != step.expectedCode {
			t.Errorf("%s %s: actual %s, expected the code %q", step.path, step.body, actual.text, step.expectedCode)
		}
	}
}
