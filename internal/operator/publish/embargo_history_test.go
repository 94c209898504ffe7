package publish_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

var declarationSeedCount = flag.Int("declaration-seeds", 8, "number of histories in TestDeclarationHistories")

// declarationHistory has the ground truth of an operator who forgets flags, mistypes --pack and restores backups.
type declarationHistory struct {
	*testing.T
	random            *rand.Rand
	directory, backup *operator.Directory
	// missed has the directories that were lost while no server knew their catalog.
	missed      []*operator.Directory
	isRecovered bool
	// sources has the files that each pack should have, and withdrawn those that it has had.
	sources, withdrawn map[string]operatortest.SourceFiles
	// published has the files that each pack has, which a wrong --pack may have replaced.
	published map[string]operatortest.SourceFiles
	// keys has, for the contents of each premiere, the embargoes that the operator has declared for them. Other contents are public.
	keys       map[string][]embargo.ID
	isReleased map[embargo.ID]bool
	nameCount  int
}

// TestDeclarationHistories checks that no premiere is published under a key that was not
// declared for it, and that the declarations which a refusal asks for are accepted.
func TestDeclarationHistories(t *testing.T) {
	const stepCount = 40
	t.Parallel()
	for seed := range uint64(*declarationSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := &declarationHistory{
				T: t, random: rand.New(rand.NewPCG(seed, 0)), directory: operatortest.InitDirectory(t),
				sources: map[string]operatortest.SourceFiles{"Day 1": {}, "Day 2": {}}, withdrawn: map[string]operatortest.SourceFiles{"Day 1": {}, "Day 2": {}},
				keys: map[string][]embargo.ID{}, isReleased: map[embargo.ID]bool{}, published: map[string]operatortest.SourceFiles{},
			}
			h.backup = operatortest.CopyDirectory(t, h.directory)
			for range stepCount {
				h.runStep()
			}
		})
	}
}

func (h *declarationHistory) runStep() {
	switch choice := h.random.IntN(16); {
	case choice == 0:
		h.Log("back up")
		h.backup = operatortest.CopyDirectory(h.T, h.directory)
	case choice == 1:
		lost, isMissed := h.directory, h.random.IntN(2) == 0
		h.Logf("restore, isMissed %t", isMissed)
		if h.directory, h.isRecovered = operatortest.CopyDirectory(h.T, h.backup), true; isMissed {
			h.missed = append(h.missed, lost)
			operatortest.RequireNoError(h.T, operatortest.RecoverAt(h.directory, time.Now()))
		} else {
			h.learnFrom(lost)
		}
	case choice == 2 && len(h.missed) > 0:
		h.Log("a missed catalog arrives")
		h.learnFrom(h.missed[0])
		h.missed = h.missed[1:]
	case choice == 3 && len(h.directory.Catalog().Embargoes) > 0:
		index := h.random.IntN(len(h.directory.Catalog().Embargoes))
		if entry := h.directory.Catalog().Embargoes[index]; entry.ID != 0 {
			h.Logf("release %d", index+1)
			operatortest.RequireNoError(h.T, keyrelease.EndEmbargo(h.directory, index+1))
			h.isReleased[entry.ID] = true
		}
	default:
		h.correctPack(fmt.Sprint("Day ", 1+h.random.IntN(2)))
	}
}

// learnFrom recovers with the log of lost, as a server has it, or with only its catalog, as a member has.
func (h *declarationHistory) learnFrom(lost *operator.Directory) {
	if h.random.IntN(2) == 0 {
		h.Log("with its log")
		operatortest.AddServerCopy(h.T, h.directory, lost)
	}
	operatortest.RecoverFrom(h.T, h.directory, lost)
}

func (h *declarationHistory) drawName() string {
	h.nameCount++
	return fmt.Sprintf("file %03d", h.nameCount)
}

func (h *declarationHistory) drawPath(files operatortest.SourceFiles) (path string, exists bool) {
	if len(files) == 0 {
		return "", false
	}
	return slices.Sorted(maps.Keys(files))[h.random.IntN(len(files))], true
}

func (h *declarationHistory) isSecret(contents string) bool {
	keys, isPremiere := h.keys[contents]
	return isPremiere && !slices.ContainsFunc(keys, func(id embargo.ID) bool { return h.isReleased[id] })
}

// changeFiles makes one change to files, and returns the path of new contents or of an added public file, or "".
func (h *declarationHistory) changeFiles(packName string, files operatortest.SourceFiles) (newPath string) {
	path, exists := h.drawPath(files)
	former, contents := files[path], fmt.Sprintf("contents of %s, which are long enough to be found", h.drawName())
	switch choice := h.random.IntN(7); {
	case choice == 0 && exists:
		isAdded := h.published[packName][path] != former && !h.isSecret(former)
		delete(files, path)
		if path, contents = h.drawName(), former; !isAdded {
			files[path] = contents
			return ""
		}
	case choice == 1 && len(files) > 1:
		delete(files, path)
		h.withdrawn[packName][path] = former
		return ""
	case choice == 2 && len(h.withdrawn[packName]) > 0:
		path, _ = h.drawPath(h.withdrawn[packName])
		if path, contents = h.drawName(), h.withdrawn[packName][path]; h.isSecret(contents) {
			files[path] = contents
			return ""
		}
	case choice <= 4 && exists: // A new cut, at the same path, at another, or beside the former.
		if h.isSecret(former) {
			h.keys[contents] = slices.Clone(h.keys[former])
		}
		if h.random.IntN(2) == 0 {
			delete(files, path)
		}
		if h.random.IntN(2) == 0 {
			path = h.drawName()
		}
	case choice == 5:
		path, h.keys[contents] = h.drawName(), nil
	default:
		path = h.drawName()
	}
	files[path] = contents
	return path
}

