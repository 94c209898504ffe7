package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// ErrTakenDown reports a file that members would get in spite of a takedown.
var ErrTakenDown = errors.New("has contents that were taken down with another embargo, or without one")

// ErrAlreadyPublic reports a file that an embargo cannot hide.
var ErrAlreadyPublic = errors.New("was already published without this embargo, so members have it")

// embargoPlan decides under which key each file of a pack's new version is published.
type embargoPlan struct {
	embargoes       embargoList
	previous        *manifest.Table // empty for a new pack
	earlier         []*manifest.Source
	sourceDirectory string
	// hasPreviousDirectory means that previous was published from sourceDirectory.
	hasPreviousDirectory bool
	// storedTables has the tables of the pack's stored versions, oldest first.
	storedTables []*manifest.Table
	// isInOtherPack has the unconcealed digests in the current versions of the other packs.
	isInOtherPack map[manifest.Digest]bool
	// publicCopies has the readable files of the other packs, by digest.
	publicCopies map[manifest.Digest]publicCopy
	// lastFiles has, by manifest.FoldPath, the last file that a stored version of the pack had at each path.
	lastFiles map[string]manifest.File
	// hasSizeWithoutDigest has the sizes in the pack's stored tables of format 1.
	hasSizeWithoutDigest map[int64]bool
	// isPublished has the digests in the pack's stored versions, and isInAnyPack those in any pack's.
	isPublished, isInAnyPack map[manifest.Digest]bool
	// isReadable has the digests that the new version has outside the embargoes in force, and
	// hiddenFiles the readable contents of stored versions that it adds to one.
	isReadable  map[manifest.Digest]bool
	hiddenFiles []manifest.File
	// isConcealed has the public digests of the new version's encrypted files.
	isConcealed map[manifest.Digest]bool
	// hiddenDirectories has an embargo for each directory of previous whose files are all under unreleased ones.
	hiddenDirectories map[string]*plannedEmbargo
	files             []manifest.File // of the new version
	// newFiles has the embargo, or nil, of each file that is added or changed.
	newFiles  map[manifest.File]*plannedEmbargo
	takenDown []manifest.Digest
	// rebuiltTable is empty, or may differ only in padding from the previous version, whose record is lost.
	rebuiltTable *manifest.Table
}

// buildVersion is manifest.Build with each file under its embargo. options has the pack's stored versions, and group is its audience.
func (d *Directory) buildVersion(ctx context.Context, embargoes embargoList, group, sourceDirectory string, options manifest.BuildOptions) (*manifest.Source, error) {
	if len(embargoes) == 0 {
		return manifest.Build(ctx, sourceDirectory, options)
	}
	plan := d.planEmbargoes(embargoes, group, sourceDirectory, options)
	if options.Previous == nil && options.PreviousHeader != nil {
		switch rebuilt := plan.rebuildPrevious(ctx, options); {
		case rebuilt == nil:
		case rebuilt.Header().Root == options.PreviousHeader.Root:
			options.Previous = rebuilt
			plan = d.planEmbargoes(embargoes, group, sourceDirectory, options)
		case rebuilt.Header().MayDifferOnlyInPadding(*options.PreviousHeader, rebuilt.Table().Files):
			plan.rebuiltTable = rebuilt.Table()
		}
	}
	return manifest.Build(ctx, sourceDirectory, plan.applyTo(options))
}

