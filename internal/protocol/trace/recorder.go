package trace

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// Recorder appends events to the trace file of one run of a process.
type Recorder struct {
	started time.Time

	mutex  sync.Mutex
	writer recordWriter
	err    error // the first failure; nothing is recorded after it
}

// Open starts the next trace file in directory, which it creates if necessary.
// An empty directory name turns tracing off: the Recorder is nil.
func Open(directory string) (*Recorder, error) {
	if directory == "" {
		return nil, nil
	}
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, fmt.Errorf("create trace directory: %w", err)
	}
	earlier, err := ListFiles(directory)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%06d%s", len(earlier)+1, fileExtension)
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create trace file: %w", err)
	}
	var header [recordSize]byte
	copy(header[:], fileMagic)
	if _, err := file.Write(header[:]); err != nil {
		return nil, errors.Join(fmt.Errorf("write trace header: %w", err), file.Close())
	}
	return &Recorder{started: time.Now(), writer: recordWriter{file: file, size: recordSize}}, nil
}

// ReadTime returns the Event.Time of an event that happens now.
func (r *Recorder) ReadTime() int64 {
	if r == nil {
		return 0
	}
	return r.started.UnixNano() + int64(time.Since(r.started))
}

// Record appends event. A failure ends the trace and is reported by Close.
func (r *Recorder) Record(event Event) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err != nil {
		return
	}
	if event.Time == 0 {
		event.Time = r.ReadTime()
	}
	r.err = r.writer.writeEvent(&event)
}

// RecordDuration appends an event of kind whose Sequence is the nanoseconds since startTime.
func (r *Recorder) RecordDuration(kind Kind, startTime time.Time) {
	if r != nil {
		r.Record(Event{Kind: kind, Sequence: uint64(time.Since(startTime))})
	}
}

// Close ends the trace and returns the first error of any Record call.
func (r *Recorder) Close() error {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err := errors.Join(r.err, r.writer.close())
	r.err = os.ErrClosed
	if err != nil {
		return fmt.Errorf("write trace: %w", err)
	}
	return nil
}
