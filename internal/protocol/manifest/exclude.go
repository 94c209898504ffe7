package manifest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// MaxExclusionCount limits BuildOptions.Exclude, since each pattern is tried on each entry.
const MaxExclusionCount = 1000

// systemNames are the files and directories that operating systems, file servers
// and editors create beside a user's files, in lower case. They hold deleted or
// private data, or are rewritten without notice, which would damage the source.
var systemNames = []string{
	// macOS
	".ds_store", "._*", "icon\r", "icon\uf00d", ".localized", ".volumeicon.icns", "__macosx", ".trash", ".trashes", ".fseventsd",
	".spotlight-v100", ".documentrevisions-v100*", ".temporaryitems", ".apdisk", ".com.apple.*", ".metadata_never_index*",
	".hfs+ private directory data\r", ".pkinstallsandboxmanager*", ".smbdelete*",
	// Windows
	"thumbs.db", "ehthumbs*.db", "desktop.ini", "$recycle.bin", "system volume information", "found.[0-9][0-9][0-9]", "*:zone.identifier",
	// Linux
	"lost+found", ".trash-*", ".directory", ".nfs[0-9a-f]*", ".fuse_hidden*",
	// File servers
	"@eadir", "#recycle", "#snapshot", "@recycle", "@recently-snapshot", ".@__*", ".recycle", ".snapshot", ".snapshots", "~snapshot", ".zfs",
	".appledouble", ".appledb", ".appledesktop", "network trash folder", "temporary items",
	// Synchronization clients
	".dropbox", ".dropbox.*", ".stfolder", ".stversions", ".synologyworkingdirectory", ".tmp.drivedownload", ".tmp.driveupload",
	// Lock and swap files of editors
	"~$*", ".~lock.*#", "~*.idlk", "*.prlock", ".#*", ".*.sw[op]",
}

// IsSystemPath reports whether every pack omits a relative, slash-separated path.
func IsSystemPath(relativePath string) bool {
	return slices.ContainsFunc(strings.Split(strings.ToLower(relativePath), "/"), func(name string) bool {
		return slices.ContainsFunc(systemNames, func(pattern string) bool { return doublestar.MatchUnvalidated(pattern, name) })
	})
}

// NewOmissionFinder returns a function that gives the first entry at or above a relative, slash-separated path
// that Build leaves out with excludePatterns as BuildOptions.Exclude, or "".
func NewOmissionFinder(excludePatterns []string) func(relativePath string) string {
	patterns := compilePatterns(excludePatterns)
	return func(relativePath string) string {
		end := -1
		for name := range strings.SplitSeq(relativePath, "/") {
			if end += 1 + len(name); IsSystemPath(name) || patterns.findMatch(relativePath[:end]) >= 0 {
				return relativePath[:end]
			}
		}
		return ""
	}
}

// CheckExclusions returns an error unless patterns is valid as BuildOptions.Exclude.
func CheckExclusions(patterns []string) error {
	if len(patterns) > MaxExclusionCount {
		return fmt.Errorf("there are %d exclude patterns, more than the limit of %d; name directories or use wildcards", len(patterns), MaxExclusionCount)
	}
	return cmp.Or(checkPatterns(patterns), CheckAlternatives(patterns))
}