func (d *Directory) planEmbargoes(embargoes embargoList, group, sourceDirectory string, options manifest.BuildOptions) *embargoPlan {
	plan := &embargoPlan{
		embargoes: embargoes, previous: new(manifest.Table), rebuiltTable: new(manifest.Table), earlier: options.Earlier, sourceDirectory: sourceDirectory,
		lastFiles: map[string]manifest.File{}, hasSizeWithoutDigest: map[int64]bool{}, isInOtherPack: map[manifest.Digest]bool{},
		isPublished: map[manifest.Digest]bool{}, isInAnyPack: map[manifest.Digest]bool{}, isReadable: map[manifest.Digest]bool{}, publicCopies: map[manifest.Digest]publicCopy{},
		hiddenDirectories: map[string]*plannedEmbargo{}, newFiles: map[manifest.File]*plannedEmbargo{}, isConcealed: map[manifest.Digest]bool{},
	}
	_, plan.takenDown = catalog.FindDueTakedowns(d.Catalog().Takedowns, time.Now())
	isKnownContent, hasKnownFile := map[uint64]bool{}, map[embargo.ID]bool{}
	addVersion := func(source *manifest.Source, packName string) {
		addDigests(plan.isInAnyPack, source)
		isKnownContent[source.Header().ContentID()] = true
		pack, isCurrent := d.Catalog().FindContent(source.Header().ContentID())
		isOwnPack := packName == options.PackName
		if isOwnPack {
			plan.addStoredTable(source.Table())
		} else {
			plan.addPublicCopies(packName, source.Table(), isCurrent && cmp.Or(pack.Group, group) == group)
		}
		for _, file := range source.Table().Files {
			if isCurrent && !isOwnPack {
				plan.isInOtherPack[file.Digest] = true
			}
			if file.Encryption != nil {
				hasKnownFile[file.Encryption.Embargo] = true
			}
		}
	}
	var keys []embargo.Key
	for _, planned := range embargoes {
		keys = append(keys, planned.key)
	}
	for _, version := range d.listStoredVersions() {
		record, _ := d.readPackRecord(version) // A damaged record must not block another pack.
		if source, err := manifest.OpenSource("", record.Header, record.Table, keys...); err == nil && version <= d.Catalog().NewestVersion() {
			addVersion(source, record.PackName)
		}
	}
	addDigests(plan.isPublished, options.Earlier...)
	if options.Previous != nil {
		plan.previous, plan.hasPreviousDirectory = options.Previous.Table(), isSameDirectory(options.Previous.Directory(), sourceDirectory)
		addDigests(plan.isPublished, options.Previous)
		addVersion(options.Previous, options.PackName)
	} else {
		plan.addReleasedDigests()
	}
	isLost := map[string]bool{}
	for _, pack := range d.Catalog().ListPacks() {
		if !isKnownContent[pack.Manifest.ContentID()] {
			isLost[pack.Name] = true
		}
	}
	for _, planned := range embargoes {
		planned.hasUnknownFiles = !planned.isNew && (isLost[planned.Pack] || isLost[options.PackName])
		planned.mayHaveUnknownFiles = !planned.isNew && (len(isLost) > 0 || !hasKnownFile[planned.ID])
	}
	plan.findHiddenDirectories()
	return plan
}

// addReleasedDigests counts the contents of the pack's released embargoes as published, in place of its lost record.
func (p *embargoPlan) addReleasedDigests() {
	for _, planned := range p.embargoes {
		if planned.isReleased && planned.pattern != "" {
			for _, digest := range planned.Digests {
				p.isPublished[digest] = true
			}
		}
	}
}

// findRebuiltEmbargo returns the released embargo without Digests that file has in rebuiltTable, or nil. Its key keeps the pieces that members have.
func (p *embargoPlan) findRebuiltEmbargo(file manifest.File) *plannedEmbargo {
	rebuilt := findFileAt(p.rebuiltTable, file.Path)
	return p.embargoes.findEmbargo(func(e *plannedEmbargo) bool {
		return e.isReleased && e.Digests == nil && e.encrypts(rebuilt) && !p.evadesTakedown(file.Digest, e)
	})
}

// addStoredTable takes the tables of the published pack, oldest first.
func (p *embargoPlan) addStoredTable(table *manifest.Table) {
	p.storedTables = append(p.storedTables, table)
	for _, file := range table.Files {
		p.lastFiles[manifest.FoldPath(file.Path)] = file
		if file.Digest == 0 && file.Encryption == nil {
			p.hasSizeWithoutDigest[file.Size] = true
		}
	}
}

