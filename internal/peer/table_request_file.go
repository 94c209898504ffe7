package peer

import (
	"path/filepath"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
)

// tableRequestFileName is an empty file in the state directory, by which a command asks for Peer.RequestFileTables.
const tableRequestFileName = "table-request"

// RequestFileTablesOf makes the peer that uses stateDirectory call RequestFileTables within statusInterval. It
// reports whether there is such a peer, and the request could be stored.
func RequestFileTablesOf(stateDirectory string) bool {
	return isStatusFileLocked(stateDirectory) && fileio.CreateEmptyFile(disk.OS{}, filepath.Join(stateDirectory, tableRequestFileName)) == nil
}

// pollTableRequest makes no system call for a member with one pack, which has no queued one.
func (p *Peer) pollTableRequest(packs []packProgress) {
	if len(packs) < 2 {
		return
	}
	fileSystem, path := p.config.Host.FS(), filepath.Join(p.config.StateDirectory, tableRequestFileName)
	if exists, _ := fileio.IsRegularFile(fileSystem, path); exists && fileSystem.Remove(path) == nil {
		p.RequestFileTables()
	}
}
