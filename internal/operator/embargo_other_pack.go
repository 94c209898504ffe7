package operator

import (
	"os"
	"path"
	"slices"
	"strings"
	"unicode"

	"pollen/internal/protocol/manifest"
)

// embargoedPack is the pack of an embargo, which the operator may have meant if the published name is mistyped.
type embargoedPack struct {
	source  *manifest.Source
	pattern string
	// encryptedFiles has the embargo's files by manifest.FoldPath, and largestSize the size of the largest, or with the pattern "*" of the pack's largest.
	encryptedFiles map[string]manifest.File
	largestSize    int64
	// isRepeated means that the new version has the pack's source directory, or most of its files.
	isRepeated bool
	// hasSimilarName is isSimilarName of this pack and the published one.
	hasSimilarName bool
	// isSimilar means isRepeated, hasSimilarName, or that the new version has the path or the contents of one of the embargo's large files.
	isSimilar bool
	// hasSharedFile means that the new version repeats any file of the pack.
	hasSharedFile bool
	// isCloserThanPrevious means that the new version repeats more files of the pack than of its own previous version.
	isCloserThanPrevious bool
}

// compareSource takes the plan of the new version.
func (e *embargoedPack) compareSource(planned *plannedEmbargo, plan *embargoPlan) {
	table, hasLargeFile := e.source.Table(), false
	encrypted, isLargeDigest, isLargePath := planned.selectFiles(table), map[manifest.Digest]bool{}, map[string]bool{}
	e.largestSize, e.encryptedFiles = findLargestSize(encrypted), map[string]manifest.File{}
	for _, file := range encrypted {
		e.encryptedFiles[manifest.FoldPath(file.Path)] = file
	}
	if e.pattern == "*" { // The films may have patterns of their own.
		e.largestSize = findLargestSize(table.Files)
		encrypted = slices.DeleteFunc(slices.Clone(table.Files), func(file manifest.File) bool { return file.Encryption == nil })
	}
	for _, file := range encrypted {
		if isComparableSize(file.Size, e.largestSize) {
			isLargeDigest[file.Digest], isLargePath[manifest.FoldPath(file.Path)] = true, true
		}
	}
	largestNewSize := findLargestSize(plan.files)
	for _, file := range plan.files {
		// A path is no evidence of a mistyped name if its file is encrypted, corrects one from the same source directory, or is a small document.
		own, isNew := plan.newFiles[file]
		isSuspect := isNew && own == nil && (!plan.hasPreviousDirectory || plan.findFormer(file).Path == "") && mayBeFilm(file, largestNewSize)
		hasLargeFile = hasLargeFile || isLargeDigest[file.Digest] || isSuspect && isLargePath[manifest.FoldPath(file.Path)]
	}
	repeatedCount := countRepeatedFiles(plan.files, table)
	e.isCloserThanPrevious = repeatedCount > countRepeatedFiles(plan.files, plan.previous)
	e.isRepeated = 2*repeatedCount > len(table.Files) || isSameDirectory(e.source.Directory(), plan.sourceDirectory)
	e.isSimilar, e.hasSharedFile = e.isRepeated || e.hasSimilarName || hasLargeFile, repeatedCount > 0 || planned.isUsed
}

// countRepeatedFiles counts those of files that are not empty, and that table has with the same path and contents.
func countRepeatedFiles(files []manifest.File, table *manifest.Table) (count int) {
	for _, file := range files {
		if file.Size > 0 && file.HasSameDigest(findFileAt(table, file.Path)) {
			count++
		}
	}
	return count
}

// mayInclude reports whether file may have been meant for the embargo. It follows compareSource, and e may be nil.
func (e *embargoedPack) mayInclude(file manifest.File) bool {
	if e == nil {
		return false
	}
	encrypted, hasPath := e.encryptedFiles[manifest.FoldPath(file.Path)]
	if !hasPath {
		return e.isRepeated && matchesPattern(file, e.pattern)
	}
	// Every pack may have the same logo and its own programme.pdf, which the pattern "*" selects without naming them.
	isAuxiliary := e.pattern == "*" && !mayBeFilm(file, e.largestSize) && !mayBeFilm(encrypted, e.largestSize)
	return e.isSimilar || e.hasSharedFile && !isAuxiliary
}

// mayIncludeEncrypted is mayInclude for a file under another embargo. A source directory that is reused for other films is no evidence.
// isCorrection means that file replaces one of its embargo, from its own pack's source directory, which the packs may share.
func (e *embargoedPack) mayIncludeEncrypted(file manifest.File, isCorrection bool) bool {
	return e.mayInclude(file) && (!isCorrection || e.isCloserThanPrevious) &&
		(e.hasSimilarName || e.isRepeated && isComparableSize(e.encryptedFiles[manifest.FoldPath(file.Path)].Size, e.largestSize))
}

func findLargestSize(files []manifest.File) (size int64) {
	for _, file := range files {
		size = max(size, file.Size)
	}
	return size
}

// isComparableSize reports whether size is positive and at least a quarter of referenceSize, as that of another cut or encoding is.
func isComparableSize(size, referenceSize int64) bool { return size > 0 && 4*size >= referenceSize }

// mayBeFilm reports whether file is comparable to largestSize, or has the extension of video, audio, subtitles or an archive.
func mayBeFilm(file manifest.File, largestSize int64) bool {
	return isComparableSize(file.Size, largestSize) || hasFilmExtension(file) || isSubtitleFile(file)
}

func hasFilmExtension(file manifest.File) bool {
	const extensions = ".3gp .avi .flv .m2ts .m4v .mkv .mov .mp4 .mpeg .mpg .mts .mxf .ogv .ts .vob .webm .wmv " +
		".aac .ac3 .flac .m4a .mka .mp3 .ogg .opus .wav .7z .iso .rar .tar .zip"
	return hasExtension(file, extensions)
}

func isSubtitleFile(file manifest.File) bool {
	return hasExtension(file, ".ass .srt .ssa .stl .sub .ttml .vtt")
}

// hasExtension takes space-separated extensions in lower case.
func hasExtension(file manifest.File, extensions string) bool {
	return slices.Contains(strings.Fields(extensions), strings.ToLower(path.Ext(file.Path)))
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