func addDigests(set map[manifest.Digest]bool, sources ...*manifest.Source) {
	for _, source := range sources {
		for _, file := range source.Table().Files {
			set[file.PublicDigest()] = file.Size > 0
		}
	}
}

func (p *embargoPlan) findHiddenDirectories() {
	for _, file := range p.previous.Files {
		own := p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return !e.isReleased && e.encrypts(file) })
		for directory := path.Dir(file.Path); directory != "."; directory = path.Dir(directory) {
			if _, isKnown := p.hiddenDirectories[directory]; !isKnown || own == nil {
				p.hiddenDirectories[directory] = own
			}
		}
	}
	for _, directory := range p.previous.Directories {
		for ; directory != "."; directory = path.Dir(directory) {
			delete(p.hiddenDirectories, directory)
		}
	}
}

// findHiddenDirectory returns the first of hiddenDirectories at or above entryPath, or "".
func (p *embargoPlan) findHiddenDirectory(entryPath string) string {
	for ancestor := entryPath; ancestor != "."; ancestor = path.Dir(ancestor) {
		if p.hiddenDirectories[ancestor] != nil {
			return ancestor
		}
	}
	return ""
}

// rebuildPrevious returns sourceDirectory under the embargoes of the version whose record is lost, or nil. It is
// needed only if the embargoes in force are no longer those of that version, since Build would otherwise give its root.
func (p *embargoPlan) rebuildPrevious(ctx context.Context, options manifest.BuildOptions) *manifest.Source {
	if p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return e.isNew || e.hasEnded && e.pattern != "" }) == nil {
		return nil
	}
	options.Review = nil
	options.SelectEmbargo = func(file manifest.File) (*embargo.Key, error) {
		selected := p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return p.isPublished[file.Digest.Conceal(e.key)] })
		if selected == nil && !p.isPublished[file.Digest] {
			selected = p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return !e.isNew && e.matches(file) })
		}
		if selected == nil {
			return nil, nil
		}
		return &selected.key, nil
	}
	source, err := manifest.Build(ctx, p.sourceDirectory, options)
	if err != nil { // The next build reports a lasting error.
		return nil
	}
	return source
}

// applyTo returns options for a build that follows the plan.
func (p *embargoPlan) applyTo(options manifest.BuildOptions) manifest.BuildOptions {
	review := options.Review
	options.SelectEmbargo = p.selectKey
	options.Review = func(report *manifest.Report) error {
		if unused := p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return e.isNew && !e.isUsed }); unused != nil {
			return fmt.Errorf("the embargo pattern %q selects no file; check its spelling, and list a broader pattern before a narrower one", unused.pattern)
		}
		for _, file := range p.hiddenFiles {
			if !p.isReadable[file.Digest] { // Otherwise it is a copy, such as a licence beside each film.
				return fmt.Errorf("%q %w under another name", file.Path, ErrAlreadyPublic)
			}
		}
		if err := cmp.Or(p.checkOverdueContents(), p.checkFilesWithoutDigests(report), p.checkPublicCopies()); err != nil {
			return err
		}
		if report.Header.Root != report.Previous.Root {
			report.Escapes, report.PublicCopies = p.listEscapes(report), p.listPublicCopies()
			for file, planned := range p.newFiles {
				if planned != nil && planned.MayBeReleased && !planned.isReleased && !p.isInAnyPack[file.Digest.Conceal(planned.key)] {
					return fmt.Errorf(`%q would join embargo %d, which was overdue at a recovery, so members may have its key; `+
						`give the file an --embargo pattern of its own, or first end that embargo with "pollen release"`, file.Path, planned.number)
				}
				report.MayUseReleasedKey = report.MayUseReleasedKey || planned != nil && planned.isUnconfirmed
			}
		}
		if review == nil {
			return nil
		}
		return review(report)
	}
	return options
}

