package operator

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"pollen/internal/protocol/identity"
)

const (
	namesFileName = "names.csv"
	// namesHeader also identifies the format version.
	namesHeader = "label_v1,name\n"
)

// Names maps a normalized address to the name that a member list gave for it.
type Names map[string]string

// FindName returns the name for the label of any of an address's devices.
func (n Names) FindName(label string) string {
	address, _ := splitLabel(label)
	return n[NormalizeLabel(address)]
}

// LoadNames returns no names on a machine without the private subdirectory.
func (d *Directory) LoadNames() (Names, error) {
	records, err := d.readPrivateTable(namesFileName, namesHeader)
	names := make(Names, len(records))
	for _, record := range records {
		names[record[0]] = record[1]
	}
	return names, err
}

// updateNamesLocked stores the names after change, without the empty ones.
func (d *Directory) updateNamesLocked(change func(Names)) error {
	names, err := d.LoadNames()
	if err != nil {
		return err
	}
	change(names)
	var records [][]string
	for _, address := range slices.Sorted(maps.Keys(names)) {
		if address != "" && names[address] != "" {
			records = append(records, []string{address, names[address]})
		}
	}
	return d.writePrivateTable(namesFileName, namesHeader, records)
}

// moveNameLocked erases the name if newAddress is empty.
func (d *Directory) moveNameLocked(oldAddress, newAddress string) error {
	return d.updateNamesLocked(func(names Names) {
		if name := names.FindName(oldAddress); name != "" {
			delete(names, NormalizeLabel(oldAddress))
			names[NormalizeLabel(newAddress)] = name
		}
	})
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
	addNames := func(names Names) {
		for index, label := range list.Labels() {
			var words []string
			for _, column := range columns {
				if row := list.rows[index]; column < len(row) {
					words = append(words, strings.Fields(row[column])...)
				}
			}
			names[NormalizeLabel(label)] = strings.Join(words, " ")
		}
	}
	return d.runLocked(func(*identity.Authority) error { return d.updateNamesLocked(addNames) })
}

func isNameColumn(title string) bool {
	kind, isName := strings.CutSuffix(normalizeColumnName(title), "name")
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
