package viewer

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"pollen/internal/live/hls"
	"pollen/internal/platform/disk"
)

const (
	timelineFileName = "playback-timeline"
	timelineVersion  = 1
	// maxTimelineSeconds exceeds every decode time, including one that counts from the Unix epoch.
	maxTimelineSeconds = 1 << 40
)

// timelineRecord is the whole file, in little-endian byte order. It is overwritten in place,
// and not synced, because no player survives a loss of power.
type timelineRecord struct {
	Version uint32
	hls.Timeline
}

// loadTimeline lets an open player continue the timeline of the previous process. It ignores a missing or invalid file.
func (v *Viewer) loadTimeline() {
	var record timelineRecord
	data, err := disk.ReadFile(v.config.Host.FS(), filepath.Join(v.config.StateDirectory, timelineFileName), int64(binary.Size(record)))
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, &record)
	}
	if err == nil && record.Version == timelineVersion && 0 <= record.OffsetSeconds && record.OffsetSeconds <= record.EndSeconds && record.EndSeconds < maxTimelineSeconds {
		v.window.SetEarlierTimeline(record.Timeline)
	}
}

// saveTimeline writes the window's timeline unless it is zero or equals saved. It returns what the file then holds.
func (v *Viewer) saveTimeline(saved hls.Timeline) hls.Timeline {
	timeline := v.window.GetTimeline()
	if timeline == saved || timeline == (hls.Timeline{}) {
		return saved
	}
	file, err := v.config.Host.FS().OpenFile(filepath.Join(v.config.StateDirectory, timelineFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		data, _ := binary.Append(nil, binary.LittleEndian, timelineRecord{timelineVersion, timeline}) // It accepts every fixed-size value.
		_, err = file.WriteAt(data, 0)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		v.config.Logger.Debug("could not save the timeline of live segments", "error", err)
		return saved
	}
	return timeline
}
