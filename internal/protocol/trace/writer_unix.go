//go:build unix

package trace

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// windowSize is a multiple of every supported page size.
const windowSize = 64 << 10

// zeroWindow is never written, so it occupies no memory.
var zeroWindow [windowSize]byte

// recordWriter stores records in a shared mapping of the end of the file. They
// are in the page cache at once, at three system calls per 1,024 records.
type recordWriter struct {
	file   *os.File
	size   int64 // bytes recorded, header included
	window []byte
}

func (w *recordWriter) writeEvent(event *Event) error {
	offset := w.size % windowSize
	if w.window == nil || offset == 0 {
		if err := w.mapWindow(offset); err != nil {
			return err
		}
	}
	event.encodeRecord(w.window[offset:])
	w.size += recordSize
	return nil
}

// mapWindow maps the window in which the next record is at offset. It extends
// the file by writing, so that a full disk is an error here and not a SIGBUS.
func (w *recordWriter) mapWindow(offset int64) (err error) {
	if err := w.unmapWindow(); err != nil {
		return err
	}
	if _, err := w.file.WriteAt(zeroWindow[offset:], w.size); err != nil {
		return err
	}
	w.window, err = unix.Mmap(int(w.file.Fd()), w.size-offset, windowSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

func (w *recordWriter) unmapWindow() error {
	window := w.window
	if window == nil {
		return nil
	}
	w.window = nil
	return unix.Munmap(window)
}

func (w *recordWriter) close() error {
	return errors.Join(w.unmapWindow(), w.file.Truncate(w.size), w.file.Close())
}
