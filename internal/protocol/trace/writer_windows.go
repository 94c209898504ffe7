package trace

import "os"

// recordWriter writes each record with one system call.
type recordWriter struct {
	file   *os.File
	size   int64 // bytes recorded, header included
	record [recordSize]byte
}

func (w *recordWriter) writeEvent(event *Event) error {
	event.encodeRecord(w.record[:])
	_, err := w.file.WriteAt(w.record[:], w.size)
	w.size += recordSize
	return err
}

func (w *recordWriter) close() error {
	return w.file.Close()
}
