package load

import (
	"bufio"
	"context"
	"fmt"
	"sync"
	"time"

	"pollen/internal/exchange/metadata"
	"pollen/internal/live"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const eventFlushInterval = 100 * time.Millisecond

// audience is what the participants of one process share. It verifies each document once for all of them.
type audience struct {
	documents *metadata.Cache
	verifier  *live.Verifier

	mutex sync.Mutex
	// snapshots has, by a document's or a delta's bytes, the result of its first acceptance.
	snapshots map[string]*metadata.Snapshot

	logMutex sync.Mutex
	log      *bufio.Writer
}

func newAudience(config *Config) *audience {
	key := config.Authority.PublicKey()
	return &audience{documents: metadata.NewCache(key), verifier: live.NewVerifier(key), snapshots: map[string]*metadata.Snapshot{}, log: bufio.NewWriter(config.EventLog)}
}

// acceptPart returns a snapshot with the document of part, which is whole if its Base is zero.
func (a *audience) acceptPart(part wire.DocumentPart) (_ *metadata.Snapshot, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if snapshot := a.snapshots[string(part.Data)]; snapshot != nil {
		return snapshot, nil
	}
	var retry *wire.DocumentVersions
	if part.Base == 0 {
		err = a.documents.Accept(&wire.Document{Kind: part.Kind, Data: append([]byte(nil), part.Data...)})
	} else if retry, err = a.documents.ResolveUpdate(&wire.DocumentUpdate{Parts: []wire.DocumentPart{part}}, a.documents.Accept); retry != nil {
		err = fmt.Errorf("the delta from version %d to %d of document kind %d does not apply", part.Base, part.Version, part.Kind)
	}
	if err != nil {
		return nil, err
	}
	a.snapshots[string(part.Data)] = a.documents.Snapshot()
	return a.documents.Snapshot(), nil
}

func (a *audience) recordEvent(member identity.MemberID, name string) {
	a.logMutex.Lock()
	defer a.logMutex.Unlock()
	fmt.Fprintln(a.log, time.Now().UnixMilli(), uint64(member), name)
}

// flushEvents runs until ctx is done. The reader of the log notices a failed write by the events that it lacks.
func (a *audience) flushEvents(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, eventFlushInterval)
		a.logMutex.Lock()
		_ = a.log.Flush()
		a.logMutex.Unlock()
	}
}
