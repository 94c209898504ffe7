package takedown_test

import (
	"strings"
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/takedown"
)

func TestTakedownCoversExactlyTheNamedFiles(t *testing.T) {
	for steps, expected := range map[string]string{
		"publish one film=A trailer=B; later one; publish two trailer=B":                       "A",
		"publish one trailer=B; later one; publish two trailer=B; publish two film=C":          "B",
		"publish one film=A x=B; later one/film; publish one x=B; publish one film=C x=B":      "AC",
		"publish one film=A x=B; now one/film; publish one film=B x=C; now one/x":              "AC",
		"publish one film=A; later one; publish one cut=B":                                     "AB",
		"publish one film=A x=B; later one/film; publish one cut=A x=B; publish one cut=C x=B": "AC",
		"publish one film=A x=B; publish one film=C x=B; publish one cut=C x=B; now one/cut":   "AC",
		"publish one film=A x=B; publish one film=B x=A; now one/film":                         "B",
		"publish one film=A x=B; publish two film=A x=C; now one":                              "B",
		"publish one film=A x=B; publish two film=A x=C; now one; now two":                     "ABC",
		"publish one film=A x=B; publish two film=A x=C; later two; now one":                   "ABC",
		"publish one film=A x=B; publish two film=A x=C; now one; later two; cancel":           "C",
	} {
		directory := operatortest.InitDirectory(t)
		for step := range strings.SplitSeq(steps, ";") {
			operatortest.RunTakedownStep(t, directory, step)
		}
		if actual := operatortest.ListDeletedContents(directory); actual != expected {
			t.Errorf("%s: actual deleted contents %q, expected %q", steps, actual, expected)
		}
	}
}

func TestTakedownNeedsTheCurrentVersion(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.RunTakedownStep(t, directory, "publish one film=A")
	backup := operatortest.CopyDirectory(t, directory)
	operatortest.RunTakedownStep(t, directory, "publish one film=B")
	operatortest.RecoverFrom(t, backup, directory)
	_, err := takedown.NewPlan(backup, []string{"one/film"})
	operatortest.AssertErrorContains(t, err, "version 2 again")
}
