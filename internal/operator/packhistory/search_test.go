package packhistory_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/publish"
	"pollen/internal/protocol/manifest"
)

func computeDigests(t *testing.T, contents string) []manifest.Digest {
	digest, err := manifest.ComputeDigest(strings.NewReader(contents), int64(len(contents)))
	operatortest.RequireNoError(t, err)
	return []manifest.Digest{digest}
}

func TestNumbersThatARecoverySkipsAreNoLostVersions(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	index := packhistory.NewIndex(directory)
	for _, step := range []string{"recover", "publish Jury Moth=A", "publish Day Tide=B", "recover", "publish Day Tide=C", "publish Day Tide=C", "publish Jury Salt=A"} {
		if step == "recover" {
			operatortest.RequireNoError(t, operatortest.RecoverAt(directory, time.Now().Add(time.Duration(directory.Catalog().RecoveryCount)*time.Hour)))
			continue
		}
		if operatortest.RunTakedownStep(t, directory, step); !slices.Equal(index.FindFiles(computeDigests(t, "A")).PackNames, []string{"Jury"}) {
			t.Fatalf("after %q: actual %+v, expected the pack Jury", step, index.FindFiles(computeDigests(t, "A")))
		}
	}
	if actual, expected := index.FindFiles(computeDigests(t, "A")).Paths, []string{"Jury/Moth", "Jury/Salt"}; !slices.Equal(actual, expected) {
		t.Errorf("actual paths %q, expected %q", actual, expected)
	}
	operatortest.RunTakedownStep(t, directory, "publish Day Tide=B")
	actual, err := packhistory.FindRequirement(directory, directory.Catalog().NewestVersion(), nil)
	if expected := directory.State().ListPackVersions()[1:2]; err != nil || !slices.Equal(actual.SufficientVersions, expected) {
		t.Errorf("actual requirement %+v and error %v, expected the sufficient versions %v", actual, err, expected)
	}
}

func TestVersionThatARecoveryHasLostMayHaveAnyFile(t *testing.T) {
	original := operatortest.InitDirectory(t)
	operatortest.RunTakedownStep(t, original, "publish Jury Moth=A")
	backup := operatortest.CopyDirectory(t, original)
	operatortest.RunTakedownStep(t, original, "publish Day Moth=A")
	operatortest.RecoverFrom(t, backup, original)
	index := packhistory.NewIndex(backup)
	for _, step := range []string{"publish Jury Moth=A", "publish Day Tide=B", "publish Day Tide=C"} {
		operatortest.RunTakedownStep(t, backup, step)
		if actual := index.FindFiles(computeDigests(t, "A")); !reflect.DeepEqual(actual, packhistory.Files{Paths: []string{"Jury/Moth"}}) {
			t.Errorf("after %q: actual %+v, expected the known path and no pack", step, actual)
		}
	}
}

func TestRecordWithoutItsPredecessorFollowsOnlyAWholeLog(t *testing.T) {
	for _, hasLostVersion := range []bool{false, true} {
		original := operatortest.InitDirectory(t)
		operatortest.RunTakedownStep(t, original, "publish Jury Moth=A")
		backup := operatortest.CopyDirectory(t, original)
		if hasLostVersion {
			operatortest.RunTakedownStep(t, original, "publish Day Moth=A")
		}
		operatortest.RecoverFrom(t, backup, original)
		operatortest.RunTakedownStep(t, backup, "publish Day Tide=B")
		record, err := backup.ReadPackRecord(backup.Catalog().NewestVersion())
		record.PreviousVersion = nil // as 0.5.0 writes it
		operatortest.RequireNoError(t, errors.Join(err, operatortest.StorePackRecord(backup, record)))
		for recoveryCount := 1; recoveryCount <= 2; recoveryCount++ {
			if actual := packhistory.NewIndex(backup).FindFiles(computeDigests(t, "A")); (actual.PackNames == nil) != hasLostVersion {
				t.Errorf("hasLostVersion %t, %d recoveries: actual %+v, expected a pack only without a lost version", hasLostVersion, recoveryCount, actual)
			}
			operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now().Add(time.Hour)))
		}
	}
}

func TestSearchDecodesNoVersionTwice(t *testing.T) {
	const fileCount = 100
	directory, files := operatortest.InitDirectory(t), operatortest.SourceFiles{}
	for index := range fileCount {
		files[fmt.Sprint(index)] = fmt.Sprint(index)
	}
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, files)
	index, digests := packhistory.NewIndex(directory), computeDigests(t, "7")
	if actual := testing.AllocsPerRun(10, func() { index.FindFiles(digests) }); actual >= fileCount/2 {
		t.Errorf("a search allocates %v times, expected fewer than the %d paths of a table take", actual, fileCount)
	}
}
