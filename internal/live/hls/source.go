package hls

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pollen/internal/platform/wait"
)

const (
	maxPlaylistSize = 4 << 20
	// multivariantDelay allows for ffmpeg, which writes that playlist after the first media playlists.
	multivariantDelay = 500 * time.Millisecond
)

// loadedPlaylist is a playlist with the location against which its URIs are resolved.
type loadedPlaylist struct {
	sourcePlaylist
	base location
	// source is the location that was requested. It differs from base after a redirect.
	source location
	text   []byte
	// modifiedAt is zero if unknown.
	loadedAt, modifiedAt time.Time
}

func (f fetcher) loadPlaylist(ctx context.Context, target location) (*loadedPlaylist, error) {
	loaded, err := f.readContents(ctx, target, byteRange{}, maxPlaylistSize)
	if err != nil {
		return nil, err
	}
	parsed, err := parsePlaylist(loaded.data)
	if err != nil {
		return nil, fmt.Errorf("read %v: %w", loaded.location, err)
	}
	return &loadedPlaylist{*parsed, loaded.location, target, loaded.data, time.Now(), loaded.modifiedAt}, nil
}

// playlistFinder finds the media playlist that a source stands for.
type playlistFinder struct {
	fetcher
	segmentDuration time.Duration
	// newest is the most recently modified playlist that a source directory has held. It is
	// kept while a restarting encoder removes it, so that no older playlist is selected.
	newest fs.FileInfo
}

// findLayout selects the variants for rates, and loads the media playlist of the first.
func (f *playlistFinder) findLayout(ctx context.Context, rates []int64) (layout, *loadedPlaylist, error) {
	target, err := f.findPlaylist(ctx)
	if err != nil {
		return layout{}, nil, err
	}
	playlist, err := f.loadPlaylist(ctx, target)
	if err != nil {
		return layout{}, nil, err
	}
	stoppedCount := f.removeStoppedPlaylists(ctx, playlist)
	selected, err := playlist.selectLayout(rates)
	selected.stoppedCount = stoppedCount
	if err == nil && len(playlist.variants) > 0 {
		playlist, err = f.loadPlaylist(ctx, selected.renditions[0].playlist)
	}
	return selected, playlist, err
}

// removeStoppedPlaylists removes the variants and the audio of listing whose files have not been
// written while another variant got two segments, and returns their number. A multivariant
// playlist outlives an encoder that is restarted with fewer outputs.
func (f *playlistFinder) removeStoppedPlaylists(ctx context.Context, listing *loadedPlaylist) int {
	if listing.base.url != nil {
		return 0
	}
	var writtenAt time.Time
	for _, listed := range listing.variants {
		if previous := f.findPreviousWrite(ctx, listing, listed.uri); !listed.isAudioOnly && previous.After(writtenAt) {
			writtenAt = previous
		}
	}
	isStopped := func(uri string) bool {
		return isOlderBy(listing.readModificationTime(uri), writtenAt, f.segmentDuration)
	}
	listedCount := len(listing.variants) + len(listing.tracks)
	listing.variants = slices.DeleteFunc(listing.variants, func(listed variant) bool { return isStopped(listed.uri) })
	listing.tracks = slices.DeleteFunc(listing.tracks, func(listed listedTrack) bool { return !listed.IsSubtitles && isStopped(listed.uri) })
	return listedCount - len(listing.variants) - len(listing.tracks)
}

// findPreviousWrite returns when the playlist file at uri got its last segment but one, or zero.
func (f fetcher) findPreviousWrite(ctx context.Context, listing *loadedPlaylist, uri string) time.Time {
	target, err := listing.base.resolveReference(uri)
	if err != nil || target.url != nil {
		return time.Time{}
	}
	playlist, err := f.loadPlaylist(ctx, target)
	if err != nil || len(playlist.entries) < 2 {
		return time.Time{}
	}
	last := playlist.entries[len(playlist.entries)-2:]
	return slices.MinFunc([]time.Time{playlist.readModificationTime(last[0].media.uri), playlist.modifiedAt.Add(-last[1].duration)}, time.Time.Compare)
}