// checkOverdueContents refuses to move contents from an embargo with mayHavePublicKey to another. Members may have read
// them, and their choices cannot follow the contents to a digest that another key conceals.
func (p *embargoPlan) checkOverdueContents() error {
	for _, file := range p.files {
		own := p.newFiles[file]
		if own == nil || p.isReadable[file.Digest] || p.isPublished[file.Digest.Conceal(own.key)] {
			continue
		}
		overdue := p.embargoes.findEmbargo(func(e *plannedEmbargo) bool {
			concealed := file.Digest.Conceal(e.key)
			return e.mayHavePublicKey && p.isPublished[concealed] && !p.isConcealed[concealed]
		})
		if overdue != nil {
			return fmt.Errorf("%q %w if a server has released embargo %d, which had its contents; "+
				"give the file a name outside embargo %d, omit it or, if that release has never been overdue, start a server and repeat the command",
				file.Path, ErrAlreadyPublic, overdue.number, own.number)
		}
	}
	return nil
}

// checkFilesWithoutDigests refuses to put under embargo what a table of format 1 had. report has compared the
// pieces of the previous version; in an earlier one, only the path and the size identify a file.
func (p *embargoPlan) checkFilesWithoutDigests(report *manifest.Report) error {
	isNew, lacksDigests := map[string]bool{}, len(p.previous.Files) > 0 && p.previous.Files[0].Digest == 0
	for _, change := range slices.Concat(report.Changes[manifest.Changed], report.Changes[manifest.Added]) {
		isNew[change.Path] = true
	}
	for _, file := range p.files {
		wasWithdrawn := func(version *manifest.Source) bool {
			former := findFileAt(version.Table(), file.Path)
			return former.Digest == 0 && former.Size == file.Size && p.findFormer(file).Path == ""
		}
		own := p.newFiles[file]
		if own != nil && !own.hasEnded && file.Size > 0 && (lacksDigests && !isNew[file.Path] || slices.ContainsFunc(p.earlier, wasWithdrawn)) {
			return fmt.Errorf("%q %w; narrow the pattern", file.Path, ErrAlreadyPublic)
		}
	}
	return nil
}

// findFileAt returns the zero File if table has none at filePath.
func findFileAt(table *manifest.Table, filePath string) manifest.File {
	if index, exists := table.FindPath(filePath); exists {
		return table.Files[index]
	}
	return manifest.File{}
}

func (p *embargoPlan) findFormer(file manifest.File) manifest.File {
	return findFileAt(p.previous, file.Path)
}

// findReplaced is findFormer that also finds a withdrawn file, unless file has contents that members could already read.
func (p *embargoPlan) findReplaced(file manifest.File) manifest.File {
	if former := p.findFormer(file); former.Path != "" || p.wasReadable(file.Digest) {
		return former
	}
	return p.lastFiles[manifest.FoldPath(file.Path)]
}

// selectKey is a manifest.EmbargoSelector.
func (p *embargoPlan) selectKey(file manifest.File) (*embargo.Key, error) {
	matched := p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return !e.hasEnded && e.matches(file) })
	if file.Digest == 0 {
		return p.selectDirectoryKey(file.Path, matched)
	}
	former := p.findFormer(file)
	selected := p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return e.encrypts(former) })
	if !file.HasSameDigest(former) {
		var err error
		if selected, err = p.selectForNewFile(file, matched); err != nil {
			return nil, err
		}
		p.newFiles[file] = selected
		selected = cmp.Or(selected, p.findRebuiltEmbargo(file)) // For listEscapes, the file stays clear.
	} else if matched != nil && matched.isNew {
		if selected != nil && !selected.hasEnded {
			return nil, fmt.Errorf("members have %q under another embargo, whose key opens it; postpone that release, or narrow the pattern", file.Path)
		}
		return nil, fmt.Errorf("%q %w; narrow the pattern", file.Path, ErrAlreadyPublic)
	}
	if p.files = append(p.files, file); selected == nil || selected.hasEnded {
		p.isReadable[file.Digest] = true
	} else if !file.HasSameDigest(former) && p.wasReadable(file.Digest) {
		p.hiddenFiles = append(p.hiddenFiles, file)
	}
	if selected == nil {
		return nil, nil
	}
	selected.isUsed, p.isConcealed[file.Digest.Conceal(selected.key)] = true, true
	return &selected.key, nil
}

