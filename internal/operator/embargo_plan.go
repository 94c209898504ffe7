package operator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// ErrTakenDown reports a file that members would get in spite of a takedown.
var ErrTakenDown = errors.New("has contents that were taken down under an embargo")

// ErrAlreadyPublic reports a file that an embargo cannot hide.
var ErrAlreadyPublic = errors.New("was already published without this embargo, so members have it")

// embargoPlan decides under which key each file of a pack's new version is published.
type embargoPlan struct {
	embargoes []*plannedEmbargo // newest first
	previous  *manifest.Table   // empty for a new pack
	// isPublished has the digests in the pack's stored versions, and isInAnyPack those in any pack's.
	isPublished, isInAnyPack map[manifest.Digest]bool
	// isReadable has the digests that the new version has outside the embargoes in force, and
	// hiddenFiles the readable contents of stored versions that it adds to one.
	isReadable  map[manifest.Digest]bool
	hiddenFiles []manifest.File
	// newFiles has the embargo, or nil, of each file that is added or changed.
	newFiles map[manifest.File]*plannedEmbargo
	// firstSalt is the time of the publication, so that a restored backup repeats no key.
	firstSalt uint64
	takenDown []manifest.Digest
}

type plannedEmbargo struct {
	catalog.Embargo
	key             embargo.Key
	pattern         string // empty for an embargo of another pack
	hasEnded, isNew bool
	isUsed          bool
	// isUnconfirmed means that the command repeats the pattern, and no server has said whether the key is released.
	isUnconfirmed bool
}

// planEmbargoes adds the embargoes of target to next, except those that are already in force. options has the pack's stored versions.
func (d *Directory) planEmbargoes(authority *identity.Authority, next *catalog.Catalog, target PackOptions, options manifest.BuildOptions) (*embargoPlan, error) {
	plan, now := &embargoPlan{previous: new(manifest.Table), isPublished: map[manifest.Digest]bool{}, isInAnyPack: map[manifest.Digest]bool{}}, time.Now()
	plan.isReadable, plan.firstSalt = map[manifest.Digest]bool{}, uint64(options.Published.UnixNano())
	plan.newFiles = map[manifest.File]*plannedEmbargo{}
	for _, entry := range slices.Backward(next.Embargoes) {
		planned := &plannedEmbargo{Embargo: entry, key: authority.DeriveEmbargoKey(entry.Salt), hasEnded: entry.IsRetired || d.HasEmbargoEnded(entry, now)}
		if entry.Pack == target.Name && !entry.IsRetired {
			padded, err := planned.key.Open(entry.SealedPattern)
			if err != nil {
				return nil, fmt.Errorf("decrypt the pattern of an embargo: %w", err)
			}
			planned.pattern = embargo.UnpadText(padded)
			isRepeated := func(pattern string) bool { return manifest.IsSameName(planned.pattern, strings.TrimSpace(pattern)) }
			planned.isUnconfirmed = d.AreServersSilent && !planned.hasEnded && slices.ContainsFunc(target.Embargoes, isRepeated)
		}
		plan.embargoes = append(plan.embargoes, planned)
	}
	for _, pattern := range target.Embargoes {
		if err := plan.addEmbargo(authority, next, target, strings.TrimSpace(pattern)); err != nil {
			return nil, err
		}
	}
	if len(plan.embargoes) == 0 {
		return plan, nil
	}
	_, plan.takenDown = catalog.FindDueTakedowns(next.Takedowns, now)
	addDigests(plan.isPublished, options.Earlier...)
	if options.Previous != nil {
		plan.previous = options.Previous.Table()
		addDigests(plan.isPublished, options.Previous)
	}
	for _, version := range d.listStoredVersions() {
		record, _ := d.readPackRecord(version) // A damaged record must not block another pack.
		if source, err := manifest.OpenSource("", record.Header, record.Table); err == nil && version <= next.NewestVersion() {
			addDigests(plan.isInAnyPack, source)
		}
	}
	return plan, nil
}

func addDigests(set map[manifest.Digest]bool, sources ...*manifest.Source) {
	for _, source := range sources {
		for _, file := range source.Table().Files {
			set[file.PublicDigest()] = file.Size > 0
		}
	}
}

func (p *embargoPlan) addEmbargo(authority *identity.Authority, next *catalog.Catalog, target PackOptions, pattern string) error {
	if err := manifest.CheckExclusions([]string{pattern}); err != nil {
		return fmt.Errorf("embargo: %w", err)
	}
	isInForce := func(planned *plannedEmbargo) bool {
		return !planned.hasEnded && manifest.IsSameName(planned.pattern, pattern)
	}
	if !slices.ContainsFunc(p.embargoes, isInForce) {
		if target.ReleaseTime.IsZero() && p.findEmbargo(func(e *plannedEmbargo) bool { return manifest.IsSameName(e.pattern, pattern) }) != nil {
			return fmt.Errorf("the embargo %q has ended; omit --embargo for a correction, or add --release-at to start another", pattern)
		}
		if len(next.Embargoes) >= embargo.MaxCount {
			return fmt.Errorf("there are already %d embargoes, which is the limit", embargo.MaxCount)
		}
		salt := p.firstSalt + uint64(len(next.Embargoes))
		key := embargo.Key(authority.DeriveEmbargoKey(salt))
		entry := catalog.Embargo{ID: key.ID(), Salt: salt, Pack: target.Name, SealedPattern: key.Seal(embargo.PadText(pattern))}
		next.Embargoes = append(slices.Clone(next.Embargoes), entry)
		p.embargoes = slices.Insert(p.embargoes, 0, &plannedEmbargo{Embargo: entry, key: key, pattern: pattern, isNew: true})
	}
	if !target.ReleaseTime.IsZero() {
		setReleaseTime(next, len(p.embargoes)-1-slices.IndexFunc(p.embargoes, isInForce), target.ReleaseTime)
	}
	return nil
}

