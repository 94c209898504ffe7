package systemsim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"
)

func (s *swarm) drawPack(random *rand.Rand) (name string, versions []fileSet) {
	if len(s.packVersions) > 1 {
		name = drawElement(random, slices.Sorted(maps.Keys(s.packVersions)))
	}
	return name, s.packVersions[name]
}

func (s *swarm) correctPack(random *rand.Rand) {
	name, versions := s.drawPack(random)
	s.publishVersion(name, s.drawCorrection(random, versions))
}

// drawCorrection returns an earlier version, or the newest with a few files changed.
func (s *swarm) drawCorrection(random *rand.Rand, versions []fileSet) fileSet {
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

// reorganizePack publishes a correction that changes names and no contents, and sometimes undoes it after duration.
func (s *swarm) reorganizePack(random *rand.Rand, duration time.Duration) {
	packName, versions := s.drawPack(random)
	previous := versions[len(versions)-1]
	files, paths := maps.Clone(previous), previous.listPaths()
	selected := drawElement(random, paths)
	selectPaths := func(isSelected func(string) bool) []string {
		return slices.DeleteFunc(slices.Clone(paths), func(name string) bool { return !isSelected(name) })
	}
	siblings := selectPaths(func(name string) bool { return path.Dir(name) == path.Dir(selected) })
	equalSized := selectPaths(func(name string) bool { return len(files[name]) == len(files[selected]) })
	isUndone := random.IntN(3) == 0
	switch random.IntN(4) {
	case 0: // A renamed directory.
		for _, name := range siblings {
			files.renameFile(name, path.Join(fmt.Sprint("day", len(versions)), path.Base(name)))
		}
	case 1: // New names in another order.
		for index, position := range random.Perm(len(equalSized)) {
			files.renameFile(equalSized[index], path.Join(path.Dir(equalSized[index]), fmt.Sprint("reel", len(versions), "-", position)))
		}
	case 2: // Exchanged names.
		for index, name := range equalSized {
			files[name] = previous[equalSized[(index+1)%len(equalSized)]]
		}
	default: // A subdirectory that is published in place of the pack.
		clear(files)
		for _, name := range siblings {
			files[strings.TrimPrefix(name, path.Dir(name)+"/")] = previous[name]
		}
		files["notes"], isUndone = drawBytes(random, 100), true
	}
	s.publishVersion(packName, files)
	if isUndone {
		time.Sleep(duration)
		s.publishVersion(packName, previous)
	}
}

func (f fileSet) renameFile(oldPath, newPath string) {
	data := f[oldPath]
	delete(f, oldPath)
	f[newPath] = data
}
