package operatortest

import (
	"bytes"
	"encoding/csv"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/recovery"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

const ValidList = "Name,Email\n\"Öne, Member\",a@example.org\nMember Two,b@example.org\n"

func LoadList(t testing.TB, text, keyColumn string) (*roster.MemberList, error) {
	return roster.LoadMemberList(WriteTemporaryFile(t, "members.csv", text), keyColumn)
}

func InviteText(t *testing.T, directory *operator.Directory, text string, expected roster.InviteResult) (rows [][]string) {
	t.Helper()
	list, err := LoadList(t, text, "")
	RequireNoError(t, err)
	var output bytes.Buffer
	if actual, err := roster.InviteList(directory, list, false, &output); err != nil || actual != expected {
		t.Fatalf("actual %+v, %v, expected %+v", actual, err, expected)
	}
	records, err := csv.NewReader(&output).ReadAll()
	RequireNoError(t, err)
	return records[1:]
}

func RegisterLabels(directory *operator.Directory, labels []string) ([]identity.MemberID, error) {
	return roster.Edit(directory, func(e *roster.Editor) ([]identity.MemberID, error) { return e.RegisterLabels(labels) })
}

func RevokeMembers(directory *operator.Directory, selection roster.Selection) ([]identity.MemberID, error) {
	return roster.Edit(directory, func(e *roster.Editor) ([]identity.MemberID, error) { return e.RevokeMembers(selection) })
}

func ReplaceMembers(directory *operator.Directory, selection roster.Selection, mayReadmit bool) ([]identity.MemberID, error) {
	return roster.Edit(directory, func(e *roster.Editor) ([]identity.MemberID, error) { return e.ReplaceMembers(selection, mayReadmit) })
}

func AddDevices(directory *operator.Directory, selection roster.Selection) ([]identity.MemberID, error) {
	return roster.Edit(directory, func(e *roster.Editor) ([]identity.MemberID, error) { return e.AddDevices(selection) })
}

func ChangeAddress(directory *operator.Directory, reference roster.Reference, address string) (string, error) {
	return roster.Edit(directory, func(e *roster.Editor) (string, error) { return e.ChangeAddress(reference, address) })
}

func RecoverAt(directory *operator.Directory, now time.Time, silentServers ...catalogsync.Server) error {
	_, err := recovery.Run(directory, now, silentServers...)
	return err
}

// AddServerCopy gives directory what a server has that has followed source.
func AddServerCopy(t *testing.T, directory, source *operator.Directory) {
	t.Helper()
	directory.Log.Add(source.Log.Highest())
	RequireNoError(t, directory.ApplyLog())
}

// RecoverWithLog recovers backup while a server has the log of original, and returns the notes.
func RecoverWithLog(t *testing.T, backup, original *operator.Directory) []string {
	t.Helper()
	AddServerCopy(t, backup, original)
	notes, err := recovery.Run(backup, time.Now())
	RequireNoError(t, err)
	return notes
}

func StorePackRecord(directory *operator.Directory, record operator.PackRecord) error {
	return directory.Update(func(next *operator.Transaction) error { return next.AddPackVersion(record, nil) })
}

// WriteMailMerge returns what a command with --file prints for the list in text.
func WriteMailMerge(t *testing.T, directory *operator.Directory, text string, command func(*roster.Editor, roster.Selection) ([]identity.MemberID, error)) string {
	t.Helper()
	list, err := LoadList(t, text, "")
	RequireNoError(t, err)
	members, err := roster.Edit(directory, func(editor *roster.Editor) ([]identity.MemberID, error) { return command(editor, list) })
	RequireNoError(t, err)
	var mailed strings.Builder
	RequireNoError(t, roster.WriteMailMerge(directory, list, members, &mailed))
	return mailed.String()
}

// DrawSparseGroup returns a set of about byteCount bytes, in few members.
func DrawSparseGroup(random *rand.Rand, byteCount int) (members catalog.MemberSet) {
	const bytesPerMember, blockLength = 4, 1024
	for block := range byteCount / bytesPerMember {
		members = append(members, identity.MemberID((block+1)*blockLength+random.IntN(blockLength)))
	}
	return members
}

// ExpectMembers returns a function that checks the results of a call.
func ExpectMembers(t *testing.T, expected ...identity.MemberID) func([]identity.MemberID, error) {
	return func(actual []identity.MemberID, err error) {
		t.Helper()
		if err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("actual members %v, %v, expected %v", actual, err, expected)
		}
	}
}

func InitWithTwoMembers(t *testing.T) *operator.Directory {
	t.Helper()
	directory := InitDirectory(t)
	InviteText(t, directory, ValidList, roster.InviteResult{NewCount: 2})
	return directory
}
