package manifest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

const (
	// MaxPathSize limits a relative path in bytes, in any table.
	MaxPathSize = 1024
	// MaxNewPathSize limits the path of a newly published entry, with its pack's name. The PATH_MAX
	// of macOS, 1,024, includes the member's output directory, for which this leaves 126 bytes.
	MaxNewPathSize = 896
	// MaxNameSize limits one path component in bytes.
	MaxNameSize = 255
	// StateDirectoryName is the top-level name reserved for a member's state.
	StateDirectoryName = ".pollen"

	// maxEntryCount limits files and all of their parent directories together.
	maxEntryCount = 2 * MaxFileCount
)

// PathProblem is one reason why a path cannot be part of a pack.
type PathProblem struct {
	Path   string
	Reason string // includes the remedy
}

// PathError lists every unacceptable path of a source directory or table.
type PathError struct {
	Problems []PathProblem
}

func (e *PathError) Error() string {
	var message strings.Builder
	fmt.Fprintf(&message, "%d path(s) cannot be delivered to every platform:", len(e.Problems))
	for _, problem := range e.Problems {
		fmt.Fprintf(&message, "\n  %q %s", problem.Path, problem.Reason)
	}
	return message.String()
}

func newPathError(problems []PathProblem) error {
	if len(problems) == 0 {
		return nil
	}
	slices.SortStableFunc(problems, func(a, b PathProblem) int { return cmp.Compare(a.Path, b.Path) })
	return &PathError{Problems: slices.Compact(problems)}
}

// findLongPaths returns the entries above MaxNewPathSize that no stored version in options has. findPathProblems has those above MaxPathSize.
func (t *Table) findLongPaths(options BuildOptions) (problems []PathProblem) {
	if options.Previous == nil && options.PreviousHeader != nil { // The lost version may have any.
		return nil
	}
	limit := MaxNewPathSize
	if options.PackName != "" {
		limit -= len(options.PackName + "/")
	}
	checkPath := func(path string) {
		hasPath := func(version *Source) bool {
			if version == nil {
				return false
			}
			_, isFile := version.table.FindPath(path)
			return isFile || slices.Contains(version.table.Directories, path)
		}
		if len(path) > limit && len(path) <= MaxPathSize && !hasPath(options.Previous) && !slices.ContainsFunc(options.Earlier, hasPath) {
			problems = append(problems, PathProblem{path, fmt.Sprintf("is %d bytes long, which with a member's directory is too long for macOS; shorten it to %d", len(path), limit)})
		}
	}
	for _, file := range t.Files {
		checkPath(file.Path)
	}
	for _, path := range t.Directories {
		checkPath(path)
	}
	return problems
}

func (t *Table) findPathProblems() []PathProblem {
	checker := pathChecker{entries: make(map[entryKey]entry, len(t.Files))}
	for _, file := range t.Files {
		checker.addPath(file.Path, false)
	}
	for _, path := range t.Directories {
		checker.addPath(path, true)
	}
	return checker.problems
}

// pathChecker models a file system that ignores case and Unicode normalization.
type pathChecker struct {
	entries  map[entryKey]entry
	problems []PathProblem
}

type entryKey struct {
	parentID   int // 0 for the root
	foldedName string
}

type entry struct {
	id          int
	name, path  string
	isDirectory bool
}

func (c *pathChecker) addProblem(path, reason string) {
	if reason != "" {
		c.problems = append(c.problems, PathProblem{path, reason})
	}
}

func (c *pathChecker) addPath(path string, isDirectory bool) {
	if len(c.entries) > maxEntryCount {
		return
	}
	if len(path) > MaxPathSize {
		c.addProblem(path, fmt.Sprintf("is %d bytes long; shorten it to %d, less the name of its pack", len(path), MaxNewPathSize))
		return
	}
	parentID, end := 0, -1
	for name := range strings.SplitSeq(path, "/") {
		end += len(name) + 1
		parentID = c.addEntry(parentID, entry{name: name, path: path[:end], isDirectory: isDirectory || end < len(path)})
	}
	if len(c.entries) > maxEntryCount {
		c.addProblem(path, fmt.Sprintf("exceeds the limit of %d files and directories", maxEntryCount))
	}
}

