// Package textfile reads files that users write in an editor: text in any Unicode encoding, and TOML. Decoding is
// strict: an unknown key or an ambiguous value is an error that names the file, the line and the remedy.
package textfile

import (
	"fmt"
	"io"
	"os"

	"pollen/internal/platform/units"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read reads at most sizeLimit bytes of text as an editor saves it: a
// byte-order mark is removed, and selects UTF-16 if it says so.
func Read(reader io.Reader, sizeLimit int64) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), sizeLimit+1))
	if err == nil && int64(len(text)) > sizeLimit {
		return nil, fmt.Errorf("larger than the limit of %v", units.Size(sizeLimit))
	}
	return text, err
}

// ReadFile is Read for the file at path.
func ReadFile(path string, sizeLimit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := Read(file, sizeLimit)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}
