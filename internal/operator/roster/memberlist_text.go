package roster

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"unicode/utf8"

	"pollen/internal/operator/state"
	"pollen/internal/platform/textfile"
	"pollen/internal/protocol/catalog"
)

// Limits of a member list's text. They are checked before any row is parsed, and so
// bound the memory that parsing takes.
const (
	maxMemberListSize = 256 << 20
	maxLineSize       = 64 << 10
	maxLineCount      = state.MaxMemberCount + maxTitleRowCount + 1 // and as many empty ones
	maxSeparatorCount = 20_000_000
	// A mail merge has two more cells in each row. 1 GiB fits those of state.MaxMemberCount invitations with 170 bytes of coordinator addresses,
	// and each may be a link.
	maxMailMergeSize = maxMemberListSize + 1<<30 + state.MaxMemberCount*(catalog.MaxLinkSize+1)
	// It also fills every row up with separators, beside the quoted ones, and escapes formulas.
	maxMailMergeSeparatorCount = 2*maxSeparatorCount + 2*maxLineCount
	maxMailMergeLineSize       = 4 * maxLineSize
)

// listSeparators are the characters that may separate cells.
const listSeparators = ",;\t|"

// readListText returns the text of a member list, with "\n" as its only line ending.
func readListText(path string, input io.Reader) ([]byte, error) {
	reader := bufio.NewReaderSize(input, maxLineSize)
	sizeLimit, lineLimit, separatorLimit := int64(maxMemberListSize), maxLineSize, maxSeparatorCount
	if isMailMerge(reader) {
		sizeLimit, lineLimit, separatorLimit = maxMailMergeSize, maxMailMergeLineSize, maxMailMergeSeparatorCount
	}
	text, err := textfile.Read(reader, sizeLimit)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	text = normalizeLineEndings(text)
	return text, validateText(path, text, lineLimit, separatorLimit)
}

// isMailMerge looks for invitationColumn without consuming input. Reading the whole text repeats any error.
func isMailMerge(reader *bufio.Reader) bool {
	prefix, _ := reader.Peek(maxLineSize)
	text, _ := textfile.Read(bytes.NewReader(prefix), maxMemberListSize)
	return bytes.Contains(text, []byte(invitationColumn))
}

// normalizeLineEndings overwrites text, because a copy would double the memory.
func normalizeLineEndings(text []byte) []byte {
	normalized, previous := text[:0], byte(0)
	for _, character := range text {
		if character == '\r' {
			normalized = append(normalized, '\n')
		} else if character != '\n' || previous != '\r' {
			normalized = append(normalized, character)
		}
		previous = character
	}
	return normalized
}

func validateText(path string, text []byte, lineLimit, separatorLimit int) error {
	var lineNumber, lineCount int
	for line := range bytes.Lines(text) {
		lineNumber++
		if len(bytes.TrimSpace(line)) > 0 {
			lineCount++
		}
		switch {
		case !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0:
			return fmt.Errorf(`%s:%d: not UTF-8 text; save the spreadsheet as "CSV UTF-8"`, path, lineNumber)
		case len(line) > lineLimit:
			return fmt.Errorf("%s:%d: the line exceeds the limit of %d bytes", path, lineNumber, lineLimit)
		case lineCount > maxLineCount || lineNumber-lineCount > maxLineCount:
			return fmt.Errorf("%s exceeds the limit of %d lines", path, state.MaxMemberCount)
		}
	}
	for _, separator := range []byte(listSeparators) {
		if bytes.Count(text, []byte{separator}) > separatorLimit {
			return newCellLimitError(path)
		}
	}
	return nil
}

func newCellLimitError(path string) error {
	return fmt.Errorf("%s exceeds the limit of %d cells; delete the columns that the mail does not need", path, maxSeparatorCount)
}
