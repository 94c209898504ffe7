package manifest

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/unicode/norm"
)

// maxPatternBranches and maxPatternAlternatives bound the backtracking of one match.
const (
	maxPatternBranches     = 4
	maxPatternAlternatives = 1024
)

// File names carry tags such as "[draft]" and "{imdb-tt0133093}". So brackets are a
// character class only around ranges, and braces an alternation only around a comma.
var (
	enclosedText    = regexp.MustCompile(`\[[^\[\]]*\]|\{[^{},]*\}`)
	characterRanges = regexp.MustCompile(`^\[[!^]?([0-9]-[0-9]|\pL-\pL)+\]$`)
)

// pattern is a compiled entry of BuildOptions.Exclude or of an order.
type pattern struct {
	text       string // as the operator wrote it
	normalized string
	glob       string // normalized, with the brackets and braces of tags escaped
	isAnchored bool   // it starts at the root instead of applying at every depth
}

func compilePattern(text string) pattern {
	trimmed := strings.TrimSuffix(normalizeName(text), "/")
	normalized := path.Clean("/" + trimmed)[1:]
	return pattern{text, normalized, escapeTags(normalized), strings.Contains(trimmed, "/")}
}

func escapeTags(glob string) string {
	return enclosedText.ReplaceAllStringFunc(glob, func(group string) string {
		if characterRanges.MatchString(group) {
			return group
		}
		last := len(group) - 1
		return `\` + group[:1] + escapeTags(group[1:last]) + `\` + group[last:]
	})
}

// matches takes a path from normalizeName. A literal name always matches itself.
func (p pattern) matches(name string) bool {
	if !p.isAnchored {
		name = path.Base(name)
	}
	return p.normalized == name || doublestar.MatchUnvalidated(p.glob, name)
}

// matchesInShell is matches with every bracket and brace read as a shell would.
func (p pattern) matchesInShell(name string) bool {
	p.glob = p.normalized
	return p.matches(name)
}

type patternList []pattern

func compilePatterns(texts []string) patternList {
	patterns := make(patternList, len(texts))
	for index, text := range texts {
		patterns[index] = compilePattern(text)
	}
	return patterns
}

// findMatch returns the index of the first pattern that names the entry at relativePath, or -1.
func (l patternList) findMatch(relativePath string) int {
	name := normalizeName(relativePath)
	return slices.IndexFunc(l, func(p pattern) bool { return p.matches(name) })
}

func checkPatterns(texts []string) error {
	for _, text := range texts {
		if len(text) > MaxPathSize || strings.Count(text, "{")+strings.Count(text, "**") > maxPatternBranches {
			return fmt.Errorf("pattern %.40q has over %d bytes, or over %d of { and **; split it", text, MaxPathSize, maxPatternBranches)
		}
		if strings.Trim(text, "./ ") == "" || strings.HasPrefix(text, "!") || !doublestar.ValidatePattern(compilePattern(text).glob) {
			return fmt.Errorf(`%q is not a pattern; write it like "*.psd", "/Drafts" or "Press/**/raw"`, text)
		}
	}
	return nil
}

// CheckAlternatives refuses a pattern whose braces combine to too many alternatives. CheckOrder
// does not include it, so that a catalog from before this limit still opens.
func CheckAlternatives(texts []string) error {
	for _, text := range texts {
		if countAlternatives(text) > maxPatternAlternatives {
			return fmt.Errorf("the braces of pattern %.40q combine to over %d alternatives; use wildcards", text, maxPatternAlternatives)
		}
	}
	return nil
}

// countAlternatives returns the number of patterns without braces that text stands for.
func countAlternatives(text string) float64 {
	type braceGroup struct{ earlierCount, branchCount float64 } // of the branches before the current one, and of that
	groups := []braceGroup{{0, 1}}
	for _, character := range text {
		switch innermost := &groups[len(groups)-1]; {
		case character == '{':
			groups = append(groups, braceGroup{0, 1})
		case character == ',' && len(groups) > 1:
			*innermost = braceGroup{innermost.earlierCount + innermost.branchCount, 1}
		case character == '}' && len(groups) > 1:
			groups = groups[:len(groups)-1]
			groups[len(groups)-1].branchCount *= innermost.earlierCount + innermost.branchCount
		}
	}
	return groups[0].branchCount
}

// normalizeName returns the form in which patterns and paths are compared.
func normalizeName(name string) string {
	return norm.NFC.String(strings.ToLower(strings.ReplaceAll(strings.TrimSpace(name), `\`, "/")))
}
