package layout

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// A header file is a magic line, the manifest header in CBOR and a CRC-32. Every later
// format must also end in that checksum, to be told from damage.
const (
	headerMagic       = "pollen store 2\n"
	maxHeaderFileSize = 4 << 10
)

// errNoHeader reports that a header file is absent or damaged. The catalog supplies
// the header again.
var errNoHeader = errors.New("no intact header file")

func readHeader(fileSystem disk.FS, directory string) (header manifest.Header, err error) {
	path := filepath.Join(directory, HeaderFileName)
	contents, err := disk.ReadFile(fileSystem, path, maxHeaderFileSize)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrTooLarge) {
		return header, errNoHeader
	} else if err != nil {
		return header, err
	}
	body := bytes.Clone(contents[:max(0, len(contents)-crc32.Size)])
	if !bytes.Equal(appendChecksum(body), contents) {
		return header, errNoHeader
	}
	encoded, isKnownFormat := bytes.CutPrefix(body, []byte(headerMagic))
	if !isKnownFormat {
		return header, fmt.Errorf("the format of %s is newer than %q; update Pollen", path, headerMagic)
	}
	if cbor.Unmarshal(encoded, &header) != nil || header.Validate() != nil {
		return header, errNoHeader
	}
	return header, nil
}

// WriteHeader durably creates the version's directory and header file.
func (v *Version) WriteHeader() error {
	encoded, err := cbor.Marshal(v.Header)
	if err != nil {
		return err
	}
	if err := v.MakeOwnDirectory(v.Directory, 0o700); err != nil {
		return err
	}
	return disk.ReplaceFile(v, v.GetStatePath(HeaderFileName), appendChecksum(append([]byte(headerMagic), encoded...)), 0o600)
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}
