package manifest

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"

	"pollen/internal/protocol/embargo"
)

const (
	// SampleSize is the number of bytes that tells ciphertext from plaintext.
	SampleSize = 8
	// placeholderPrefix starts the path that stands in for that of an embargoed file.
	placeholderPrefix = ".embargo-"
	// maxSealedEntrySize allows for a path, the secrets, the nonce and the tag.
	maxSealedEntrySize = MaxPathSize + 128
)

// Encryption describes a file that was published under an embargo. The pack's stream has its
// ciphertext, also after the release.
type Encryption struct {
	Embargo embargo.ID

	sealedEntry  []byte       // the secrets and the path
	key          *embargo.Key // nil while the file is embargoed
	secrets      fileSecrets
	publicDigest Digest
}

type fileSecrets struct {
	ContentKey embargo.ContentKey
	Digest     Digest
	// Head starts and Tail ends with the file's first and last bytes of plaintext.
	Head, Tail [SampleSize]byte
}

// EmbargoSelector returns the key under which a file is to be published, or nil for none.
type EmbargoSelector func(File) (*embargo.Key, error)

// IsEmbargoed reports whether the file is encrypted and its table was decoded without the key. Its
// Path is then a placeholder, and its Digest is concealed.
func (f File) IsEmbargoed() bool { return f.Encryption != nil && f.Encryption.key == nil }

// IsUnlocked reports whether the file is encrypted and its table was decoded with the key.
func (f File) IsUnlocked() bool { return f.Encryption != nil && f.Encryption.key != nil }

// XORKeyStream encrypts or decrypts source, which is at fileOffset of an unlocked file, into target.
func (f File) XORKeyStream(target, source []byte, fileOffset int64) {
	f.Encryption.secrets.ContentKey.XORKeyStream(target, source, fileOffset)
}

// IsPlaintextEdge reports whether data, which starts or ends an unlocked file, is plaintext rather than ciphertext.
func (f File) IsPlaintextEdge(data []byte, fileOffset int64) bool {
	length := min(len(data), SampleSize)
	if fileOffset == 0 {
		return bytes.HasPrefix(data, f.Encryption.secrets.Head[:length])
	}
	return bytes.HasSuffix(data, f.Encryption.secrets.Tail[SampleSize-length:])
}

// PublicDigest returns the digest in the encoded table, which is Digest unless the file is unlocked.
func (f File) PublicDigest() Digest {
	if f.IsUnlocked() {
		return f.Encryption.publicDigest
	}
	return f.Digest
}

// IsListedIn reports whether digests, which must be ascending, has either digest of the file.
func (f File) IsListedIn(digests []Digest) bool {
	_, hasDigest := slices.BinarySearch(digests, f.Digest)
	_, hasPublicDigest := slices.BinarySearch(digests, f.PublicDigest())
	return f.Digest != 0 && (hasDigest || hasPublicDigest)
}

// Conceal returns the digest that the table has for these contents under key. With d itself, a
// member could confirm a guess of a short file.
func (d Digest) Conceal(key embargo.Key) Digest {
	return newDigest(key.ComputeMAC("digest", binary.LittleEndian.AppendUint64(nil, uint64(d))))
}

// encryptFiles sets the Encryption of each file for which selectEmbargo, which may be nil, returns a key.
func (t *Table) encryptFiles(directory string, contentHashes [][sha256.Size]byte, selectEmbargo EmbargoSelector) error {
	if selectEmbargo == nil {
		return nil
	}
	for _, path := range t.Directories {
		if key, err := selectEmbargo(File{Path: path}); key != nil || err != nil {
			return cmp.Or(err, fmt.Errorf("%q is an empty directory, whose name an embargo cannot hide; remove it or put a file in it", path))
		}
	}
	for index, file := range t.Files {
		key, err := selectEmbargo(file)
		if key != nil && err == nil {
			t.Files[index], err = file.encrypt(directory, key, contentHashes[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f File) encrypt(directory string, key *embargo.Key, contentHash [sha256.Size]byte) (File, error) {
	secrets := fileSecrets{ContentKey: key.DeriveContentKey(contentHash), Digest: f.Digest}
	path, length := filepath.Join(directory, f.Path), min(f.Size, SampleSize)
	if err := cmp.Or(readFileRange(path, 0, secrets.Head[:length]), readFileRange(path, f.Size-length, secrets.Tail[SampleSize-length:])); err != nil {
		return f, fmt.Errorf("read source file: %w", err)
	}
	entry, _ := binary.Append(nil, binary.BigEndian, secrets) // The type has a fixed size.
	f.Encryption = &Encryption{key.ID(), key.Seal(append(entry, embargo.PadText(f.Path)...)), key, secrets, f.Digest.Conceal(*key)}
	return f, nil
}

// PlaceholderPath returns the file's Path in a table that is decoded without the key. It changes with the real path and the contents.
func (e *Encryption) PlaceholderPath() string {
	hash := sha256.Sum256(e.sealedEntry)
	return fmt.Sprintf("%s%x", placeholderPrefix, hash[:12])
}

// appendEntry takes the place of appendPath. It starts with an empty path, which no file has.
func (e *Encryption) appendEntry(encoded []byte) []byte {
	encoded = binary.AppendUvarint(appendPath(encoded, "", ""), uint64(len(e.sealedEntry)))
	return append(binary.LittleEndian.AppendUint64(encoded, uint64(e.Embargo)), e.sealedEntry...)
}

// readEncryptedEntry returns nil unless the next entry is that of an encrypted file.
func (d *tableDecoder) readEncryptedEntry() (path string, encryption *Encryption) {
	remaining, isEncrypted := bytes.CutPrefix(d.remaining, []byte{0, 0})
	if !isEncrypted || d.format != tableFormatWithEncryption {
		return "", nil
	}
	d.remaining = remaining
	length := d.readInteger("encrypted entry length", maxSealedEntrySize)
	encryption = &Encryption{Embargo: embargo.ID(d.readUint64("embargo ID"))}
	encryption.sealedEntry, encryption.key = d.readBytes("encrypted entry", int(length)), d.keys[encryption.Embargo]
	if encryption.key == nil {
		return encryption.PlaceholderPath(), encryption
	}
	entry, openErr := encryption.key.Open(encryption.sealedEntry)
	secretsSize, err := binary.Decode(entry, binary.BigEndian, &encryption.secrets)
	if err := cmp.Or(openErr, err); err != nil {
		d.setError("decrypt a file's entry: %w", err)
	}
	return embargo.UnpadText(entry[secretsSize:]), encryption
}

// indexPaths sets pathOrder if the paths of encrypted files break the order of Files.
func (t *Table) indexPaths() {
	if slices.IsSortedFunc(t.Files, comparePaths) {
		return
	}
	for index := range t.Files {
		t.pathOrder = append(t.pathOrder, index)
	}
	slices.SortFunc(t.pathOrder, func(left, right int) int { return comparePaths(t.Files[left], t.Files[right]) })
}

// listKeys returns the distinct keys of the unlocked files.
func (t *Table) listKeys() (keys []embargo.Key) {
	for _, file := range t.Files {
		if file.IsUnlocked() && !slices.Contains(keys, *file.Encryption.key) {
			keys = append(keys, *file.Encryption.key)
		}
	}
	return keys
}
