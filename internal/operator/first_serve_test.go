package operator_test

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/protocol/identity"
)

func TestOnlyTheOriginalDirectoryHasAFirstStart(t *testing.T) {
	original, restored := operatortest.InitDirectory(t), &operator.Directory{Path: t.TempDir()}
	if err := os.CopyFS(restored.Path, os.DirFS(original.Path)); err != nil {
		t.Fatal(err)
	}
	actual := [4]bool{restored.ClaimFirstStart("a"), original.ClaimFirstStart("a"), original.ClaimFirstStart("a"), original.ClaimFirstStart("b")}
	if actual != [4]bool{false, true, false, true} {
		t.Errorf("actual results %v for the copy, twice for the original and for another coordinator, expected the second and the last", actual)
	}
}

func TestIssuedKeysHaveAFirstStartUntilTheCoordinatorHasAnswered(t *testing.T) {
	original := operatortest.InitDirectory(t)
	address := original.Catalog().Coordinators[0]
	for _, expected := range []bool{true, false} {
		server := &operator.Directory{Path: t.TempDir()}
		if err := original.IssueServerKeys("a.example.org", []identity.Role{identity.RoleCoordinator}, filepath.Join(server.Path, "keys")); err != nil {
			t.Fatal(err)
		}
		if actual := [2]bool{server.ClaimFirstStart(address), server.ClaimFirstStart(address)}; actual != [2]bool{expected, false} {
			t.Errorf("actual results %v of two starts, expected %t and false", actual, expected)
		}
		original.RecordStartedCoordinator(address)
	}
}

func TestDirectoryOfAnEarlierReleaseHasAFirstStartOnlyForANewCoordinator(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	if err := os.Remove(filepath.Join(directory.Path, operator.PrivateDirectoryName, "original-1")); err != nil {
		t.Fatal(err)
	}
	directory.RecordStartedCoordinator("removed.example.org:7400")
	if actual := [2]bool{directory.ClaimFirstStart(directory.Catalog().Coordinators[0]), directory.ClaimFirstStart("b")}; actual != [2]bool{false, true} {
		t.Errorf("actual results %v for the listed coordinator and a new one, expected only the second", actual)
	}
}
