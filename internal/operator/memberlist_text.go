package operator

import (
	"bytes"
	"fmt"
	"unicode/utf8"

	"pollen/internal/operator/config"
)

// Limits of a member list's text. They are checked before any row is parsed, and so
// bound the memory that parsing takes.
const (
	maxMemberListSize = 256 << 20
	maxLineSize       = 64 << 10
	maxLineCount      = MaxMemberCount + maxTitleRowCount + 1 // and as many empty ones
	maxSeparatorCount = 20_000_000
)

// listSeparators are the characters that may separate cells.
const listSeparators = ",;\t|"

// readListText returns the text of a member list, with "\n" as its only line ending.
func readListText(path string) ([]byte, error) {
	text, err := config.ReadTextFile(path, maxMemberListSize)
	if err != nil {
		return nil, err
	}
	text = normalizeLineEndings(text)
	return text, validateText(path, text)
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

func validateText(path string, text []byte) error {
	var lineNumber, lineCount int
	for line := range bytes.Lines(text) {
		lineNumber++
		if len(bytes.TrimSpace(line)) > 0 {
			lineCount++
		}
		switch {
		case !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0:
			return fmt.Errorf(`%s:%d: not UTF-8 text; save the spreadsheet as "CSV UTF-8"`, path, lineNumber)
		case len(line) > maxLineSize:
			return fmt.Errorf("%s:%d: the line exceeds the limit of %d bytes", path, lineNumber, maxLineSize)
		case lineCount > maxLineCount || lineNumber-lineCount > maxLineCount:
			return fmt.Errorf("%s exceeds the limit of %d lines", path, MaxMemberCount)
		}
	}
	for _, separator := range []byte(listSeparators) {
		if bytes.Count(text, []byte{separator}) > maxSeparatorCount {
			return newCellLimitError(path)
		}
	}
	return nil
}

func newCellLimitError(path string) error {
	return fmt.Errorf("%s exceeds the limit of %d cells; delete the columns that the mail does not need", path, maxSeparatorCount)
}
