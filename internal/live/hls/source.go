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
}

func (f fetcher) loadPlaylist(ctx context.Context, target location) (*loadedPlaylist, error) {
	text, base, err := f.readContents(ctx, target, byteRange{}, maxPlaylistSize)
	if err != nil {
		return nil, err
	}
	parsed, err := parsePlaylist(text)
	if err != nil {
		return nil, fmt.Errorf("read %v: %w", base, err)
	}
	return &loadedPlaylist{*parsed, base, target, text}, nil
}

// playlistFinder finds the media playlist that a source stands for.
type playlistFinder struct {
	fetcher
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
	selected, err := playlist.selectLayout(rates)
	if err == nil && len(playlist.variants) > 0 {
		playlist, err = f.loadPlaylist(ctx, selected.renditions[0].playlist)
	}
	return selected, playlist, err
}

// findPlaylist returns the source, unless that is a directory. It then returns the playlist
// that was modified last, or a multivariant playlist that lists that one.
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
	return newest, nil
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
