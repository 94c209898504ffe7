package operator

import (
	"strconv"
	"testing"

	"pollen/internal/protocol/catalog"
)

func newHeldPack(name string) PackOptions { return PackOptions{Name: name, Embargoes: []string{"*"}} }

func TestLostRecordBlocksNoUnrelatedHeldPack(t *testing.T) {
	directory := recoverWithoutRecord(t)
	expectEscapes(t, directory, newHeldPack("Day 2"), sourceFiles{"Moth": "B"})
	expectEscapes(t, directory, PackOptions{Name: "Day 2"}, sourceFiles{"Moth": "new cut", "copy": "A"}, "copy")
	expectEscapes(t, directory, PackOptions{Name: "Dat 1"}, sourceFiles{"Dune": "second cut"}, "Dune")
}

func TestMergeUnitesTheDigestsOfAnEmbargo(t *testing.T) {
	for _, areOmitted := range []bool{false, true} {
		original, expected := initDirectory(t), []string{"copy"}
		publishFiles(t, original, newHeldPack("Day 1"), sourceFiles{"Dune": "A"})
		recovered := recoverCopy(t, original, 0)
		if areOmitted { // An earlier release signs without them too.
			expected = []string{"Moth", "copy"}
			requireNoError(t, original.updateCatalog(func(next *catalog.Catalog) error {
				omitEmbargoDigests(next)
				return nil
			}))
		}
		publishFiles(t, original, PackOptions{Name: "Day 1"}, sourceFiles{"Dune": "second cut"})
		publishFiles(t, original, PackOptions{Name: "Day 1"}, sourceFiles{"Dune": "third cut"})
		recovered.MinSequence = original.Catalog().Sequence + 1
		_, err := recovered.AddMembers(1)
		requireNoError(t, err)
		recoverFrom(t, recovered, original)
		expectEscapes(t, recovered, newHeldPack("Day 2"), sourceFiles{"Moth": "B", "copy": "second cut"}, expected...)
	}
}

func TestEmbargoHasAllOfItsDigestsOrNone(t *testing.T) {
	directory, files := initDirectory(t), sourceFiles{}
	publishFiles(t, directory, newHeldPack("Day 1"), sourceFiles{"Dune": "A"})
	publishFiles(t, directory, newHeldPack("Day 2"), sourceFiles{"Moth": "B"})
	requireNoError(t, directory.ReleaseEmbargo(1))
	for index := range maxEmbargoDigestCount {
		files[strconv.Itoa(index)] = strconv.Itoa(index)
	}
	publishFiles(t, directory, newHeldPack("Stills"), files)
	for index, expectedCount := range []int{0, 1, 0} {
		if count := len(directory.Catalog().Embargoes[index].Digests); count != expectedCount {
			t.Errorf("embargo %d has %d digests, expected %d", index+1, count, expectedCount)
		}
	}
}
