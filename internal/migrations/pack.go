package migrations

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/protocol/bitmap"
)

// The formats of this file predate named packs, so only the default pack can have them.
const (
	// headerMagic1 starts a header file of 0.1.0, which has no checksum.
	headerMagic1  = "pollen store 1\n"
	maxHeaderSize = 4 << 10
	// archivePrefix starts the name of a directory to which 0.1.0 copied the owed pieces of a superseded version.
	archivePrefix = "archive-"
	packPrefix    = "pack-"
	maxRulesSize  = 64 << 20
)

// oldVersion is a directory with a header file of format 1.
type oldVersion struct {
	*layout.Version
	// archiveDirectory has that file, or is empty if Version.Directory has it.
	archiveDirectory string
}

// rulesFile is selection.json. Format 1, of 0.2.0, has no Generation.
type rulesFile struct {
	Format     int             `json:"format"`
	Generation uint64          `json:"generation"`
	Rules      json.RawMessage `json:"rules"`
}

func convertPack(root layout.Location) error {
	for _, old := range listOldVersions(root) {
		if err := old.convertFiles(); err != nil {
			return err
		}
	}
	return convertRules(root)
}

func listOldVersions(root layout.Location) (versions []oldVersion) {
	names, _ := root.ListDirectory(root.StateDirectory) // none after an error
	for _, name := range slices.Backward(names) {       // Each pack directory precedes the archive that is merged into it.
		prefix := strings.TrimRight(name, "0123456789")
		generation, err := strconv.ParseUint(name[len(prefix):], 10, 64)
		if isVersion := prefix == packPrefix || prefix == archivePrefix; err != nil || !isVersion {
			continue
		}
		old, directory := oldVersion{Version: root.NewVersion(generation)}, filepath.Join(root.StateDirectory, name)
		if prefix == archivePrefix {
			old.archiveDirectory = directory
		}
		encoded, isOld := bytes.CutPrefix(readInput(root.FS, filepath.Join(directory, layout.HeaderFileName), maxHeaderSize), []byte(headerMagic1))
		if isOld && cbor.Unmarshal(encoded, &old.Header) == nil && old.Header.Validate() == nil {
			versions = append(versions, old)
		}
	}
	return versions
}

// convertFiles replaces or deletes the old header file last, since that marks the version as unconverted.
func (v oldVersion) convertFiles() error {
	if v.archiveDirectory != "" {
		return v.mergeArchive()
	}
	if err := v.convertRecord(); err != nil {
		return err
	}
	return v.WriteHeader()
}

// convertRecord converts format 1, which is the words of the two bitmaps. It has no checksum, so its held pieces are not trusted.
func (v oldVersion) convertRecord() error {
	const wordSize = bitmap.WordBits / 8
	record := pieces.NewRecord(v.Version)
	ownedOffset := wordSize * len(record.Held.Words())
	size := ownedOffset + wordSize*len(record.Owned.Words()) // A record of format 2 is always larger.
	data := readInput(v.FS, v.GetStatePath(layout.RecordFileName), int64(size))
	if len(data) != size {
		return v.SyncDirectory(v.Directory) // A killed process may have converted it without that sync.
	}
	for index := range record.Owned.Words() {
		record.Owned.SetWord(index, binary.LittleEndian.Uint64(data[ownedOffset+index*wordSize:]))
	}
	return pieces.CreateUnverifiedRecord(v.Version, record.Owned)
}

// mergeArchive moves the archived pieces to the spool of an ordinary superseded version, which it creates if necessary.
func (v oldVersion) mergeArchive() error {
	if err := errors.Join(v.WriteHeader(), v.SyncDirectory(v.StateDirectory)); err != nil {
		return err
	}
	archive := *v.Version
	archive.Directory = v.archiveDirectory
	if err := pieces.UseSpool(&archive, func(source *pieces.Spool) error { return copySpool(source, v.Version) }); err != nil {
		return err
	}
	if err := fileio.RemoveFile(v.FS, archive.GetStatePath(layout.SpoolFileName)); err != nil { // It must not outlast the header.
		return err
	}
	return fileio.RemoveFlatDirectory(v.FS, v.archiveDirectory)
}

func copySpool(source *pieces.Spool, version *layout.Version) (err error) {
	target, err := pieces.OpenSpool(version)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	added := pieces.Subtract(source.Held, target.Held)
	for _, piece := range added {
		data := make([]byte, version.Header.PieceLength(piece))
		proof, err := source.ReadPiece(piece, data)
		if err == nil {
			err = target.WritePiece(piece, proof, data)
		}
		if err != nil {
			return err
		}
	}
	return target.CommitPieces(added)
}

// readOldRules returns nil unless the file has format 1.
func readOldRules(root layout.Location) *rulesFile {
	var file rulesFile
	if json.Unmarshal(readInput(root.FS, root.GetRulesPath(), maxRulesSize), &file) != nil || file.Format != 1 {
		return nil
	}
	return &file
}

// convertRules assigns the rules to the version that describes the files: the oldest that has a table and is not retired.
func convertRules(root layout.Location) error {
	file := readOldRules(root)
	if file == nil {
		return nil
	}
	versions, err := root.ListVersions()
	if err != nil {
		return err
	}
	file.Format = 2
	if index := slices.IndexFunc(versions, func(v *layout.Version) bool { return !v.IsRetired() && v.HasMarker(layout.TableFileName) }); index >= 0 {
		file.Generation = versions[index].Generation
	}
	return root.WriteJSON(root.GetRulesPath(), file)
}
