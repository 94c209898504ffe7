// Package library presents a member's packs as films, with posters, descriptions and subtitles.
//
// It lists no film that is embargoed or taken down, and serves only the videos and sidecar
// files of listed films. Every byte comes from package playback, which verifies it and enforces
// takedowns. A pack's text leaves the package only as JSON or as plain text. Nothing is stored,
// and a Library is safe for concurrent use.
package library

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/playback"
	"pollen/internal/platform/units"
)

// A snapshot's progress may be stale for minSnapshotLifetime, or for lifetimeFactor times the time that it took to
// build, so that an open page takes 5% of a core at any number of files.
const (
	minSnapshotLifetime = 500 * time.Millisecond
	lifetimeFactor      = 20
)

// Member is the running peer.
type Member interface {
	ListPacks() []peer.PackListing
	RequestFileTables()
	Playback() *playback.Library
}

// Scope selects the packs that a client may see.
type Scope int

// The scopes.
const (
	AllPacks Scope = iota
	// PublicPacks omits those that are restricted to a group, for clients that show no token.
	PublicPacks
)

// Library is the films of one member.
type Library struct {
	member Member

	mutex        sync.Mutex               // held while a snapshot is built, so that concurrent requests share it
	snapshot     atomic.Pointer[snapshot] // Players read it without the mutex.
	layouts      map[string]packLayout
	descriptions map[string]cachedDescription
}

// New returns a Library that reads nothing until its first request.
func New(member Member) *Library { return &Library{member: member} }

// getSnapshot returns one with the current packs, embargoes, takedowns and preferences.
func (l *Library) getSnapshot() *snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	packs := l.member.ListPacks()
	if current := l.snapshot.Load(); current == nil || time.Now().After(current.expiry) || !slices.EqualFunc(current.listings, packs, isSameRevision) {
		l.snapshot.Store(l.buildSnapshotLocked(packs))
	}
	return l.snapshot.Load()
}

func isSameRevision(a, b peer.PackListing) bool {
	return a.Name == b.Name && a.Selection == b.Selection && a.IsQueued == b.IsQueued && a.IsPreferredEdition == b.IsPreferredEdition
}

// Refresh makes the next listing show every earlier change.
func (l *Library) Refresh() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.snapshot.Store(l.buildSnapshotLocked(l.member.ListPacks()))
}

// listVisiblePacks returns the names of the packs in scope, by the current catalog.
func (l *Library) listVisiblePacks(scope Scope) map[string]bool {
	isVisible := map[string]bool{}
	for _, pack := range l.member.ListPacks() {
		isVisible[pack.Name] = scope == AllPacks || pack.Group == ""
	}
	return isVisible
}

// ListFilms returns the films in scope, by the deadlines of their packs and then by title.
func (l *Library) ListFilms(scope Scope) (films []*Film) {
	current := l.getSnapshot()
	isVisible := l.listVisiblePacks(scope)
	for _, film := range current.films {
		if isVisible[film.Pack] {
			films = append(films, film)
		}
	}
	return films
}

// readSidecar waits for the contents of file, and refuses more than maxSize bytes.
func (l *Library) readSidecar(ctx context.Context, file playback.File, maxSize int64) ([]byte, error) {
	reader, err := l.member.Playback().Open(ctx, file)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if size := reader.File().Size; size > maxSize {
		return nil, fmt.Errorf("%w: it has %s, and the limit is %s", errTooLarge, units.FormatSize(size), units.FormatSize(maxSize))
	}
	return io.ReadAll(reader)
}

var errTooLarge = errors.New("the file is too large")
