package budget

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"time"

	"pollen/internal/platform/disk"
)

const (
	// A reservation covers reservationTime at the budget's rate, but at most 1/totalHeadroomDivisor of
	// the limit, and at least minReservation. A crash counts the unused part as spent.
	reservationTime = 10 * time.Second
	minReservation  = 4 * maxWriteBytes
	// The last 1/totalHeadroomDivisor of the limit, and at least minTotalHeadroom, is left for the
	// packets that the kernel sends without a write, up to the close of every connection.
	totalHeadroomDivisor = 100
	minTotalHeadroom     = 256 << 10

	totalFileMagic = "pollen egress 1\n"
	totalFileSize  = len(totalFileMagic) + 8 + crc32.Size
)

// ErrTotalSpent reports that a process may send nothing more.
var ErrTotalSpent = errors.New("this origin has spent its share of the total")

// Total keeps the egress of a Limiter and of all its predecessors under a limit. The Limiter admits
// only bytes that a durable reservation covers, so a crash never lowers the count.
type Total struct {
	limiter    *Limiter
	fileSystem disk.FS
	path       string
	// earlierBytes is the count of the earlier processes, and loadError why it is unknown.
	earlierBytes int64
	loadError    error

	limit int64 // guarded by limiter.mutex
}

// Unlimited is the limit of a Total that only counts.
const Unlimited = math.MaxInt64

// OpenTotal continues the count in the file at path. limiter must not have been used.
func OpenTotal(limiter *Limiter, fileSystem disk.FS, path string) *Total {
	t := &Total{limiter: limiter, fileSystem: fileSystem, path: path, limit: Unlimited}
	encoded, err := disk.ReadFile(fileSystem, path, int64(totalFileSize))
	if err == nil {
		t.earlierBytes, err = decodeTotal(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.loadError = fmt.Errorf("the egress so far is unknown; delete %s and lower the limit by what has been spent: %w", path, err)
	}
	return t
}

// SetLimit changes the limit, in bytes.
func (t *Total) SetLimit(byteCount int64) {
	t.limiter.mutex.Lock()
	defer t.limiter.mutex.Unlock()
	if byteCount != t.limit {
		t.limit, t.limiter.allowance = byteCount, 0
		t.limiter.renewalDue.Notify()
	}
}

// SpentBytes returns the egress of this process and the earlier ones.
func (t *Total) SpentBytes() int64 { return t.earlierBytes + t.limiter.SpentBytes() }

// RemainingBytes returns how much more may be written.
func (t *Total) RemainingBytes() int64 {
	t.limiter.mutex.Lock()
	defer t.limiter.mutex.Unlock()
	return t.computeRemainingLocked()
}

func (t *Total) computeRemainingLocked() int64 {
	return max(t.limit-max(t.limit/totalHeadroomDivisor, minTotalHeadroom)-t.earlierBytes-t.limiter.spentBytes, 0)
}

// Run renews the reservation until ctx is done. After an error the process must close its sockets,
// because the kernel would go on answering connection attempts.
func (t *Total) Run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-t.limiter.renewalDue:
		}
		if err := t.Reserve(); err != nil {
			return err
		}
	}
}

// Reserve stores a reservation and lets the Limiter use it. It returns ErrTotalSpent once a
// write may no longer fit. Without a limit it returns no error. It must not overlap with Run.
func (t *Total) Reserve() error {
	l := t.limiter
	l.mutex.Lock()
	limit, spentBytes, remainingBytes, limits := t.limit, l.spentBytes, t.computeRemainingLocked(), l.bucket.Limits()
	size := min(max(min(int64(limits.RefillRate*reservationTime.Seconds()), limit/totalHeadroomDivisor), minReservation), remainingBytes)
	writeSize := int64(computeWriteSize(limits))
	l.renewalThreshold = spentBytes + min(size/2, size-writeSize)
	l.mutex.Unlock()
	if remainingBytes < writeSize {
		return fmt.Errorf("%w: %d of %d bytes; raise egress_limit or cost_limit and run \"pollen apply\"", ErrTotalSpent, t.earlierBytes+spentBytes, limit)
	}
	err := t.storeCount(spentBytes + size)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer l.wake.Notify()
	switch {
	case t.limit != limit: // SetLimit has requested another reservation.
	case limit == Unlimited:
		l.allowance = Unlimited
	case err != nil:
		return err
	default:
		l.allowance = spentBytes + size
	}
	return nil
}

// Close replaces the reservation with the exact count. Under a limit, no write is admitted afterwards.
func (t *Total) Close() error {
	t.limiter.mutex.Lock()
	if t.limit != Unlimited {
		t.limiter.allowance = 0
	}
	t.limiter.mutex.Unlock()
	return t.storeCount(t.limiter.SpentBytes())
}

// storeCount durably records byteCount for this process. It never replaces a file that could not be read.
func (t *Total) storeCount(byteCount int64) error {
	if t.loadError != nil {
		return t.loadError
	}
	if err := disk.ReplaceFile(t.fileSystem, t.path, encodeTotal(t.earlierBytes+byteCount), 0o600); err != nil {
		return fmt.Errorf("record the egress: %w", err)
	}
	return nil
}

func encodeTotal(byteCount int64) []byte {
	encoded := binary.BigEndian.AppendUint64([]byte(totalFileMagic), uint64(byteCount))
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

func decodeTotal(encoded []byte) (int64, error) {
	if len(encoded) == totalFileSize {
		byteCount := int64(binary.BigEndian.Uint64(encoded[len(totalFileMagic):]))
		if byteCount >= 0 && string(encoded) == string(encodeTotal(byteCount)) {
			return byteCount, nil
		}
	}
	return 0, errors.New("the file is damaged or has another format version")
}
