package operator

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"pollen/internal/platform/disk"
)

// readPrivateTable returns the records below header in a CSV file of the private subdirectory,
// or none if the file is absent.
func (d *Directory) readPrivateTable(fileName, header string) ([][]string, error) {
	path := d.getPath(PrivateDirectoryName, fileName)
	text, err := os.ReadFile(path)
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
	return disk.WriteFile(d.getPath(PrivateDirectoryName, fileName), text.Bytes(), 0o600)
}
