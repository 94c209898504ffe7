package manifest

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/unicode/norm"
)

// maxPatternBranches bounds the backtracking of one match.
const maxPatternBranches = 4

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

// CheckPattern returns an error unless pattern is valid in BuildOptions.Exclude.
func CheckPattern(pattern string) error {
	if len(pattern) > MaxPathSize || strings.Count(pattern, "{")+strings.Count(pattern, "**") > maxPatternBranches {
		return fmt.Errorf("pattern %.40q has over %d bytes, or over %d of { and **; split it", pattern, MaxPathSize, maxPatternBranches)
	}
	if strings.Trim(pattern, "./ ") == "" || strings.HasPrefix(pattern, "!") || !doublestar.ValidatePattern(normalizePattern(pattern)) {
		return fmt.Errorf(`%q is not a pattern; write it like "*.psd", "/Drafts" or "Press/**/raw"`, pattern)
	}
	return nil
}

// matchesPattern reports whether pattern names the entry at relativePath. A pattern
// with a slash before its end starts at the root; any other applies at every depth.
// A literal name always matches itself, even with brackets in it.
func matchesPattern(pattern, relativePath string) bool {
	pattern, name := strings.TrimSuffix(normalizePattern(pattern), "/"), normalizePattern(relativePath)
	if !strings.Contains(pattern, "/") {
		name = path.Base(name)
	}
	pattern = path.Clean("/" + pattern)[1:]
	return pattern == name || doublestar.MatchUnvalidated(pattern, name)
}

func normalizePattern(pattern string) string {
	return norm.NFC.String(strings.ToLower(strings.ReplaceAll(strings.TrimSpace(pattern), `\`, "/")))
}
