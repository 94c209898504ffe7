package operator

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
)

// stagedFile is a write of runWithNextCatalog's action. It waits for storeCatalog, so that a refused signature changes nothing.
type stagedFile struct {
	path string
	text []byte
}

// readStagedFile is os.ReadFile that sees the staged writes.
func (d *Directory) readStagedFile(path string) ([]byte, error) {
	if staged := d.staged.Load(); staged != nil {
		for _, file := range slices.Backward(*staged) {
			if file.path == path {
				return file.text, nil
			}
		}
	}
	return os.ReadFile(path)
}

// writeStagedFiles makes the staged writes in their order, and ends the staging.
func (d *Directory) writeStagedFiles() error {
	if staged := d.staged.Swap(nil); staged != nil {
		for _, file := range *staged {
			if err := disk.WriteFile(file.path, file.text, 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}

// readPrivateTable returns the records below header in a CSV file of the private subdirectory,
// or none if the file is absent.
func (d *Directory) readPrivateTable(fileName, header string) ([][]string, error) {
	path := d.getPath(PrivateDirectoryName, fileName)
	text, err := d.readStagedFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(text, []byte(header)) {
		return nil, fmt.Errorf("%s does not start with %q; restore it from a backup", path, header)
	}
	records, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return records[1:], nil
}

func (d *Directory) writePrivateTable(fileName, header string, records [][]string) error {
	text := bytes.NewBufferString(header)
	if err := csv.NewWriter(text).WriteAll(records); err != nil {
		return fmt.Errorf("encode %s: %w", fileName, err)
	}
	file := stagedFile{d.getPath(PrivateDirectoryName, fileName), text.Bytes()}
	if staged := d.staged.Load(); staged != nil {
		d.staged.Store(new(append(slices.Clip(*staged), file)))
		return nil
	}
	return disk.WriteFile(file.path, file.text, 0o600)
}

// readMemberMap is readPrivateTable for two columns of member numbers.
func (d *Directory) readMemberMap(fileName, header string) (map[identity.MemberID]identity.MemberID, error) {
	records, err := d.readPrivateTable(fileName, header)
	members := make(map[identity.MemberID]identity.MemberID, len(records))
	for _, record := range records {
		key, keyErr := strconv.ParseUint(record[0], 10, 32)
		value, valueErr := strconv.ParseUint(record[1], 10, 32)
		if err := errors.Join(keyErr, valueErr); err != nil {
			return nil, fmt.Errorf("%s: %w", fileName, err)
		}
		members[identity.MemberID(key)] = identity.MemberID(value)
	}
	return members, err
}

func (d *Directory) writeMemberMap(fileName, header string, members map[identity.MemberID]identity.MemberID) error {
	var records [][]string
	for _, key := range slices.Sorted(maps.Keys(members)) {
		records = append(records, []string{fmt.Sprint(key), fmt.Sprint(members[key])})
	}
	return d.writePrivateTable(fileName, header, records)
}
