package manifest

import (
	"context"
	"slices"
)

// ChangeKind says what a new version does to a file.
type ChangeKind int

// The kinds of FileChange, the most destructive first.
const (
	Withdrawn ChangeKind = iota
	Changed
	// PossiblyChanged is each file of a changed piece in which no file is known to
	// have changed. Only a previous table without digests leaves that open.
	PossiblyChanged
	Moved
	Added

	ChangeKindCount
)

// FileChange is one difference between two versions.
type FileChange struct {
	File                // in the new version, unless it is withdrawn
	PreviousPath string // set if it differs from Path
}

// Report is what the operator should know before a version is signed.
type Report struct {
	Omissions
	Header      Header
	Table       *Table
	MemberCount int // of BuildOptions
	// Previous is the zero Header for the first version.
	Previous Header
	// IsPreviousUnknown is set if the pack differs from a previous version whose table is lost.
	IsPreviousUnknown bool
	// Changes is empty without a previous table.
	Changes [ChangeKindCount][]FileChange
	// PreviousSize is the size of the previous version's files, and LostSize the
	// part of it that is withdrawn or replaced.
	PreviousSize, LostSize int64
	// LostPathCount counts the files that are withdrawn, or moved to a path that they never had.
	LostPathCount int
	// PatchSize is that of the patch from Previous, or zero without one. TradedSize estimates
	// what a member with all of Previous fetches besides.
	PatchSize  int
	TradedSize int64
	// Incomplete lists the new or changed files that look like unfinished copies, and
	// BlankPaths those that both start and end with zeros.
	Incomplete []PathProblem
	BlankPaths []string
	// Undeclared lists the files that an embargo keeps from being published without a declaration. The caller sets it.
	Undeclared []PathProblem
	// MayUseReleasedKey, which the caller also sets, means that a new file joins an embargo that may have ended.
	MayUseReleasedKey bool
	// PublicCopies, which the caller also sets, lists the new files under embargo whose contents another pack has made readable.
	PublicCopies []PathProblem
	// Originals, which the caller also sets, lists the files of an edition that stand for a file with another path.
	Originals []PathProblem
}

// reviewSource passes the report on source to options.Review.
func reviewSource(ctx context.Context, source *Source, omissions Omissions, options BuildOptions) error {
	report := &Report{Omissions: omissions, Header: source.header, Table: source.table, MemberCount: options.MemberCount, Previous: options.getPreviousHeader()}
	var newFiles []File
	switch {
	case source.header.Root == report.Previous.Root:
	case options.Previous == nil:
		report.TradedSize = source.header.TotalSize
		report.IsPreviousUnknown, newFiles = options.PreviousHeader != nil, source.table.Files
	default:
		c, err := compareVersions(ctx, options.Previous, source)
		if err != nil {
			return err
		}
		report.addChanges(c, options.Earlier)
		report.PatchSize, report.TradedSize = source.estimateTransfer(options.Previous)
		for _, change := range slices.Concat(report.Changes[Changed], report.Changes[Added]) {
			newFiles = append(newFiles, change.File)
		}
	}
	for _, file := range newFiles {
		if err := report.inspectFile(source.directory, file); err != nil {
			return err
		}
	}
	return options.Review(report)
}

func (r *Report) addChanges(c *comparison, earlier []*Source) {
	addChange := func(kind ChangeKind, change FileChange) { r.Changes[kind] = append(r.Changes[kind], change) }
	hasPredecessor := make([]bool, len(c.next.table.Files))
	for index, difference := range c.attributeDifferences() {
		previous, successor := c.previous.table.Files[index], c.successors[index]
		r.PreviousSize += previous.Size
		if successor < 0 || difference.isCertain && c.next.table.Files[successor].Path != previous.Path {
			addChange(Withdrawn, FileChange{File: previous})
			r.LostSize += previous.Size
			r.LostPathCount++
			continue
		}
		hasPredecessor[successor] = true
		file := c.next.table.Files[successor]
		if (previous.Encryption != nil || file.Encryption != nil) && previous.PublicDigest() != file.PublicDigest() {
			difference.size = previous.Size // Other contents or another key change all of the ciphertext.
		}
		r.LostSize += difference.size
		switch {
		case file.Path != previous.Path:
			addChange(Moved, FileChange{file, previous.Path})
			if !slices.ContainsFunc(earlier, func(version *Source) bool { return version.table.findFile(file) >= 0 }) {
				r.LostPathCount++
			}
		case difference.isCertain || file.Executable != previous.Executable:
			addChange(Changed, FileChange{File: file})
		case difference.size > 0 && !file.HasSameDigest(previous):
			addChange(PossiblyChanged, FileChange{File: file})
		}
	}
	for index, file := range c.next.table.Files {
		if !hasPredecessor[index] {
			addChange(Added, FileChange{File: file})
		}
	}
}
