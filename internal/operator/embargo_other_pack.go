package operator

import (
	"os"
	"strings"
	"unicode"

	"pollen/internal/protocol/manifest"
)

// embargoedPack is the pack of an embargo, which the operator may have meant if the published name is mistyped.
type embargoedPack struct {
	source  *manifest.Source
	pattern string
	// encryptedPaths has the embargo's files, from manifest.FoldPath. It is empty unless the new version resembles the pack.
	encryptedPaths map[string]bool
	// isRepeated means that the new version has the pack's source directory, or most of its files.
	isRepeated bool
	// hasSimilarName is isSimilarName of this pack and the published one.
	hasSimilarName bool
}

// compareSource takes the files of the new version. A path alone is no evidence, since every pack may have a programme.pdf.
func (e *embargoedPack) compareSource(planned *plannedEmbargo, sourceDirectory string, files []manifest.File) {
	table, repeatedCount := e.source.Table(), 0
	for _, file := range files {
		if file.Size > 0 && file.HasSameDigest(findFileAt(table, file.Path)) {
			repeatedCount++
		}
	}
	e.isRepeated, e.encryptedPaths = 2*repeatedCount > len(table.Files) || isSameDirectory(e.source.Directory(), sourceDirectory), map[string]bool{}
	for _, file := range table.Files {
		if planned.encrypts(file) && (e.isRepeated || e.hasSimilarName || repeatedCount > 0 || planned.isUsed) {
			e.encryptedPaths[manifest.FoldPath(file.Path)] = true
		}
	}
}

// mayInclude reports whether file may have been meant for the embargo. It follows compareSource, and e may be nil.
func (e *embargoedPack) mayInclude(file manifest.File) bool {
	return e != nil && (e.encryptedPaths[manifest.FoldPath(file.Path)] || e.isRepeated && matchesPattern(file, e.pattern))
}

// isSimilarName reports whether two names have the same letters and digits, in any letter case.
func isSimilarName(left, right string) bool {
	removeSeparators := func(name string) string {
		return strings.Join(strings.FieldsFunc(name, func(character rune) bool { return unicode.IsSpace(character) || unicode.IsPunct(character) }), "")
	}
	return manifest.IsSameName(removeSeparators(left), removeSeparators(right))
}

func isSameDirectory(left, right string) bool {
	leftInfo, leftErr := os.Stat(left)
	rightInfo, rightErr := os.Stat(right)
	return leftErr == nil && rightErr == nil && os.SameFile(leftInfo, rightInfo)
}
