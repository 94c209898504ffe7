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
	"strings"
	"unicode"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
)

const (
	namesFileName = "names.csv"
	// namesHeader also identifies the format version.
	namesHeader = "label_v1,name\n"
)

// LoadNames returns the name that a member list gave for each normalized label. It is empty
// on a machine without the private subdirectory.
func (d *Directory) LoadNames() (map[string]string, error) {
	path, names := d.getPath(PrivateDirectoryName, namesFileName), map[string]string{}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return names, nil
	}
	if err != nil {
		return nil, err
	}
	records, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	if err != nil || !bytes.HasPrefix(text, []byte(namesHeader)) {
		return nil, fmt.Errorf(`%s is damaged; delete it and run "pollen invite" on the member list again`, path)
	}
	for _, record := range records[1:] {
		names[record[0]] = record[1]
	}
	return names, nil
}

// recordNames adds the names in list to those of LoadNames.
func (d *Directory) recordNames(list *MemberList) error {
	var columns []int
	for column, title := range list.header {
		if isNameColumn(title) && column != list.keyColumn {
			columns = append(columns, column)
		}
	}
	if len(columns) == 0 {
		return nil
	}
	return d.runLocked(func(*identity.Authority) error {
		names, err := d.LoadNames()
		if err != nil {
			return err
		}
		for index, label := range list.Labels() {
			var words []string
			for _, column := range columns {
				if row := list.rows[index]; column < len(row) {
					words = append(words, strings.Fields(row[column])...)
				}
			}
			names[NormalizeLabel(label)] = strings.Join(words, " ")
		}
		var records [][]string
		for _, label := range slices.Sorted(maps.Keys(names)) {
			records = append(records, []string{label, names[label]})
		}
		text := bytes.NewBufferString(namesHeader)
		if err := csv.NewWriter(text).WriteAll(records); err != nil {
			return fmt.Errorf("encode names: %w", err)
		}
		return disk.WriteFile(d.getPath(PrivateDirectoryName, namesFileName), text.Bytes(), 0o600)
	})
}

func isNameColumn(title string) bool {
	words := strings.FieldsFunc(strings.ToLower(title), func(r rune) bool { return !unicode.IsLetter(r) })
	kind, isName := strings.CutSuffix(strings.Join(words, ""), "name")
	return isName && slices.Contains([]string{"", "full", "member", "first", "given", "fore", "last", "family", "sur"}, kind)
}

// ReadRosterRevision returns a value that changes with the results of LoadRoster and LoadNames.
func (d *Directory) ReadRosterRevision() (revision string) {
	for _, name := range []string{rosterFileName, namesFileName} {
		if info, err := os.Stat(d.getPath(PrivateDirectoryName, name)); err == nil {
			revision += fmt.Sprintln(name, info.Size(), info.ModTime())
		}
	}
	return revision
}
