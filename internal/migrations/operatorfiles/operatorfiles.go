// Package operatorfiles converts an operator directory of versions 0.1.0 to 0.4.0, which had no change log.
//
// Read changes nothing. Only the operator's key can sign its result as entry 0 of the log, so the first command
// that signs does that, and then calls Remove. Until then, and in a server's copy, Read is repeated at each start.
package operatorfiles

import (
	"bytes"
	"crypto/ed25519"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
)

const (
	catalogFileName      = "catalog"
	packDirectoryName    = "packs"
	privateDirectoryName = "private"
	checkpointFileName   = "checkpoint"
)

// table is a CSV file in the private subdirectory. Its header has the format version.
type table struct {
	fileName, header string
	convert          func(transaction *state.Transaction, records [][]string) error
}

// listTables returns the labels before the names, which refer to them.
func listTables() []table {
	return []table{
		{"members.csv", "member_v1,label", convertLabels},
		{"names.csv", "label_v1,name", convertNames},
		{"replacements.csv", "replaced_v1,replacement", convertReplacements},
		{"former.csv", "address_hash_v1", convertFormerAddresses},
		{"revoked-addresses.csv", "member_v1,range_start", convertRevokedAddresses},
		{"inferred-members.csv", "first_v1,last", func(*state.Transaction, [][]string) error { return nil }}, // The catalog has those members.
		{"servers.csv", "server_v1", convertServers},
		{"takedowns.csv", "takedown_v1,version,path", convertTakedowns},
	}
}

// Read returns the change from the empty state to that of the directory at path, or fs.ErrNotExist if that has no catalog file.
// If authority is nil, it leaves out the private tables that it cannot read.
func Read(path string, operatorKey ed25519.PublicKey, authority *identity.Authority) (state.Change, error) {
	isOperator := authority != nil
	signed, err := readCatalog(path, operatorKey, isOperator)
	if err != nil {
		return state.Change{}, err
	}
	transaction := (&state.State{Catalog: signed}).Begin()
	err = readPackRecords(transaction, filepath.Join(path, packDirectoryName))
	if err == nil && isOperator {
		err = convertSealedTargets(transaction, authority)
	}
	for _, table := range listTables() {
		if tableErr := table.read(transaction, path); err == nil && isOperator {
			err = tableErr
		}
	}
	return transaction.BuildChange(time.Now().Unix(), signed), err
}

// readCatalog prefers the catalog of a command that was interrupted after it had signed.
func readCatalog(path string, operatorKey ed25519.PublicKey, isOperator bool) (*catalog.Catalog, error) {
	catalogPath := filepath.Join(path, catalogFileName)
	encoded, err := disk.ReadFile(disk.OS{}, catalogPath, catalog.MaxSize)
	if err != nil {
		return nil, err
	}
	signed, err := catalog.Decode(operatorKey, encoded)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", catalogPath, err)
	}
	var checkpoint struct {
		Catalog []byte `cbor:"2,keyasint"`
	}
	if encoded, err = disk.ReadFile(disk.OS{}, filepath.Join(path, privateDirectoryName, checkpointFileName), 2*catalog.MaxSize); err == nil && isOperator {
		_, _ = cbor.UnmarshalFirst(encoded, &checkpoint) // A command that signs reports a damaged one.
		if lastSigned, err := catalog.Decode(operatorKey, checkpoint.Catalog); err == nil && lastSigned.Sequence > signed.Sequence {
			return lastSigned, nil
		}
	}
	return signed, nil
}

// NeedsCheckpoint reports whether the program that signed the catalog also wrote a checkpoint. Exactly those programs set its CBOR key 32.
func NeedsCheckpoint(signed *catalog.Catalog) bool {
	var payload struct {
		History cbor.RawMessage `cbor:"32,keyasint"`
	}
	return cbor.Unmarshal(signed.Signed()[ed25519.SignatureSize:], &payload) != nil || payload.History != nil
}

func readPackRecords(transaction *state.Transaction, directory string) error {
	names, err := disk.OS{}.ListDirectory(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range slices.DeleteFunc(names, isUnknownPackFile) {
		data, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			return err
		}
		if version, isPack := parsePackFileName(name); isPack {
			transaction.PutPackRecord(version, data)
		} else {
			transaction.PutRecord(state.EmbargoKeysRecord, data)
		}
	}
	return err
}

func parsePackFileName(name string) (version uint64, isPack bool) {
	digits, hasExtension := strings.CutSuffix(name, ".pack")
	version, err := strconv.ParseUint(digits, 10, 64)
	return version, hasExtension && err == nil
}

// isUnknownPackFile takes the name of a file in packDirectoryName.
func isUnknownPackFile(name string) bool {
	_, isPack := parsePackFileName(name)
	return !isPack && name != "embargo.keys"
}

// Remove deletes the files that Read converts, if there are any, except the catalog.
func Remove(path string) error {
	var paths []string
	packDirectory := filepath.Join(path, packDirectoryName)
	for _, table := range listTables() {
		paths = append(paths, table.getPath(path), table.getPath(path)+".tmp")
	}
	names, _ := disk.OS{}.ListDirectory(packDirectory) // It is absent after the first call.
	for _, name := range slices.DeleteFunc(names, isUnknownPackFile) {
		paths = append(paths, filepath.Join(packDirectory, name))
	}
	isAnyRemoved := false
	for _, path := range paths {
		err := os.Remove(path)
		if isAnyRemoved = isAnyRemoved || err == nil; err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("delete a file that the change log replaces: %w", err)
		}
	}
	_ = os.Remove(packDirectory) // It stays if it has other files.
	if !isAnyRemoved {
		return nil
	}
	return errors.Join(disk.OS{}.SyncDirectory(path), disk.OS{}.SyncDirectory(filepath.Join(path, privateDirectoryName)))
}

