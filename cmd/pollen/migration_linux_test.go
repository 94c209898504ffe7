package main

import (
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/identity"
)

// extractOperatorDirectory makes the result of testdata/operator/record.sh the working directory.
func extractOperatorDirectory(t *testing.T, release string) {
	t.Helper()
	directory := t.TempDir()
	if output, err := exec.Command("tar", "-xzf", filepath.Join("testdata", "operator", release+".tar.gz"), "-C", directory).CombinedOutput(); err != nil {
		t.Fatalf("extract the archive: %v: %s", err, output)
	}
	t.Chdir(directory)
}

func readText(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	requireNoError(t, err)
	return strings.TrimSpace(string(text))
}

// checkReleasedState checks what record.sh has done. stage counts the sets of commands that the release had.
func checkReleasedState(t *testing.T, stage int) {
	t.Helper()
	directory, err := operator.Open("operator")
	requireNoError(t, err)
	current, mailed := directory.Catalog(), readText(t, "invitations.csv")
	if expected := []int{6, 8, 9}[stage]; current.MemberCount != expected || !current.IsRevoked(5) || current.PackVersion() != 2 || current.Budget != 2e6 {
		t.Errorf("actual %s, expected %d members, version 2 and 2 MB/s", current.Describe(), expected)
	}
	for _, pack := range current.ListPacks() {
		source, err := directory.OpenSource(&pack.Manifest)
		requireNoError(t, err)
		_, _, err = source.ReadPiece(pack.Manifest.PieceCount()-1, nil)
		requireNoError(t, err)
	}
	defaultPack, _ := current.FindPack("")
	_, err = directory.BuildPatch(defaultPack, 1)
	requireNoError(t, err)
	_, firstInvitation, _ := strings.Cut(strings.Split(mailed, "\n")[1], ",1,")
	assertContains(t, runCommand(t, exitSuccess, "lookup", "operator", "a@example.org"), firstInvitation)
	assertContains(t, runCommand(t, exitFailure, "lookup", "operator", "e@example.org"), "is revoked")
	if stage < 1 {
		return
	}
	assertContains(t, runCommand(t, exitSuccess, "lookup", "operator", "b@example.org"), readText(t, "replacement.txt"))
	assertContains(t, runCommand(t, exitFailure, "lookup", "operator", "#2"), "replaced by member 8")
	if !current.HasPriority(1) {
		t.Error("member 1 has lost its priority")
	}
	if stage < 2 {
		return
	}
	assertContains(t, runCommand(t, exitSuccess, "lookup", "operator", "a@example.org"), readText(t, "device.txt"))
	assertContains(t, runCommand(t, exitSuccess, "lookup", "operator", "new@example.org"), "member 3")
	for _, path := range []string{"notes.txt", "Day/short.txt"} {
		assertContains(t, runCommand(t, exitSuccess, "takedown", "operator"), path)
	}
	assertContains(t, runCommand(t, exitSuccess, "release", "operator"), "Day/premiere.txt")
	if names := roster.CollectNames(directory.State()); names.FindName("new@example.org") != "Cy Three" || !slices.Equal(current.Groups["jury"], []identity.MemberID{1, 9}) {
		t.Errorf("actual names %q and groups %v, expected Cy Three and the members 1 and 9", names, current.Groups)
	}
}

func TestReleasedOperatorDirectoryOpensWhole(t *testing.T) {
	for release, stage := range map[string]int{"0.1.0": 0, "0.2.0": 1, "0.3.0": 2, "0.4.0": 2, "0.5.0": 2} {
		t.Run(release, func(t *testing.T) {
			extractOperatorDirectory(t, release)
			signed, err := os.ReadFile(filepath.Join("operator", "catalog"))
			requireNoError(t, err)
			checkReleasedState(t, stage)
			checkServerCopyOpens(t, signed)
			if release != "0.1.0" { // That release cannot tell an extracted copy from its original.
				assertContains(t, runCommand(t, exitFailure, "apply", "operator"), "pollen recover")
			}
			runCommand(t, exitSuccess, "recover", "operator", "--moved")
			checkServerCopyOpens(t, signed)
			checkReleasedState(t, stage)
			runCommand(t, exitSuccess, "apply", "operator")
			checkReleasedState(t, stage)
			requireNoError(t, filepath.WalkDir("operator", func(path string, entry fs.DirEntry, err error) error {
				if err == nil && !entry.IsDir() && (filepath.Ext(path) == ".pack" || strings.Contains(readText(t, path), "b@example.org")) {
					t.Errorf("%s remains, expected only the log to have the packs and the addresses", path)
				}
				return err
			}))
			if stage == 2 {
				assertContains(t, runCommand(t, exitFailure, "invite", "operator", "members.csv"), `"d@example.org" was changed or erased`)
				runCommand(t, exitSuccess, "key", "revoke", "operator", "b.example.org")
			}
			invitation, err := identity.ParseInvitation(runCommand(t, exitSuccess, "invite", "operator", "--count", "1"))
			if expected := []identity.MemberID{7, 9, 10}[stage]; err != nil || invitation.Member != expected {
				t.Errorf("actual invitation %+v, %v, expected member %d", invitation, err, expected)
			}
		})
	}
}

// checkServerCopyOpens expects a copy without the operator key to serve the catalog signed.
func checkServerCopyOpens(t *testing.T, signed []byte) {
	t.Helper()
	path := t.TempDir()
	requireNoError(t, os.CopyFS(path, os.DirFS("operator")))
	requireNoError(t, os.RemoveAll(filepath.Join(path, operator.PrivateDirectoryName)))
	server, err := openForServing(path)
	requireNoError(t, err)
	for _, pack := range server.Catalog().ListPacks() {
		_, err := server.OpenSource(&pack.Manifest)
		requireNoError(t, err)
	}
	if !bytes.Equal(server.Catalog().Signed(), signed) || len(server.State().Labels) > 0 {
		t.Errorf("actual %s and %d labels, expected the released catalog and none", server.Catalog().Describe(), len(server.State().Labels))
	}
}
