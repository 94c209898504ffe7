package audit

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// stateDirectoryName is the one entry of an output directory that is not content.
const stateDirectoryName = ".pollen"

// editedFileMarker is part of the name under which a member keeps an edited file.
const editedFileMarker = " (edited"

// File is one file of a pack.
type File struct {
	Path   string `json:"path"`   // relative, with slashes
	SHA256 string `json:"sha256"` // of the whole file, in hexadecimal
}

// HashDirectory hashes every file under a source or output directory.
func HashDirectory(directory string) ([]File, error) {
	var files []File
	tree := os.DirFS(directory)
	err := fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path == stateDirectoryName:
			return fs.SkipDir
		case entry.IsDir():
			return nil
		case !entry.Type().IsRegular():
			return fmt.Errorf("%q is not a regular file", path)
		}
		digest, err := hashFile(tree, path)
		files = append(files, File{path, digest})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("hash %s: %w", directory, err)
	}
	return files, nil
}

// HashBytes returns the SHA-256 of data in hexadecimal.
func HashBytes(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}

func hashFile(tree fs.FS, path string) (string, error) {
	file, err := tree.Open(path)
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), errors.Join(err, file.Close())
}

// CompareOutput returns nil if outputDirectory contains exactly the expected
// files, and otherwise the first difference.
func CompareOutput(outputDirectory string, expected []File) error {
	return (&Member{OutputDirectory: outputDirectory}).CompareOutput(expected)
}

// CompareOutput is like the function CompareOutput. A member takes the test bed's
// corruption of a finished file for its user's edit, so it may also have kept that version.
// The output may also have right files of the editions among packs, which a member deletes only after it has their originals.
func (m *Member) CompareOutput(expected []File, packs ...NamedPack) error {
	actual, err := HashDirectory(m.OutputDirectory)
	if err != nil {
		return err
	}
	if m.IsCorrupted() {
		actual = slices.DeleteFunc(actual, func(file File) bool { return strings.Contains(file.Path, editedFileMarker) })
	}
	for _, pack := range packs {
		actual = slices.DeleteFunc(actual, func(file File) bool {
			name, isInPack := strings.CutPrefix(file.Path, pack.Name+"/")
			return pack.IsEdition && isInPack && slices.Contains(pack.Files, File{name, file.SHA256})
		})
	}
	unmatched := make(map[string]string, len(actual))
	for _, file := range actual {
		unmatched[file.Path] = file.SHA256
	}
	for _, file := range expected {
		if unmatched[file.Path] != file.SHA256 {
			return fmt.Errorf("%q is missing or differs from the source", file.Path)
		}
		delete(unmatched, file.Path)
	}
	if index := slices.IndexFunc(actual, func(file File) bool { return unmatched[file.Path] != "" }); index >= 0 {
		return fmt.Errorf("%q is not in the source", actual[index].Path)
	}
	return nil
}
