package systemsim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing/fstest"
	"time"

	"pollen/internal/operator/publish"
	"pollen/internal/protocol/manifest"
)

// fileSet maps relative paths, with slashes, to contents that are never modified.
type fileSet map[string][]byte

func (f fileSet) listPaths() []string { return slices.Sorted(maps.Keys(f)) }

// String lists each file's path, size and checksum.
func (f fileSet) String() (text string) {
	for _, path := range f.listPaths() {
		text += fmt.Sprintf("%s:%d:%08x ", path, len(f[path]), crc32.ChecksumIEEE(f[path]))
	}
	return text
}

// drawFiles returns files of very unequal sizes, some of them empty, that add up to the
// pack size. The files of equal size, if any, take half of that.
func (p *Plan) drawFiles() fileSet {
	random, files := rand.New(rand.NewPCG(0, p.Seed)), fileSet{}
	fileCount, totalSize := p.FileCount, p.PackSize
	for index := range p.EqualSizeFileCount {
		data := drawBytes(random, p.PackSize/2/p.EqualSizeFileCount)
		files[drawPath(random, fileCount+index)] = data
		totalSize -= len(data)
	}
	for index := range fileCount {
		size := totalSize
		if index < fileCount-1 {
			size = drawLogUniform(random, 1, 1+totalSize/2) - 1
		}
		totalSize -= size
		files[drawPath(random, index)] = drawBytes(random, size)
	}
	return files
}

func drawPath(random *rand.Rand, number int) string {
	directories := []string{"", "films", "films/shorts", "stills"}
	return path.Join(directories[random.IntN(len(directories))], fmt.Sprint("file", number))
}

func drawBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, 0, size+8)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, random.Uint64())
	}
	return data[:size]
}

// publication is one version of one pack.
type publication struct {
	*manifest.Source
	packName string
}

// publishVersion does nothing if files equal the newest version of the pack.
func (s *swarm) publishVersion(packName string, files fileSet) {
	defer s.beginCommand()()
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	if earlier := s.packVersions[packName]; len(earlier) > 0 && maps.EqualFunc(files, earlier[len(earlier)-1], bytes.Equal) {
		return
	}
	target := publish.PackOptions{Name: packName, OutsidePaths: append(slices.DeleteFunc(files.listPaths(), hasTitle), publish.AllPaths)}
	files, release := s.planEmbargo(&target, files)
	source, err := s.publishFiles(target, files)
	if errors.Is(err, publish.ErrTakenDown) || errors.Is(err, publish.ErrAlreadyPublic) || errors.Is(err, publish.ErrUndeclared) {
		return
	} else if err != nil {
		s.evidence.addViolation(Liveness, "publish version %d: %v", len(s.versions)+1, err)
		return
	}
	s.packVersions[packName] = append(s.packVersions[packName], files)
	output := fileSet{}
	for name, versions := range s.packVersions {
		for filePath, data := range versions[len(versions)-1] {
			output[path.Join(name, filePath)] = data
		}
	}
	s.versions, s.publications = append(s.versions, output), append(s.publications, publication{source, packName})
	s.recordSuspensionsLocked()
	if !release.IsZero() {
		s.startEmbargo(release)
	}
	s.logger.Info("version published", "version", len(s.versions), "files", output.String())
}

func (s *swarm) publishFiles(target publish.PackOptions, files fileSet) (*manifest.Source, error) {
	sourceDirectory, source := filepath.Join(s.directory, fmt.Sprint("source", len(s.versions)+1)), fstest.MapFS{}
	if target.IsEdition { // It may keep its version, and then moves to this directory.
		sourceDirectory = filepath.Join(s.directory, fmt.Sprint("edition of ", target.Name, len(s.versions), "-", time.Now().UnixNano()))
	}
	for path, data := range files {
		source[path] = &fstest.MapFile{Data: data}
	}
	if err := errors.Join(os.RemoveAll(sourceDirectory), os.CopyFS(sourceDirectory, source)); err != nil { // A refused version leaves its files.
		return nil, err
	}
	lifetime := cmp.Or(s.plan.PackLifetime, time.Hour)
	if target.Name == juryPack && !target.IsEdition { // It interrupts the other packs.
		target.Group, lifetime = juryPack, lifetime/2
	}
	options := manifest.BuildOptions{PieceSize: s.plan.PieceSize, Published: time.Now(), Deadline: cmp.Or(s.fixedDeadline, time.Now().Add(lifetime))}
	if s.plan.Seed%4 != 3 { // Shared pieces are the harder case, and the packs of earlier releases have them.
		options.Layout = manifest.Packed
	}
	return publish.Pack(context.Background(), s.operator, target, sourceDirectory, options)
}

func (s *swarm) listVersions() []fileSet {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	return s.versions
}

// findNewestVersion returns the highest version of the packs with names.
func (s *swarm) findNewestVersion(names ...string) (version uint64) {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	for index, published := range s.publications {
		if slices.Contains(names, published.packName) {
			version = uint64(index + 1)
		}
	}
	return version
}
