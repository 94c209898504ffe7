package store

import (
	"fmt"
	"io/fs"
	"time"

	"pollen/internal/platform/disk"
)

// DefaultGrowthTimeout outlasts the usual stalls of a copy from a slow drive.
const DefaultGrowthTimeout = 8 * time.Second

// errGrowing makes a file count as locked, as it is on Windows during a copy.
var errGrowing = fmt.Errorf("another program is writing the file: %w", fs.ErrPermission)

// isGrowing reports whether a finalized file with info is too short and is being written, as while
// the member copies the same contents over it. The writer would follow it to an edited name.
func (p *pack) isGrowing(fileIndex int, info disk.Info) bool {
	if !info.Type.IsRegular() || info.Size >= p.Table.Files[fileIndex].Size {
		return false
	}
	return time.Since(time.Unix(0, info.Modified)).Abs() < p.growthTimeout || disk.HasWriter(p.FS, p.GetFinalPath(fileIndex))
}
