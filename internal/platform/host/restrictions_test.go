package host

import (
	"strings"
	"testing"
)

func TestRestrictionsSurviveTheEnvironment(t *testing.T) {
	for _, expected := range []Restrictions{{IsPortable: true, ForcesQUIC: true}, {IsPortable: true}, {ForcesQUIC: true}, {}} {
		for _, entry := range expected.FormatEnvironment() {
			name, value, _ := strings.Cut(entry, "=")
			t.Setenv(name, value)
		}
		if actual := ReadRestrictions(); actual != expected {
			t.Errorf("actual %+v, expected %+v", actual, expected)
		}
	}
}
