package dashboard

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"pollen/internal/operator/roster"
)

// exportBlockCount blocks are read from one snapshot, so that a slow client keeps no replaced record in memory.
const exportBlockCount = 16

// csvHeader starts with a byte-order mark, without which Excel misreads non-ASCII labels.
var csvHeader = []string{
	"\ufeffmember", "label", "status", "cause", "progress_percent", "upload_bytes_per_second", "reachability",
	"reported_finish", "estimated_finish", "last_seen", "live_on_time_chunks", "live_missed_chunks", "name", "client_version", "online_hours", "deadline_outcome",
}

// maxExportNameLength is in characters, and leaves room for the suffix that a browser adds.
const maxExportNameLength = 60

// formatExportName returns the file name of the export with parameters, so that the exports of two packs or lists differ.
func formatExportName(parameters url.Values) string {
	words := slices.Concat([]string{"members"}, parameters["pack"])
	for _, name := range []string{"unconfirmed", "outcome", "status", "filter", "cause", "network", "client", "query"} {
		if parameters.Get(name) != "" {
			words = append(append(words, name), parameters[name]...)
		}
	}
	words = strings.FieldsFunc(strings.Join(words, " "), func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) })
	return fmt.Sprintf("%.*s.csv", maxExportNameLength, strings.Join(words, "-"))
}

// exportMembers streams the members of search as CSV, from its offset on. It fails only if output does.
func (d *Dashboard) exportMembers(output io.Writer, search *memberSearch) error {
	var buffer bytes.Buffer
	writer, formatter, skippedCount := csv.NewWriter(&buffer), newRowFormatter(search), search.offset
	percentTexts := textCache[float64]{format: func(percent float64) string { return strconv.FormatFloat(percent, 'f', 1, 64) }}
	_ = writer.Write(csvHeader) // A bytes.Buffer accepts everything, here and below.
	for indexes := range slices.Chunk(search.listBlocks(), exportBlockCount) {
		d.mutex.Lock()
		search.records = d.records.takeSnapshot()
		d.mutex.Unlock()
		for _, index := range indexes {
			search.visitMatches(index, func(entry *memberEntry) {
				if skippedCount--; skippedCount >= 0 {
					return
				}
				row := formatter.describeMember(entry)
				_ = writer.Write([]string{
					formatInteger(row.Member), roster.EscapeCell(row.Label), string(row.Status), row.Cause,
					percentTexts.getText(row.ProgressPercent), formatInteger(row.UploadRate), row.Reachability,
					row.ReportedFinish, row.EstimatedFinish, row.LastSeen, formatInteger(row.OnTimeChunks), formatInteger(row.MissedChunks),
					roster.EscapeCell(row.Name), roster.EscapeCell(row.ClientVersion), roster.EscapeCell(row.OnlineHours), string(row.Outcome),
				})
			})
		}
		search.records = recordTable{}
		if writer.Flush(); buffer.Len() > 0 {
			if _, err := buffer.WriteTo(output); err != nil {
				return err
			}
		}
	}
	writer.Flush()
	_, err := buffer.WriteTo(output)
	return err
}

func formatInteger[T ~int64 | ~uint32](value T) string { return strconv.FormatInt(int64(value), 10) }

// maxCachedTextCount covers every second of 36 hours.
const maxCachedTextCount = 1 << 17

// textCache formats a value that many rows have only once.
type textCache[K comparable] struct {
	format func(K) string
	texts  map[K]string
}

func (c *textCache[K]) getText(value K) string {
	text, isCached := c.texts[value]
	if isCached {
		return text
	}
	if c.texts == nil {
		c.texts = map[K]string{}
	}
	if text = c.format(value); len(c.texts) < maxCachedTextCount {
		c.texts[value] = text
	}
	return text
}
