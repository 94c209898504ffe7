// Package playback reads the files of a member's packs while they download, for players.
//
// These invariants hold:
//
//   - Every returned byte is from a held piece that has just been verified against the signed manifest.
//   - A File names contents, not a path. Its reader follows them through renames, corrections, moves
//     and restarts of the peer, and fails once no pack has them. It never returns other contents.
//   - An embargoed file is unknown, and every read checks the takedowns.
//
// The package writes nothing, so no state survives a crash. A Library is safe for concurrent use.
package playback

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

const (
	// pollInterval separates the checks of a reader that waits.
	pollInterval = 25 * time.Millisecond
	// startTimeout limits the wait of Open for a peer, its store and the file table.
	startTimeout = 30 * time.Second
)

// The errors of a Library and its readers. GetStatusCode maps them to HTTP.
var (
	ErrNotFound       = errors.New("no pack has such a file")
	ErrReplaced       = errors.New("the organizer has replaced or withdrawn the file; get its new address")
	ErrTakenDown      = errors.New("the organizer has taken the file down")
	ErrSkipped        = errors.New(`the file is skipped or removed; select it on the page or with "pollen files get"`)
	ErrUnavailable    = errors.New("the member is starting, moving its files, or waiting for the file table or its disk")
	ErrTooManyReaders = fmt.Errorf("%d files are already being read", maxReaderCount)
)

// Member is the running peer.
type Member interface {
	// ListPacks returns the published versions, earliest deadline first. isKnown is false before the first catalog.
	ListPacks() (packs []Pack, isKnown bool)
	// IsTakenDown reports whether a takedown of the file is due.
	IsTakenDown(manifest.File) bool
	// NotifyPositions is called when the result of Library.ListPositions has changed. It must not block.
	NotifyPositions()
	// RequestFileTables makes the member fetch those that its queued packs lack. It must not block.
	RequestFileTables()
}

// Store is a store.Store, or a store.StoredFiles.
type Store interface {
	Selection() *selection.Selection
	Held() *bitmap.Bitmap
	ReadPiece(pieceIndex int, buffer []byte) (proof, data []byte, err error)
}

// Pack is the published version of one pack.
type Pack struct {
	// Name is the directory of the pack's files, or empty for the default pack.
	Name   string
	Header manifest.Header
	// Store is nil while it is closed.
	Store Store
	// IsStandIn means that Header and Store are what is on disk, because the published version is closed or lacks its
	// file table. They serve only whole files, since nothing fetches pieces for them.
	IsStandIn bool
	// Rate is that at which a film is expected to arrive, in bytes per second, or zero if it is unknown.
	Rate float64
	// IsPaused means that the member has paused the download.
	IsPaused bool
	// IsRestricted means that the pack is for a group.
	IsRestricted bool
}

// File identifies the contents of a file.
type File struct {
	// Path is as in inventory.FileProgress. It is only a preference among files with the same Version.
	Path    string `json:"path"`
	Version string `json:"version"`
	Size    int64  `json:"bytes"`
	// IsPublicOnly hides the packs with IsRestricted, at every read. A result keeps the value of the request.
	IsPublicOnly bool `json:"-"`
}

// Library gives access to the files of whichever peer is attached. The zero value has none.
type Library struct {
	usage
	timelines timelineCache

	mutex     sync.Mutex
	member    Member // nil between two peers
	indexes   map[uint64]*fileIndex
	positions positionList
}

// Attach makes the library read from member until detach is called. Readers then wait for the next one.
func (l *Library) Attach(member Member) (detach func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.member = member
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.member = nil
	}
}

func (l *Library) getMember() Member {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.member
}

// FindFile returns the current contents of path, in any letter case. It does not wait, and
// succeeds for a file that is skipped.
func (l *Library) FindFile(path string) (File, error) {
	found, err := l.locateFile(File{Path: path})
	return found.File, err
}

// location is a file in the published version of a pack.
type location struct {
	File
	pack      Pack
	selection *selection.Selection
	index     int // in selection.Files
}

func (l location) getEntry() manifest.File { return l.selection.Files[l.index] }

func (l location) findPiece(offset int64) int {
	return int((l.getEntry().Offset + offset) / int64(l.pack.Header.PieceSize))
}

// locateFile takes the file at file.Path if that has file.Version or none is given, and otherwise any file with that version.
func (l *Library) locateFile(file File) (found location, err error) {
	member := l.getMember()
	if member == nil {
		return found, ErrUnavailable
	}
	packs, isKnown := member.ListPacks()
	hasPath := false
	for _, pack := range packs {
		if pack.IsRestricted && file.IsPublicOnly {
			continue
		}
		index := l.indexFiles(pack, packs)
		if (index == nil || pack.IsStandIn) && pack.mayHaveFile(file, packs) {
			isKnown = false
		}
		if index == nil {
			continue
		}
		candidate, isAtPath := index.findPath(pack, file.Path)
		isAtPath = isAtPath && (!pack.IsStandIn || candidate.isWhole() && (file.Version == "" || candidate.Version == file.Version))
		if hasPath = hasPath || isAtPath; isAtPath && (file.Version == "" || candidate.Version == file.Version) {
			found = candidate
			break
		}
		if candidate, exists := index.findVersion(pack, file.Version); exists && found.selection == nil && (!pack.IsStandIn || candidate.isWhole() || member.IsTakenDown(candidate.getEntry())) {
			found = candidate
		}
	}
	switch {
	case found.selection != nil && (member.IsTakenDown(found.getEntry()) || found.selection.IsTakenDown(found.index)):
		return location{}, ErrTakenDown
	case found.selection != nil:
		found.IsPublicOnly = file.IsPublicOnly
		return found, nil
	case hasPath:
		return found, ErrReplaced
	case isKnown:
		return found, ErrNotFound
	}
	member.RequestFileTables()
	return found, ErrUnavailable
}

// mayHaveFile reports whether the answer for file must wait for the published file table of p, which is one of packs.
func (p Pack) mayHaveFile(file File, packs []Pack) bool {
	if file.Path == "" { // No address names the contents of a pack that has never had a table.
		return p.Store == nil || p.IsStandIn
	}
	path := manifest.FoldPath(file.Path)
	hasDirectory := func(pack Pack) bool {
		return pack.Name != "" && strings.HasPrefix(path, manifest.FoldPath(pack.Name)+"/")
	}
	return hasDirectory(p) || p.Name == "" && !slices.ContainsFunc(packs, hasDirectory)
}

func (l location) isWhole() bool {
	first, end := l.pack.Header.PieceRange(l.getEntry())
	return l.pack.Store.Held().CountRange(first, end) == end-first
}

// awaitFile is locateFile, but waits up to startTimeout while the file is unavailable.
func (l *Library) awaitFile(ctx context.Context, file File) (location, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		found, err := l.locateFile(file)
		if !errors.Is(err, ErrUnavailable) || !wait.Sleep(ctx, pollInterval) {
			return found, err
		}
	}
}
