package liveseed

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/exchange/metadata"
	"pollen/internal/live"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const (
	// checkpointFileName holds the data of a signed wire.Document, which states its own version.
	checkpointFileName = "stream"
	maxCheckpointSize  = 4 << 10
	// maxSaveDelay bounds what a slow disk adds to the latency of a chunk.
	maxSaveDelay = 250 * time.Millisecond
)

// checkpointStore keeps the newest announcement that a feed has signed, so that the
// segments of a feed that is lost can still be counted after the origin restarts.
type checkpointStore struct {
	config       Config
	documents    *metadata.Cache
	savedVersion atomic.Uint64
	saved        wait.Broadcast

	mutex sync.Mutex
	// receivedAt is the local time of the newest announcement, unless that was read from the disk.
	receivedAt time.Duration
	isReceived bool
}

func openCheckpointStore(config Config) *checkpointStore {
	c := &checkpointStore{config: config, documents: metadata.NewCache(config.OperatorKey)}
	data, err := disk.ReadFile(config.Host.FS(), c.getPath(), maxCheckpointSize)
	if err == nil {
		err = c.documents.Accept(&wire.Document{Kind: wire.StreamDocument, Data: data})
	}
	if err == nil && config.Catalog.IsKeyRevoked(identity.ReadSigner(data)) {
		c.documents = metadata.NewCache(config.OperatorKey)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("ignored the record of the last live stream", "path", c.getPath(), "error", err)
	}
	c.savedVersion.Store(c.getVersion())
	return c
}

func (c *checkpointStore) getPath() string {
	return filepath.Join(c.config.StateDirectory, checkpointFileName)
}

func (c *checkpointStore) getVersion() uint64 {
	return c.documents.Snapshot().Versions[wire.StreamDocument]
}

// getLatest returns zero values if no feed has connected yet.
func (c *checkpointStore) getLatest() (live.Announcement, *wire.Document) {
	snapshot := c.documents.Snapshot()
	announcement, err := live.DecodeAnnouncement(snapshot.Stream)
	if err != nil {
		return live.Announcement{}, nil
	}
	return announcement, &snapshot.Documents()[0]
}

// accept keeps the signed announcement data if it is the newest.
func (c *checkpointStore) accept(data []byte, receivedAt time.Duration) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousVersion := c.getVersion()
	err := c.documents.Accept(&wire.Document{Kind: wire.StreamDocument, Data: data})
	if c.getVersion() > previousVersion {
		c.receivedAt, c.isReceived = receivedAt, true
	}
	return err
}

// describeLatest returns the fields Announcement and AnnouncementAge of wire.LiveStatus.
func (c *checkpointStore) describeLatest() (document *wire.Document, age time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, document = c.getLatest(); c.isReceived {
		age = max(1, c.config.Host.LocalTime()-c.receivedAt)
	}
	return document, age
}

// saveChanges saves each new announcement until ctx is cancelled.
func (c *checkpointStore) saveChanges(ctx context.Context) {
	hasFailed := false
	c.documents.Follow(ctx, func(snapshot *metadata.Snapshot) {
		version := snapshot.Versions[wire.StreamDocument]
		if version > c.savedVersion.Load() && c.config.StateDirectory != "" {
			err := disk.ReplaceFile(c.config.Host.FS(), c.getPath(), snapshot.Documents()[0].Data, 0o600)
			if err != nil && !hasFailed {
				c.config.Logger.Warn("cannot save the record of the live stream", "error", err)
			}
			hasFailed = err != nil
		}
		c.savedVersion.Store(version)
		c.saved.Notify()
	})
}

// waitUntilSaved waits for at most maxSaveDelay.
func (c *checkpointStore) waitUntilSaved() {
	version, timeout := c.getVersion(), time.After(maxSaveDelay)
	for saved := c.saved.Changed(); c.savedVersion.Load() < version; saved = c.saved.Changed() {
		select {
		case <-saved:
		case <-timeout:
			return
		}
	}
}
