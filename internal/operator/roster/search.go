package roster

import (
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/operator/state"
	"pollen/internal/platform/page"
	"pollen/internal/platform/parallel"
)

// SearchLabels returns the labels in which each word of text is part of the address or of a cell, whatever its case and accents.
// Unless title is empty, only that column counts.
func SearchLabels(current *state.State, text, title string) (found []state.Label, err error) {
	words, titles := strings.Fields(page.FoldText(NormalizeLabel(text))), map[string]bool{}
	isFound := make([]bool, len(current.Labels))
	_ = parallel.Run(runtime.GOMAXPROCS(0), len(isFound), func(_, index int) error {
		label := current.Labels[index]
		searched := FoldCells(label.Columns, title)
		if title == "" {
			searched += " " + page.FoldText(NormalizeLabel(label.Text))
		}
		isFound[index] = len(words) > 0 && !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(searched, word) })
		return nil
	})
	for index, label := range current.Labels {
		if isFound[index] {
			found = append(found, label)
		}
	}
	if found != nil {
		return found, nil
	}
	for _, label := range current.Labels {
		for other := range label.Columns.All() {
			titles[strings.ToLower(other)] = true
		}
	}
	if title != "" && !titles[strings.ToLower(title)] {
		return nil, fmt.Errorf("no member has a column %q, only %.500q", title, slices.Sorted(maps.Keys(titles)))
	}
	return nil, fmt.Errorf("no member matches %q", text)
}

// WriteLabels writes labels as a CSV, with the status of each member and without its invitation.
func WriteLabels(current *state.State, labels []state.Label, output io.Writer) error {
	var titles []string
	for _, label := range labels {
		for title := range label.Columns.All() {
			if !slices.Contains(titles, title) {
				titles = append(titles, title)
			}
		}
	}
	records, replacements := [][]string{append([]string{memberColumn, "pollen_status", "pollen_address"}, titles...)}, current.ListReplacements()
	for _, label := range labels {
		record := []string{strconv.Itoa(int(label.Member)), "valid", label.Text}
		if replacements[label.Member] != 0 {
			record[1] = "replaced"
		} else if current.Catalog.IsRevoked(label.Member) {
			record[1] = "revoked"
		}
		for _, title := range titles {
			record = append(record, label.Columns.Find(title))
		}
		records = append(records, record)
	}
	for _, record := range records {
		for index, cell := range record {
			record[index] = EscapeCell(removeInvisible(cell)) // A terminal would obey control characters.
		}
	}
	return csv.NewWriter(output).WriteAll(records)
}