// readModificationTime returns that of the file at uri, that of p if the file is missing, or zero for a URL.
func (p *loadedPlaylist) readModificationTime(uri string) time.Time {
	target, err := p.base.resolveReference(uri)
	if err != nil || target.url != nil {
		return time.Time{}
	}
	if info, err := os.Stat(target.path); err == nil {
		return info.ModTime()
	}
	return p.modifiedAt
}

// findPlaylist returns the source, unless that is a directory. It then returns the playlist
// that was modified last, a multivariant playlist that lists that one, or the video that it accompanies.
func (f *playlistFinder) findPlaylist(ctx context.Context) (location, error) {
	if info, err := os.Stat(f.source.path); err != nil || !info.IsDir() {
		return f.source, nil
	}
	files, err := listPlaylists(f.source.path)
	if err != nil {
		return location{}, err
	}
	if f.newest == nil || files[0].ModTime().After(f.newest.ModTime()) {
		f.newest = files[0]
		wait.Sleep(ctx, multivariantDelay)
		if files, err = listPlaylists(f.source.path); err != nil {
			return location{}, err
		}
	}
	newest := location{path: filepath.Join(f.source.path, f.newest.Name())}
	for _, file := range files {
		candidate := location{path: filepath.Join(f.source.path, file.Name())}
		if playlist, err := f.loadPlaylist(ctx, candidate); err == nil && playlist.listsPlaylist(newest) {
			return candidate, nil
		}
	}
	return f.findVideoPlaylist(ctx, newest, files), nil
}

// findVideoPlaylist returns newest, unless that has only subtitles or audio and another of files
// that is still written has video.
func (f *playlistFinder) findVideoPlaylist(ctx context.Context, newest location, files []fs.FileInfo) location {
	if len(files) == 1 {
		return newest
	}
	if segment := f.readLastSegment(ctx, newest); !isWebVTT(segment.Media) && !segment.detectFormat().isAudioOnly() {
		return newest
	}
	for _, file := range files {
		candidate := location{path: filepath.Join(f.source.path, file.Name())}
		if !isOlderBy(file.ModTime(), f.newest.ModTime(), stallDurations*f.segmentDuration) && f.readLastSegment(ctx, candidate).detectFormat().hasVideo {
			return candidate
		}
	}
	return newest
}

// readLastSegment returns an empty segment on failure.
func (f fetcher) readLastSegment(ctx context.Context, source location) *Segment {
	playlist, err := f.loadPlaylist(ctx, source)
	if err != nil || len(playlist.entries) == 0 {
		return &Segment{}
	}
	file, _ := f.readEntry(ctx, playlist, playlist.entries[len(playlist.entries)-1])
	return &file.Segment
}

func (p *loadedPlaylist) listsPlaylist(target location) bool {
	isTarget := func(uri string) bool {
		resolved, err := p.base.resolveReference(uri)
		return err == nil && resolved == target
	}
	return slices.ContainsFunc(p.variants, func(listed variant) bool { return isTarget(listed.uri) }) ||
		slices.ContainsFunc(p.tracks, func(listed listedTrack) bool { return isTarget(listed.uri) })
}

// listPlaylists returns at least one playlist, newest first. It leaves out hidden files.
func listPlaylists(directory string) (files []fs.FileInfo, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if name := entry.Name(); name[0] == '.' || !strings.EqualFold(filepath.Ext(name), ".m3u8") {
			continue
		}
		if info, err := entry.Info(); err == nil { // The encoder may have removed it.
			files = append(files, info)
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("find a .m3u8 file in %s: %w", directory, fs.ErrNotExist)
	}
	slices.SortStableFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	return files, nil
}
