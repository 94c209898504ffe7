package config

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText reads at most sizeLimit bytes of text as an editor saves it: a
// byte-order mark is removed, and selects UTF-16 if it says so.
func ReadText(reader io.Reader, sizeLimit int64) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), sizeLimit+1))
	if err == nil && int64(len(text)) > sizeLimit {
		return nil, fmt.Errorf("larger than the limit of %v", Size(sizeLimit))
	}
	return text, err
}

// ReadTextFile is ReadText for the file at path.
func ReadTextFile(path string, sizeLimit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := ReadText(file, sizeLimit)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}