func (h *declarationHistory) correctPack(packName string) {
	files, isGuarded := h.sources[packName], h.isRecovered
	for _, entry := range h.directory.Catalog().Embargoes {
		isGuarded = isGuarded || !h.isReleased[entry.ID]
	}
	paths := slices.DeleteFunc([]string{h.changeFiles(packName, files)}, func(path string) bool { return path == "" })
	if isGuarded {
		wrongName := []string{"Day 1", "Day 2", "Dat 1"}[h.random.IntN(3)]
		mistake := h.declarePaths(packName, files, paths)
		mistake.OutsidePaths = slices.DeleteFunc(mistake.OutsidePaths, func(path string) bool { return h.isSecret(files[path]) })
		if mistake.Name, mistake.Embargoes = wrongName, nil; wrongName != packName {
			_, _ = h.publishFiles(mistake, files) // It may succeed if it opens nothing.
		}
		report, err := h.publishFiles(publish.PackOptions{Name: packName}, files)
		for h.isRecovered && errors.Is(err, publish.ErrAlreadyPublic) && h.renamePublicFile(files, err) {
			report, err = h.publishFiles(publish.PackOptions{Name: packName}, files)
		}
		undeclared := listUndeclaredPaths(report)
		if err != nil && !errors.Is(err, publish.ErrUndeclared) || !h.isRecovered && !isSubset(undeclared, paths) {
			h.Fatalf("actual error %v and undeclared paths %q, expected at most %q", err, undeclared, paths)
		}
		if err == nil {
			return
		}
		paths = undeclared
	}
	if _, err := h.publishFiles(h.declarePaths(packName, files, paths), files); err != nil {
		h.Fatalf("the declared publication is refused: %v", err)
	}
}

// renamePublicFile follows the refusal of a public file at a path that an embargo hides, as one does whose release a recovery has missed.
func (h *declarationHistory) renamePublicFile(files operatortest.SourceFiles, refusal error) (isRenamed bool) {
	for path, contents := range files {
		if strings.Contains(refusal.Error(), path) && !h.isSecret(contents) {
			delete(files, path)
			files[h.drawName()] = contents
			return true
		}
	}
	return false
}

func isSubset(subset, set []string) bool {
	return !slices.ContainsFunc(subset, func(item string) bool { return !slices.Contains(set, item) })
}

// declarePaths gives a premiere its embargo if the directory lists that, and otherwise a new one.
func (h *declarationHistory) declarePaths(packName string, files operatortest.SourceFiles, paths []string) publish.PackOptions {
	target := publish.PackOptions{Name: packName}
	for _, path := range paths {
		number := 0
		for index, entry := range h.directory.Catalog().Embargoes {
			if slices.Contains(h.keys[files[path]], entry.ID) {
				number = index + 1
			}
		}
		switch {
		case !h.isSecret(files[path]):
			target.OutsidePaths = append(target.OutsidePaths, path)
		case number > 0:
			target.JoinedPaths = append(target.JoinedPaths, publish.EmbargoPath{number, path})
		default: // A file that was copied needs its path too.
			target.Embargoes, target.OutsidePaths = append(target.Embargoes, fmt.Sprintf("{%s,%s}", path, h.drawName())), append(target.OutsidePaths, path)
		}
	}
	return target
}

// publishFiles checks what members can read of a version that is signed.
func (h *declarationHistory) publishFiles(target publish.PackOptions, files operatortest.SourceFiles) (report *manifest.Report, err error) {
	formerCount := len(h.directory.Catalog().Embargoes)
	source, err := publish.Pack(h.Context(), h.directory, target, operatortest.WriteSourceFiles(h.T, files), manifest.BuildOptions{
		Published: time.Now(), Review: func(reviewed *manifest.Report) error { report = reviewed; return nil },
	})
	h.Logf("publish %+v with %q: %v", target, files, err)
	if err != nil {
		return report, err
	}
	h.published[target.Name] = maps.Clone(files)
	for index, pattern := range target.Embargoes {
		contents := files[pattern[1:1+len("file 000")]]
		h.keys[contents] = append(h.keys[contents], h.directory.Catalog().Embargoes[formerCount+index].ID)
	}
	var stream []byte
	for index := range source.Header().PieceCount() {
		_, data, err := source.ReadPiece(index, nil)
		operatortest.RequireNoError(h.T, err)
		stream = append(stream, data...)
	}
	for _, file := range source.Table().Files {
		contents := files[file.Path]
		if h.isSecret(contents) && (bytes.Contains(stream, []byte(contents)) || !slices.Contains(h.keys[contents], file.Encryption.Embargo)) {
			h.Fatalf("%q is clear or has the wrong key, expected one of the embargoes %x", file.Path, h.keys[contents])
		}
	}
	return report, nil
}