// addEntry records one path component and returns its ID.
func (c *pathChecker) addEntry(parentID int, added entry) int {
	key := entryKey{parentID, foldName(added.name)}
	existing, exists := c.entries[key]
	if exists && existing.name == added.name {
		if !existing.isDirectory || !added.isDirectory {
			c.addProblem(added.path, fmt.Sprintf("would overwrite %q; rename one of them", existing.path))
		}
		return existing.id
	}
	c.addProblem(added.path, findNameProblem(added.name))
	// "pollen~1" is the 8.3 alias of the state directory on Windows.
	if parentID == 0 && (key.foldedName == StateDirectoryName || strings.HasPrefix(key.foldedName, "pollen~")) {
		c.addProblem(added.path, "is reserved for a member's state directory; remove or rename it")
	}
	if exists {
		c.addProblem(added.path, describeCollision(added, existing))
		return existing.id
	}
	added.id = len(c.entries) + 1
	c.entries[key] = added
	return added.id
}

func describeCollision(added, existing entry) string {
	if norm.NFC.String(added.name) == norm.NFC.String(existing.name) {
		return fmt.Sprintf("differs from %q only in Unicode normalization (%+q and %+q); rename one of them", existing.path, added.name, existing.name)
	}
	return fmt.Sprintf("differs from %q only in letter case; rename one of them", existing.path)
}

// foldName maps names that a file system may treat as equal to one string. NTFS
// compares in upper case; APFS compares normalized, case-folded names; HFS+
// also ignores invisible format characters.
func foldName(name string) string {
	if !strings.ContainsFunc(name, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.ToLower(name)
	}
	name = strings.Join(strings.FieldsFunc(name, func(r rune) bool { return unicode.Is(unicode.Cf, r) }), "")
	return norm.NFD.String(cases.Fold().String(strings.ToUpper(norm.NFD.String(name))))
}

// findNameProblem returns why name is not a portable path component, or "".
func findNameProblem(name string) string {
	var reason string
	switch index := strings.IndexFunc(name, isForbiddenRune); {
	case name == "" || name == "." || name == "..":
		return fmt.Sprintf("has the component %q; a path must be relative and stay inside the pack", name)
	case len(name) > MaxNameSize:
		return fmt.Sprintf("has a name of %d bytes; shorten it to %d", len(name), MaxNameSize)
	case !utf8.ValidString(name):
		reason = "is not valid UTF-8"
	case index >= 0:
		character, _ := utf8.DecodeRuneInString(name[index:])
		reason = fmt.Sprintf("contains %q, which is invalid on Windows", character)
	case strings.HasSuffix(name, " "):
		reason = "ends in a space, which Windows removes"
	case strings.HasSuffix(name, "."):
		reason = "ends in a period, which Windows removes"
	case findDeviceName(name) != "":
		reason = fmt.Sprintf("starts with %q, a reserved device name on Windows", findDeviceName(name))
	default:
		return ""
	}
	return fmt.Sprintf("%s; rename it to %q", reason, suggestName(name))
}

func isForbiddenRune(r rune) bool {
	return unicode.IsControl(r) || strings.ContainsRune(`<>:"\|?*`, r)
}

// findDeviceName returns the start of name if Windows reads it as a device,
// which it does whatever extension follows.
func findDeviceName(name string) string {
	stem, _, _ := strings.Cut(name, ".")
	stem = strings.TrimRight(stem, " ")
	upper := strings.ToUpper(stem)
	if digit, size := utf8.DecodeLastRuneInString(upper); strings.ContainsRune("0123456789¹²³", digit) {
		upper = upper[:len(upper)-size] + "1"
	}
	switch upper {
	case "CON", "PRN", "AUX", "NUL", "CONIN$", "CONOUT$", "COM1", "LPT1":
		return stem
	}
	return ""
}

func suggestName(name string) string {
	name = strings.Map(func(r rune) rune {
		if isForbiddenRune(r) {
			return '_'
		}
		return r
	}, strings.ToValidUTF8(name, "_"))
	name = cmp.Or(strings.TrimRight(name, " ."), "_")
	if device := findDeviceName(name); device != "" {
		return device + "_" + name[len(device):]
	}
	return name
}
