package publish

import (
	"cmp"
	"path"

	"pollen/internal/operator"
	"pollen/internal/operator/packhistory"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// contentRecord has what the published versions say about contents and paths, as seen from one pack.
// Contents are readable in a version that has them in the clear, or under a released key.
type contentRecord struct {
	embargoes embargoList
	previous  *manifest.Table // empty for a new pack, or if its record is lost
	// isInPack has the public digests of the pack's versions, and isInAnyPack those of every pack's.
	isInPack, isInAnyPack map[manifest.Digest]bool
	// isInWiderPack has the public digests of the versions of each pack that every member of this one gets.
	isInWiderPack map[manifest.Digest]bool
	// hasUnknownFiles has each existing embargo for which a version that may have its files has no record.
	hasUnknownFiles map[*plannedEmbargo]bool
	// lastFiles has, by manifest.FoldPath, the last file that a version of the pack had at each path.
	lastFiles map[string]manifest.File
	// publicCopies has the readable files of the other packs, by digest.
	publicCopies map[manifest.Digest]publicCopy
	// hiddenDirectories has an embargo for each directory of previous whose files are all under unreleased ones, and nil for its others.
	hiddenDirectories map[string]*plannedEmbargo
}

// publicCopy is a readable file of another pack.
type publicCopy struct {
	path string // begins with the name of the pack
	// isClearForAudience means that it is unencrypted in the current version of a pack that every member of the published pack gets.
	isClearForAudience bool
}

// loadContentRecord reads every version for the pack of options, whose audience is group.
func loadContentRecord(directory *operator.Directory, embargoes embargoList, group string, options manifest.BuildOptions) *contentRecord {
	r := &contentRecord{
		embargoes: embargoes, previous: new(manifest.Table), isInPack: map[manifest.Digest]bool{}, isInAnyPack: map[manifest.Digest]bool{},
		lastFiles: map[string]manifest.File{}, publicCopies: map[manifest.Digest]publicCopy{}, hiddenDirectories: map[string]*plannedEmbargo{},
		isInWiderPack: map[manifest.Digest]bool{}, hasUnknownFiles: map[*plannedEmbargo]bool{},
	}
	hasKnownFile, hasCurrentRecord := map[embargo.ID]bool{}, map[string]bool{}
	for _, version := range directory.State().ListPackVersions() {
		record, _ := directory.ReadPackRecord(version) // The contents of a damaged record count as new.
		table, err := manifest.DecodeTable(record.Header, record.Table, embargoes.listKeys()...)
		if err != nil || version > directory.Catalog().NewestVersion() {
			continue
		}
		pack, isCurrent := directory.Catalog().FindContent(record.Header.ContentID())
		hasCurrentRecord[record.PackName] = hasCurrentRecord[record.PackName] || isCurrent
		owner, _ := directory.Catalog().FindPack(record.PackName)
		for _, file := range table.Files {
			if r.isInAnyPack[file.PublicDigest()] = true; cmp.Or(owner.Group, group) == group {
				r.isInWiderPack[file.PublicDigest()] = true
			}
			if file.Encryption != nil {
				hasKnownFile[file.Encryption.Embargo] = true
			}
			if record.PackName == options.PackName {
				r.isInPack[file.PublicDigest()], r.lastFiles[manifest.FoldPath(file.Path)] = true, file
			} else if r.findHiding(file) == nil && !r.publicCopies[file.Digest].isClearForAudience {
				coversAudience := isCurrent && cmp.Or(pack.Group, group) == group
				r.publicCopies[file.Digest] = publicCopy{path.Join(record.PackName, file.Path), coversAudience && file.Encryption == nil}
			}
		}
	}
	for _, planned := range embargoes {
		r.hasUnknownFiles[planned] = !planned.isNew && (!hasKnownFile[planned.ID] || !hasCurrentRecord[planned.Pack])
	}
	if options.Previous != nil {
		r.previous = options.Previous.Table()
		r.findHiddenDirectories()
	}
	return r
}

// findHiding returns the unreleased embargo under which file is published, or nil.
func (r *contentRecord) findHiding(file manifest.File) *plannedEmbargo {
	return r.embargoes.findUnreleased(func(e *plannedEmbargo) bool { return e.encrypts(file) })
}

// findLastFile returns the last file that the pack had at the path of file, even a withdrawn one, or the zero File.
func (r *contentRecord) findLastFile(file manifest.File) manifest.File {
	if former := packhistory.FindFileAt(r.previous, file.Path); former.Path != "" {
		return former
	}
	return r.lastFiles[manifest.FoldPath(file.Path)]
}

// findReleasedHolder returns a released embargo under which the pack has had the contents of file, or nil.
func (r *contentRecord) findReleasedHolder(file manifest.File) *plannedEmbargo {
	return r.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return e.isReleased && r.isInPack[file.Digest.Conceal(e.key)] })
}

// wasReadable reports whether a version of the pack has made the contents of file readable.
func (r *contentRecord) wasReadable(file manifest.File) bool {
	return r.isInPack[file.Digest] || r.findReleasedHolder(file) != nil
}

func (r *contentRecord) findHiddenDirectories() {
	for _, file := range r.previous.Files {
		own := r.findHiding(file)
		for directory := path.Dir(file.Path); directory != "."; directory = path.Dir(directory) {
			if _, isKnown := r.hiddenDirectories[directory]; !isKnown || own == nil {
				r.hiddenDirectories[directory] = own
			}
		}
	}
	for _, directory := range r.previous.Directories {
		for ; directory != "."; directory = path.Dir(directory) {
			r.hiddenDirectories[directory] = nil
		}
	}
}

// findDirectory returns the first of directories at or above entryPath that has an embargo, or "".
func findDirectory(directories map[string]*plannedEmbargo, entryPath string) string {
	for ancestor := entryPath; ancestor != "."; ancestor = path.Dir(ancestor) {
		if directories[ancestor] != nil {
			return ancestor
		}
	}
	return ""
}
