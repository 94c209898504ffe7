package hls

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const maxPlaylistSize = 4 << 20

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
	// expectsVideo reports that the source lists a variant which is not declared as audio only.
	expectsVideo bool
}

// findMediaPlaylist loads the media playlist. Of several variants it takes the one with
// video that is nearest to rate, in bytes per second.
func (f *playlistFinder) findMediaPlaylist(ctx context.Context, rate int64) (*loadedPlaylist, error) {
	target, err := f.findPlaylist(ctx)
	if err != nil {
		return nil, err
	}
	playlist, err := f.loadPlaylist(ctx, target)
	if err != nil {
		return nil, err
	}
	variants := slices.DeleteFunc(slices.Clone(playlist.variants), func(listed variant) bool { return listed.isAudioOnly })
	f.expectsVideo = len(variants) > 0
	if len(variants) == 0 {
		variants = playlist.variants
	}
	if len(variants) == 0 {
		return playlist, nil
	}
	nearest := slices.MinFunc(variants, func(a, b variant) int {
		return cmp.Compare(max(a.rate-rate, rate-a.rate), max(b.rate-rate, rate-b.rate))
	})
	if target, err = playlist.base.resolveReference(nearest.uri); err != nil {
		return nil, err
	}
	return f.loadPlaylist(ctx, target)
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
	}
	newest := location{path: filepath.Join(f.source.path, f.newest.Name())}
	for _, file := range files {
		candidate := location{path: filepath.Join(f.source.path, file.Name())}
		if playlist, err := f.loadPlaylist(ctx, candidate); err == nil && playlist.listsVariant(newest) {
			return candidate, nil
		}
	}
	return newest, nil
}

func (p *loadedPlaylist) listsVariant(target location) bool {
	return slices.ContainsFunc(p.variants, func(listed variant) bool {
		resolved, err := p.base.resolveReference(listed.uri)
		return err == nil && resolved == target
	})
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
