package roster_test

import (
	"strings"
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
)

func TestBareNumberIsRefusedAfterEveryAddressIsErased(t *testing.T) {
	for _, label := range []string{"a@example.org", ""} {
		directory := operatortest.InitDirectory(t)
		if _, err := operatortest.RegisterLabels(directory, []string{label, ""}); err != nil {
			t.Fatal(err)
		}
		if _, err := operatortest.ChangeAddress(directory, "#1", ""); err != nil {
			t.Fatal(err)
		}
		_, replaceErr := operatortest.ReplaceMembers(directory, roster.Reference("1"), false)
		_, revokeErr := roster.Revoke(directory, "2")
		for _, err := range []error{replaceErr, revokeErr} {
			if (err == nil) != (label == "") || err != nil && !strings.Contains(err.Error(), "may be a number of your own") {
				t.Errorf("erased label %q: actual error %v, expected a refusal only if a member had a label", label, err)
			}
		}
		if _, err := roster.Revoke(directory, "#2"); err != nil {
			t.Errorf("erased label %q: %v", label, err)
		}
	}
}
