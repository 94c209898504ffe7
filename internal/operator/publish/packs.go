package publish

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// PackOptions selects the pack to publish. The zero value is the default pack.
type PackOptions struct {
	Name string
	// Group is the audience of a named pack. Empty keeps it, or means roster.Everybody for a new pack.
	Group string
	// Embargoes has one pattern of files for each embargo to add. A file belongs to the last that
	// selects it. The pack's earlier embargoes stay in force.
	Embargoes []string
	// ReleaseTime, unless it is zero, is when the servers end Embargoes. One that is in force must already have that time.
	ReleaseTime time.Time
	// OutsidePaths declare new contents public, unless they or their path belong to an unreleased embargo. Each is
	// a file or a directory, relative to the source directory, or AllPaths.
	OutsidePaths []string
	// JoinedPaths add new contents to existing embargoes of the pack.
	JoinedPaths []EmbargoPath
	// IsEdition selects the smaller edition of the pack called Name. That pack decides its audience, deadline and embargoes.
	IsEdition bool
	// KeepsDeadline means that manifest.BuildOptions.Deadline applies only if the pack is new.
	KeepsDeadline bool
	// ReviewTakedownAddition, unless it is nil, can refuse new contents that would join a scheduled takedown. Only the
	// operator knows whether its time is really still ahead, because every clock may be slow.
	ReviewTakedownAddition func(TakedownAddition) error

	// findInheritedEmbargo, unless nil, returns the embargo that the file at path must have, or nil.
	findInheritedEmbargo func(path string) *plannedEmbargo
}

// SelectPack returns the pack that target names in any letter case, with target's audience.
// The version of a pack that is not yet published is zero.
func SelectPack(current *catalog.Catalog, target PackOptions) (catalog.Pack, error) {
	pack := catalog.Pack{Name: norm.NFC.String(strings.TrimSpace(target.Name))}
	for _, existing := range current.ListPacks() {
		if manifest.IsSameName(existing.Name, pack.Name) {
			pack = existing
		}
	}
	if err := checkFullPackName(pack); err != nil {
		return pack, err
	}
	if target.IsEdition {
		return selectEdition(current, pack, target)
	}
	group := roster.NormalizeLabel(target.Group)
	switch {
	case group == roster.Everybody:
		pack.Group = ""
	case group != "" && target.Name == "":
		return pack, errors.New("the default pack is for everybody; name the group's pack with --pack")
	case group != "":
		if err := roster.CheckGroupExists(current, group); err != nil {
			return pack, err
		}
		pack.Group = group
	}
	if target.Name == "" {
		return pack, nil
	}
	if pack.Manifest.Version == 0 && strings.HasPrefix(manifest.FoldPath(pack.Name), "pollen~") {
		return pack, fmt.Errorf("pack name %q may be the short name of a member's state directory on Windows", pack.Name)
	}
	return pack, manifest.CheckPackName(pack.Name)
}

// checkPackDirectories refuses a default pack with a path inside the directory of a named one.
func checkPackDirectories(directory *operator.Directory, next *catalog.Catalog, published catalog.Pack, source *manifest.Source) (err error) {
	if _, wasChecked := directory.Catalog().FindPack(published.Name); next.Manifest == nil || published.Name != "" && wasChecked {
		return nil
	}
	if published.Name != "" {
		if source, err = directory.OpenSource(next.Manifest); err != nil {
			return fmt.Errorf("first publish the default pack again, because a new pack must not have the name of one of its entries: %w", err)
		}
	}
	for _, pack := range next.Packs {
		if source.Table().HasRootEntry(pack.Name) {
			return fmt.Errorf("%q is both a pack and an entry of the default pack, so members would have them at one path; rename one", pack.Name)
		}
	}
	return nil
}

// checkAudienceImplied refuses a source that is a group's, as it is after a mistyped or omitted pack name: it comes
// from that pack's directory, or is a new pack that mostly repeats it. previous is the version of published, or nil.
// servedDirectory is that of the location of source.
func checkAudienceImplied(directory *operator.Directory, published catalog.Pack, previous, source *manifest.Source, servedDirectory string) error {
	isNew := published.Manifest.Version == 0
	if previous != nil && isSameDirectory(previous.Directory(), servedDirectory) {
		return nil
	}
	for _, pack := range directory.Catalog().Packs {
		if pack.Group == "" || pack.Group == published.Group {
			continue
		}
		restricted, err := directory.OpenSource(&pack.Manifest)
		if err == nil && isSameDirectory(restricted.Directory(), servedDirectory) {
			return fmt.Errorf("this is the source directory of pack %q, which is only for group %q; correct --pack, or add --group %s", pack.Name, pack.Group, cmp.Or(published.Group, roster.Everybody))
		}
		if !isNew {
			continue
		}
		if err != nil {
			return fmt.Errorf("this directory does not know the files of pack %q, which is only for group %q, and these may be them; correct --pack, or state the audience with --group", pack.Name, pack.Group)
		}
		var sharedSize, totalSize int64
		for index, oldIndex := range source.Table().MatchFiles(restricted.Table()) {
			file := source.Table().Files[index]
			if totalSize += file.Size; oldIndex >= 0 && file.HasSameDigest(restricted.Table().Files[oldIndex]) {
				sharedSize += file.Size
			}
		}
		if 2*sharedSize > totalSize {
			return fmt.Errorf("most of these files are in pack %q, which is only for group %q; correct --pack, or add --group %s", pack.Name, pack.Group, roster.Everybody)
		}
	}
	return nil
}

func isSameDirectory(left, right string) bool {
	leftInfo, leftErr := os.Stat(left)
	rightInfo, rightErr := os.Stat(right)
	return leftErr == nil && rightErr == nil && os.SameFile(leftInfo, rightInfo)
}
