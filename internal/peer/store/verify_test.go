package store

import (
	"os"
	"slices"
	"testing"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestVerifyFailsForADamagedHeader(t *testing.T) {
	for _, packName := range []string{"", "Day 1"} {
		first := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
		m := &member{t: t, source: first.source.publishChange(t, "added", []byte("added")), settings: first.settings}
		m.settings.PackName = packName
		first.closeStore()
		m.reopenStore()
		m.fetchSelection()
		m.overwriteFile(m.version.GetStatePath(layout.HeaderFileName), 20, []byte("damage"))
		if problems := m.verifyOutput(); !slices.ContainsFunc(problems, func(problem inventory.Problem) bool { return problem.Reason == inventory.ReasonNoHeader }) {
			t.Errorf("pack %q: Verify found %v, expected the damaged header", packName, problems)
		}
	}
}

func TestDeletedEmptyDirectoryIsReportedAndRestored(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, os.Mkdir(directory+"/notes", 0o700))
	requireSuccess(t, os.WriteFile(directory+"/file", []byte("file"), 0o600))
	source, err := manifest.Build(t.Context(), directory, manifest.BuildOptions{PieceSize: testPieceSize})
	requireSuccess(t, err)
	m := newCompleteMember(t, disk.OS{}, newTestPack(t, source, nil))
	requireSuccess(t, os.Remove(m.getPath("notes")))
	if actual, expected := m.verifyOutput(), []inventory.Problem{{Path: "notes", Reason: inventory.ReasonMissing}}; !slices.Equal(actual, expected) {
		t.Errorf("problems: actual %v, expected %v", actual, expected)
	}
	requireSuccess(t, m.Flush())
	if problems := m.verifyOutput(); len(problems) > 0 {
		t.Errorf("after a scan: actual problems %v, expected none", problems)
	}
}

func TestVerifyPassesTheFinishedFilesOfAnUnfinishedDownload(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, m *member) {
		for piece := range m.Held().Missing() {
			requireSuccess(t, m.deliverPieces(piece))
			if piece < m.source.Header().TablePieceCount() {
				continue
			}
			for _, problem := range m.verifyOutput() {
				if problem.Reason != inventory.ReasonMissing {
					t.Fatalf("after piece %d: actual problem %v, expected only missing files", piece, problem)
				}
			}
		}
	})
}
