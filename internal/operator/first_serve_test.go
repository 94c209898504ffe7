package operator_test

import (
	"os"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
)

func TestOnlyTheOriginalDirectoryHasAFirstServe(t *testing.T) {
	original, restored := operatortest.InitDirectory(t), &operator.Directory{Path: t.TempDir()}
	if err := os.CopyFS(restored.Path, os.DirFS(original.Path)); err != nil {
		t.Fatal(err)
	}
	if actual := [3]bool{restored.ClaimFirstServe(), original.ClaimFirstServe(), original.ClaimFirstServe()}; actual != [3]bool{false, true, false} {
		t.Errorf("actual results %v for the copy and twice for the original, expected only the second", actual)
	}
}