// selectDirectoryKey is selectKey for an empty directory, which the build refuses under any key.
func (p *embargoPlan) selectDirectoryKey(directory string, matched *plannedEmbargo) (*embargo.Key, error) {
	if matched != nil {
		return &matched.key, nil
	}
	if hidden := p.findHiddenDirectory(directory); hidden != "" {
		return nil, fmt.Errorf("%q is an empty directory, and would reveal the name %q, which is under embargo; remove it", directory, hidden)
	}
	return nil, nil
}

// selectForNewFile returns the embargo, or nil, of a file that is added or changed. matched is the first in force that selects it.
func (p *embargoPlan) selectForNewFile(file manifest.File, matched *plannedEmbargo) (*plannedEmbargo, error) {
	if matched != nil && matched.argumentNumber > 0 {
		if later := p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return e.argumentNumber > matched.argumentNumber && e.matches(file) }); later != nil {
			return nil, fmt.Errorf("the patterns %q and %q both select %q, and were first given in the other order; repeat that order, or add a narrower pattern", matched.pattern, later.pattern, file.Path)
		}
	}
	former, last := p.findReplaced(file), p.lastFiles[manifest.FoldPath(file.Path)]
	// Contents that the pack has had in the clear do not follow a copy into an embargo. If only the size says so, listEscapes names the file.
	mayBePublic, isRestored := p.wasReadable(file.Digest) || p.hasSizeWithoutDigest[file.Size], last.Encryption == nil && file.HasSameDigest(last)
	hadContents := func(e *plannedEmbargo) bool { return !mayBePublic && p.isInAnyPack[file.Digest.Conceal(e.key)] }
	// A file that is replaced or renamed stays under its embargo. After the release, unchanged contents keep their pieces.
	selected := cmp.Or(
		p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return e == matched || !e.hasEnded && e.encrypts(former) }),
		p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return !isRestored && p.isPublished[file.Digest.Conceal(e.key)] }),
		p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return !e.hasEnded && hadContents(e) }),
		// If an overdue key is out, encrypting with it does no harm. If this machine's clock is wrong, it keeps the film closed.
		p.embargoes.findEmbargo(func(e *plannedEmbargo) bool {
			return e.hasEnded && !e.isReleased && (e.matches(file) || e.encrypts(former) || hadContents(e))
		}))
	if file.Size > 0 && p.evadesTakedown(file.Digest, selected) {
		return nil, fmt.Errorf("%q %w; remove the file, or cancel the takedown", file.Path, ErrTakenDown)
	}
	return selected, nil
}

// wasReadable reports whether a stored version has the contents with digest in the clear, or under a released key.
func (p *embargoPlan) wasReadable(digest manifest.Digest) bool {
	return p.isPublished[digest] || p.embargoes.findEmbargo(func(e *plannedEmbargo) bool { return e.isReleased && p.isPublished[digest.Conceal(e.key)] }) != nil
}

// evadesTakedown reports whether the contents with digest are taken down, but not by the digest that
// they have under selected, which may be nil. A member without the key knows only that one.
func (p *embargoPlan) evadesTakedown(digest manifest.Digest, selected *plannedEmbargo) bool {
	isTakenDown := func(e *plannedEmbargo) bool {
		if e == nil {
			return slices.Contains(p.takenDown, digest)
		}
		return slices.Contains(p.takenDown, digest.Conceal(e.key))
	}
	return !isTakenDown(selected) && (isTakenDown(nil) || slices.ContainsFunc(p.embargoes, isTakenDown))
}
