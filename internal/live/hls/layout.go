package hls

import (
	"cmp"
	"fmt"
	"slices"
)

// layout is the media playlists of an encoder that are broadcast.
type layout struct {
	// renditions is in ascending order of rate.
	renditions []renditionSource
	// variantCount is the number of variants from which they were selected.
	variantCount int
	// expectsVideo reports that the variants are not declared as audio only.
	expectsVideo bool
	// stoppedCount is the number of listed playlists that were left out because nothing writes them.
	stoppedCount int
}

type renditionSource struct {
	playlist location
	tracks   []trackSource
}

type trackSource struct {
	TrackInfo
	playlist location
}

// selectLayout takes one variant with video for each of rates, which is ascending, for as
// long as there are any: the nearest that leaves a lower variant for each lower rate.
func (p *loadedPlaylist) selectLayout(rates []int64) (layout, error) {
	if len(p.variants) == 0 {
		return layout{renditions: []renditionSource{{playlist: p.source}}, variantCount: 1}, nil
	}
	variants := slices.DeleteFunc(slices.Clone(p.variants), func(listed variant) bool { return listed.isAudioOnly })
	expectsVideo := len(variants) > 0
	if !expectsVideo {
		variants = slices.Clone(p.variants)
	}
	slices.SortStableFunc(variants, func(a, b variant) int { return cmp.Compare(a.rate, b.rate) })
	selected := layout{renditions: make([]renditionSource, min(len(rates), len(variants))), variantCount: len(variants), expectsVideo: expectsVideo}
	for rendition, rate := range slices.Backward(rates[:len(selected.renditions)]) {
		nearest := slices.MinFunc(variants[rendition:], func(a, b variant) int {
			return cmp.Compare(max(a.rate-rate, rate-a.rate), max(b.rate-rate, rate-b.rate))
		})
		variants = variants[:rendition+slices.Index(variants[rendition:], nearest)]
		var err error
		if selected.renditions[rendition], err = p.resolveVariant(nearest); err != nil {
			return layout{}, err
		}
	}
	return selected, nil
}

func (p *loadedPlaylist) resolveVariant(listed variant) (source renditionSource, err error) {
	for _, track := range p.tracks {
		if track.IsSubtitles && track.group != listed.subtitleGroup || !track.IsSubtitles && track.group != listed.audioGroup || track.uri == listed.uri {
			continue
		}
		playlist, err := p.base.resolveReference(track.uri)
		if err != nil {
			return source, err
		}
		source.tracks = append(source.tracks, trackSource{track.TrackInfo, playlist})
		if len(source.tracks) > maxTrackCount {
			return source, fmt.Errorf("%w: a variant has more than %d audio and subtitle tracks", ErrUnsupported, maxTrackCount)
		}
	}
	source.playlist, err = p.base.resolveReference(listed.uri)
	return source, err
}
