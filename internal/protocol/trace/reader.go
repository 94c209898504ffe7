package trace

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// ListFiles returns the paths of the trace files in directory, oldest first.
func ListFiles(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("list trace files: %w", err)
	}
	var paths []string
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == fileExtension {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, nil
}

// ReadDirectory calls visit for each event of each run in directory, in order.
func ReadDirectory(directory string, visit func(Event)) error {
	paths, err := ListFiles(directory)
	if err != nil {
		return err
	}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return fmt.Errorf("read trace: %w", err)
		}
		if err := errors.Join(readEvents(file, visit), file.Close()); err != nil {
			return fmt.Errorf("read trace %s: %w", path, err)
		}
	}
	return nil
}

// readEvents reads one trace file in constant memory. The trace ends at the
// first record that is incomplete or has kind zero.
func readEvents(source io.Reader, visit func(Event)) error {
	reader := bufio.NewReaderSize(source, 64<<10)
	record := make([]byte, recordSize)
	for index := 0; ; index++ {
		_, err := io.ReadFull(reader, record)
		switch kind := Kind(record[kindOffset]); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return nil
		case err != nil:
			return err
		case index == 0:
			if !bytes.HasPrefix(record, []byte(fileMagic)) {
				return fmt.Errorf("header is %q, expected %q", record[:len(fileMagic)], fileMagic)
			}
		case kind == 0:
			return nil
		case kind >= kindLimit:
			return fmt.Errorf("record %d has unknown kind %d", index, kind)
		default:
			visit(decodeEvent(record))
		}
	}
}
