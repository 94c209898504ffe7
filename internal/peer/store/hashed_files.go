package store

import (
	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
)

// Cache passes what one Store has verified to the next one of the same pack, so that a correction
// reads only what it changes. The zero value is empty. One open Store uses it at a time.
type Cache struct {
	// Handles, unless nil, limits the open files of all packs of a member together.
	Handles *fileio.HandlePool

	layouts     layout.Cache
	hashedFiles map[string]hashedFile // by path in the table; owned by Run
}

// hashedFile describes a file as this process verified it.
type hashedFile struct {
	edits.Stamp
	edges [2]int64 // see edits.FindEdges
}
