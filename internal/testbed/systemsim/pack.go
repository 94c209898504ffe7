package systemsim

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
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

// packLifetime is the time from the start of a history to the pack's deadline.
const packLifetime = time.Hour

// fileSet maps relative paths, with slashes, to contents that are never modified.
type fileSet map[string][]byte

func (f fileSet) listPaths() []string { return slices.Sorted(maps.Keys(f)) }

// drawFiles returns files of very unequal sizes, some of them empty, that add up to totalSize.
func drawFiles(random *rand.Rand, fileCount, totalSize int) fileSet {
	files := fileSet{}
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

// drawCorrection returns an earlier version, or the newest with a few files changed.
func (s *swarm) drawCorrection(random *rand.Rand) fileSet {
	versions := s.listVersions()
	if len(versions) > 1 && random.IntN(4) == 0 {
		return versions[random.IntN(len(versions)-1)]
	}
	files := maps.Clone(versions[len(versions)-1])
	for range 1 + random.IntN(3) {
		paths := files.listPaths()
		changed, other := paths[random.IntN(len(paths))], paths[random.IntN(len(paths))]
		data, added := files[changed], drawBytes(random, drawLogUniform(random, 1, s.plan.PackSize/4))
		switch offset := random.IntN(len(data) + 1); random.IntN(6) {
		case 0:
			files[changed] = slices.Concat(data[:offset], added, data[min(offset+len(added), len(data)):])
		case 1:
			files[changed] = slices.Concat(data[:offset], added)
		case 2:
			files[changed], files[other] = files[other], data
		case 3:
			delete(files, changed)
			files[drawPath(random, random.IntN(100))] = data
		case 4:
			delete(files, changed)
			fallthrough
		default:
			files[drawPath(random, random.IntN(100))] = added
		}
	}
	return files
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
	err := os.CopyFS(sourceDirectory, source)
	if err == nil {
		options := manifest.BuildOptions{PieceSize: s.plan.PieceSize, Published: time.Now(), Deadline: s.start.Add(packLifetime)}
		_, err = s.operator.Publish(context.Background(), sourceDirectory, options)
	}
	if err != nil {
		s.evidence.addViolation(Liveness, "publish version %d: %v", len(s.versions)+1, err)
	}
	s.versions = append(s.versions, files)
}

func (s *swarm) listVersions() []fileSet {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	return s.versions
}
