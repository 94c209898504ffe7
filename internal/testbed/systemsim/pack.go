package systemsim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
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

// publishVersion does nothing if files equal the newest version.
func (s *swarm) publishVersion(files fileSet) {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	if len(s.versions) > 0 && maps.EqualFunc(files, s.versions[len(s.versions)-1], bytes.Equal) {
		return
	}
	sourceDirectory, source := filepath.Join(s.directory, fmt.Sprint("source", len(s.versions)+1)), fstest.MapFS{}
	for path, data := range files {
		source[path] = &fstest.MapFile{Data: data}
	}
	var published *manifest.Source
	err := os.CopyFS(sourceDirectory, source)
	if err == nil {
		options := manifest.BuildOptions{PieceSize: s.plan.PieceSize, Published: time.Now(), Deadline: time.Now().Add(cmp.Or(s.plan.PackLifetime, time.Hour))}
		published, err = s.operator.Publish(context.Background(), sourceDirectory, options)
	}
	if err != nil {
		s.evidence.addViolation(Liveness, "publish version %d: %v", len(s.versions)+1, err)
		return
	}
	s.logger.Info("version published", "version", len(s.versions)+1, "files", files.String())
	s.versions, s.sources = append(s.versions, files), append(s.sources, published)
}

func (s *swarm) listVersions() []fileSet {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	return s.versions
}