// applyTo returns options for a build that follows the plan.
func (p *embargoPlan) applyTo(options manifest.BuildOptions) manifest.BuildOptions {
	review := options.Review
	if len(p.embargoes) == 0 {
		return options
	}
	options.SelectEmbargo = p.selectKey
	options.Review = func(report *manifest.Report) error {
		for _, planned := range p.embargoes {
			if planned.isNew && !planned.isUsed {
				return fmt.Errorf("the embargo pattern %q selects no file; check its spelling, and list a broader pattern before a narrower one", planned.pattern)
			}
			if planned.hasEnded {
				delete(report.LeftEmbargoes, planned.ID)
			}
		}
		for _, file := range p.hiddenFiles {
			if !p.isReadable[file.Digest] { // Otherwise it is a copy, such as a licence beside each film.
				return fmt.Errorf("%q %w under another name", file.Path, ErrAlreadyPublic)
			}
		}
		report.ExposedPaths = p.listExposedPaths()
		for _, planned := range p.newFiles {
			report.MayUseReleasedKey = report.MayUseReleasedKey || planned != nil && planned.isUnconfirmed
		}
		if review == nil {
			return nil
		}
		return review(report)
	}
	return options
}

// selectKey is a manifest.EmbargoSelector.
func (p *embargoPlan) selectKey(file manifest.File) (*embargo.Key, error) {
	var former manifest.File
	if index, exists := p.previous.FindPath(file.Path); exists {
		former = p.previous.Files[index]
	}
	hadPath := func(e *plannedEmbargo) bool { return former.Encryption != nil && former.Encryption.Embargo == e.ID }
	matched := p.findEmbargo(func(e *plannedEmbargo) bool {
		return !e.hasEnded && e.pattern != "" && manifest.RankFiles([]manifest.File{file}, []string{e.pattern})[0] == 0
	})
	selected := p.findEmbargo(hadPath)
	if !file.HasSameDigest(former) {
		// A file that is replaced or renamed stays under its embargo. After the release, unchanged contents keep their pieces.
		selected = cmp.Or(matched,
			p.findEmbargo(func(e *plannedEmbargo) bool { return !e.hasEnded && hadPath(e) }),
			p.findEmbargo(func(e *plannedEmbargo) bool { return p.isPublished[file.Digest.Conceal(e.key)] }),
			p.findEmbargo(func(e *plannedEmbargo) bool { return !e.hasEnded && p.isInAnyPack[file.Digest.Conceal(e.key)] }))
		p.newFiles[file] = selected
	} else if matched != nil && matched.isNew {
		if selected != nil && !selected.hasEnded {
			return nil, fmt.Errorf("members have %q under another embargo, whose key opens it; postpone that release, or narrow the pattern", file.Path)
		}
		return nil, fmt.Errorf("%q %w; narrow the pattern", file.Path, ErrAlreadyPublic)
	}
	if p.evadesTakedown(file.Digest, selected) {
		return nil, fmt.Errorf("%q %w; remove the file, or cancel the takedown", file.Path, ErrTakenDown)
	}
	if selected == nil || selected.hasEnded {
		p.isReadable[file.Digest] = true
	} else if !file.HasSameDigest(former) && p.wasReadable(file.Digest) {
		p.hiddenFiles = append(p.hiddenFiles, file)
	}
	if selected == nil {
		return nil, nil
	}
	selected.isUsed = true
	return &selected.key, nil
}

// listExposedPaths returns the new files whose contents are also under an embargo in force that is not theirs.
func (p *embargoPlan) listExposedPaths() (paths []string) {
	isStored := maps.Clone(p.isInAnyPack)
	for file, own := range p.newFiles {
		if own != nil {
			isStored[file.Digest.Conceal(own.key)] = file.Size > 0
		}
	}
	for file, own := range p.newFiles {
		if p.findEmbargo(func(e *plannedEmbargo) bool { return e != own && !e.hasEnded && isStored[file.Digest.Conceal(e.key)] }) != nil {
			paths = append(paths, file.Path)
		}
	}
	slices.Sort(paths)
	return paths
}

// wasReadable reports whether a stored version has the contents with digest outside the embargoes in force.
func (p *embargoPlan) wasReadable(digest manifest.Digest) bool {
	return p.isPublished[digest] || p.findEmbargo(func(e *plannedEmbargo) bool { return e.hasEnded && p.isPublished[digest.Conceal(e.key)] }) != nil
}

// evadesTakedown reports whether the contents with digest are taken down only under the key of
// another embargo than selected, which may be nil.
func (p *embargoPlan) evadesTakedown(digest manifest.Digest, selected *plannedEmbargo) bool {
	isTakenDown := func(e *plannedEmbargo) bool {
		if e == nil {
			return slices.Contains(p.takenDown, digest)
		}
		return slices.Contains(p.takenDown, digest.Conceal(e.key))
	}
	return digest != 0 && !isTakenDown(selected) && !isTakenDown(nil) && slices.ContainsFunc(p.embargoes, isTakenDown)
}

// findEmbargo returns the newest embargo that satisfies predicate, or nil.
func (p *embargoPlan) findEmbargo(predicate func(*plannedEmbargo) bool) *plannedEmbargo {
	if index := slices.IndexFunc(p.embargoes, predicate); index >= 0 {
		return p.embargoes[index]
	}
	return nil
}
