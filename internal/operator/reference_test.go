package operator

import (
	"strings"
	"testing"
)

func TestBareNumberIsRefusedAfterEveryAddressIsErased(t *testing.T) {
	for _, label := range []string{"a@example.org", ""} {
		directory := initDirectory(t)
		if _, err := directory.RegisterLabels([]string{label, ""}); err != nil {
			t.Fatal(err)
		}
		if _, err := directory.ChangeAddress("#1", ""); err != nil {
			t.Fatal(err)
		}
		_, replaceErr := directory.ReplaceMembers(Reference("1"), false)
		_, revokeErr := directory.Revoke("2")
		for _, err := range []error{replaceErr, revokeErr} {
			if (err == nil) != (label == "") || err != nil && !strings.Contains(err.Error(), "may be a number of your own") {
				t.Errorf("erased label %q: actual error %v, expected a refusal only if a member had a label", label, err)
			}
		}
		if _, err := directory.Revoke("#2"); err != nil {
			t.Errorf("erased label %q: %v", label, err)
		}
	}
}