func (t table) getPath(path string) string {
	return filepath.Join(path, privateDirectoryName, t.fileName)
}

func (t table) read(transaction *state.Transaction, path string) error {
	text, err := os.ReadFile(t.getPath(path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(text, []byte(t.header+"\n")) {
		return fmt.Errorf("%s does not start with %q; restore it from a backup", t.getPath(path), t.header)
	}
	records, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err == nil {
		err = t.convert(transaction, records[1:])
	}
	if err != nil {
		return fmt.Errorf("%s: %w", t.getPath(path), err)
	}
	return nil
}

func parseMember(text string) (identity.MemberID, error) {
	number, err := strconv.ParseUint(text, 10, 32)
	return identity.MemberID(number), err
}

// visitMemberPairs calls visit with each of records, which have two member numbers.
func visitMemberPairs(records [][]string, visit func(left, right identity.MemberID)) error {
	for _, record := range records {
		left, leftErr := parseMember(record[0])
		right, rightErr := parseMember(record[1])
		if err := errors.Join(leftErr, rightErr); err != nil {
			return err
		}
		visit(left, right)
	}
	return nil
}

// convertLabels drops the labels of a command that was interrupted before it had signed, and so printed no invitation.
func convertLabels(transaction *state.Transaction, records [][]string) error {
	current := transaction.Catalog
	for _, record := range records {
		member, err := parseMember(record[0])
		if err != nil {
			return err
		}
		if isUnissued := member >= current.NextMember() && member-current.NextMember() < state.MaxMemberCount; !isUnissued && record[1] != "" {
			transaction.SetLabel(state.Label{Member: member, Text: record[1]})
		}
	}
	return nil
}

func convertNames(transaction *state.Transaction, records [][]string) error {
	names := make(map[string]string, len(records))
	for _, record := range records {
		names[record[0]] = record[1]
	}
	for _, label := range transaction.ListLabels() {
		label.Columns = label.Columns.Set(roster.NameColumn, names[roster.NormalizeAddress(label.Text)])
		transaction.SetLabel(label)
	}
	return nil
}

// convertReplacements links in their order the members that the table gives the same replacement.
func convertReplacements(transaction *state.Transaction, records [][]string) error {
	replaced := map[identity.MemberID][]identity.MemberID{}
	err := visitMemberPairs(records, func(member, replacement identity.MemberID) {
		replaced[replacement] = append(replaced[replacement], member)
	})
	for _, replacement := range slices.Sorted(maps.Keys(replaced)) {
		chain := append(replaced[replacement], replacement)
		for index, member := range chain[1:] {
			transaction.AddLink(state.Link{Member: member, Predecessor: chain[index], IsReplacement: true})
		}
	}
	return err
}

func convertFormerAddresses(transaction *state.Transaction, records [][]string) error {
	for _, record := range records {
		transaction.AddFormerAddress(record[0], 0)
	}
	return nil
}

func convertRevokedAddresses(transaction *state.Transaction, records [][]string) error {
	return visitMemberPairs(records, func(member, rangeStart identity.MemberID) {
		transaction.PutExclusion(state.Exclusion{Key: state.ExclusionKey{Set: state.ValidSet, Member: member, Scope: state.ScopeEarlierInvitations}, RangeStart: rangeStart})
	})
}

func convertServers(transaction *state.Transaction, records [][]string) error {
	for _, record := range records {
		transaction.PutPrivateRecord(state.ServerRecordPrefix+record[0], nil)
	}
	return nil
}

func convertTakedowns(transaction *state.Transaction, records [][]string) error {
	targets := map[uint32]state.TakedownTarget{}
	for _, record := range records {
		id, idErr := strconv.ParseUint(record[0], 10, 32)
		version, versionErr := strconv.ParseUint(record[1], 10, 64)
		if err := errors.Join(idErr, versionErr); err != nil {
			return err
		}
		targets[uint32(id)] = state.TakedownTarget{Paths: append(targets[uint32(id)].Paths, record[2]), Version: version}
	}
	for id, target := range targets {
		transaction.PutTakedownTarget(id, target)
	}
	return nil
}

// convertSealedTargets reads the paths that the catalog has for scheduled takedowns. A recovered directory's table may lack them.
func convertSealedTargets(transaction *state.Transaction, authority *identity.Authority) error {
	var payload struct {
		Takedowns []struct {
			ID           uint32 `cbor:"3,keyasint"`
			SealedTarget []byte `cbor:"6,keyasint"`
		} `cbor:"30,keyasint"`
	}
	err := cbor.Unmarshal(transaction.Catalog.Signed()[ed25519.SignatureSize:], &payload)
	for _, takedown := range payload.Takedowns {
		if takedown.SealedTarget == nil {
			continue
		}
		padded, openErr := embargo.Key(authority.DeriveTakedownKey()).Open(takedown.SealedTarget)
		fields := strings.Split(embargo.UnpadText(padded), "\x00")
		version, versionErr := strconv.ParseUint(fields[0], 10, 64)
		if err := errors.Join(openErr, versionErr); err != nil {
			return fmt.Errorf("decrypt the paths of takedown %x: %w", takedown.ID, err)
		}
		transaction.PutTakedownTarget(takedown.ID, state.TakedownTarget{Paths: fields[1:], Version: version})
	}
	return err
}
