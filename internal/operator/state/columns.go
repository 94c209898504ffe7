package state

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Columns has cells by title, each title and cell after its varint length. A map for each of a million members would slow every command.
type Columns []byte

// All yields each title with its cell. It ends at malformed data.
func (c Columns) All() iter.Seq2[string, string] {
	return func(yield func(title, cell string) bool) {
		rest := []byte(c)
		readField := func() (string, bool) {
			size, prefixSize := binary.Uvarint(rest)
			if prefixSize <= 0 || size > uint64(len(rest)-prefixSize) {
				return "", false
			}
			field := rest[prefixSize:][:size]
			rest = rest[prefixSize+len(field):]
			return string(field), true
		}
		for {
			title, hasTitle := readField()
			if cell, hasCell := readField(); !hasTitle || !hasCell || !yield(title, cell) {
				return
			}
		}
	}
}

// Find returns the cell with title, or "".
func (c Columns) Find(title string) string {
	for other, cell := range c.All() {
		if other == title {
			return cell
		}
	}
	return ""
}

// Set returns c with cell under title, or without title if cell is empty.
func (c Columns) Set(title, cell string) Columns {
	if c.Find(title) == cell {
		return c
	}
	return c.SetAll([]string{title}, []string{cell})
}

// SetAll is Set for each of titles, with the cell at the same index. Those columns come last.
func (c Columns) SetAll(titles, cells []string) Columns {
	var buffer [256]byte
	encoded := buffer[:0]
	appendColumn := func(title, cell string) {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(title))), title...)
		encoded = append(binary.AppendUvarint(encoded, uint64(len(cell))), cell...)
	}
	for title, cell := range c.All() {
		if !slices.Contains(titles, title) {
			appendColumn(title, cell)
		}
	}
	for index, title := range titles {
		if cells[index] != "" {
			appendColumn(title, cells[index])
		}
	}
	return append(Columns(nil), encoded...)
}
