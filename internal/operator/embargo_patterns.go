package operator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// plannedEmbargo is an embargo as one publication sees it.
type plannedEmbargo struct {
	catalog.Embargo
	number  int
	key     embargo.Key
	pattern string // empty for an embargo of another pack
	// otherPack is set for an unreleased embargo of another pack whose record is stored.
	otherPack *embargoedPack
	// hasEnded without isReleased means that it is overdue, and no server has said whether the key is out.
	hasEnded, isReleased bool
	isNew, isUsed        bool
	// mayHavePublicKey means that it is overdue, or was at a recovery, or that no server answers, so that members may get its key before this publication.
	mayHavePublicKey bool
	// argumentNumber is the position from 1 of its pattern in PackOptions.Embargoes, or 0.
	argumentNumber int
	// isUnconfirmed means that the command repeats the pattern, and no server has said whether the key is released.
	isUnconfirmed bool
	// hasUnknownFiles means that the record of its pack, or of the pack that is being published, is lost.
	hasUnknownFiles bool
	// mayHaveUnknownFiles means that the record of any pack is lost, or that no stored record has a file of it.
	mayHaveUnknownFiles bool
}

func (e *plannedEmbargo) matches(file manifest.File) bool { return matchesPattern(file, e.pattern) }

func matchesPattern(file manifest.File, pattern string) bool {
	return pattern != "" && manifest.RankFiles([]manifest.File{file}, []string{pattern})[0] == 0
}

// mayOpenBefore reports whether e, which may be nil, has a release time, and other has no earlier one.
func (e *plannedEmbargo) mayOpenBefore(other *plannedEmbargo) bool {
	return e != nil && e.Time != 0 && (other.Time == 0 || e.Time <= other.Time)
}

// encrypts reports whether file is published under e.
func (e *plannedEmbargo) encrypts(file manifest.File) bool {
	return file.Encryption != nil && file.Encryption.Embargo == e.ID
}

// selectFiles returns the files of table that are published under e.
func (e *plannedEmbargo) selectFiles(table *manifest.Table) (files []manifest.File) {
	for _, file := range table.Files {
		if e.encrypts(file) {
			files = append(files, file)
		}
	}
	return files
}

// embargoList is descending by precedence: a file belongs to the first whose pattern selects it.
type embargoList []*plannedEmbargo

// findEmbargo returns the first embargo that satisfies predicate, or nil.
func (l embargoList) findEmbargo(predicate func(*plannedEmbargo) bool) *plannedEmbargo {
	if index := slices.IndexFunc(l, predicate); index >= 0 {
		return l[index]
	}
	return nil
}

func (l embargoList) findInForce(pattern string) *plannedEmbargo {
	return l.findEmbargo(func(e *plannedEmbargo) bool {
		return !e.hasEnded && e.pattern != "" && manifest.IsSameName(e.pattern, strings.TrimSpace(pattern))
	})
}

// insertEmbargo takes an embargo that is newer than all of l.
func (l embargoList) insertEmbargo(added *plannedEmbargo) embargoList {
	return slices.Insert(l, 1+slices.IndexFunc(l, func(e *plannedEmbargo) bool { return e.ID == added.Precedes }), added)
}

// listEmbargoes takes their age from the salt, because a recovery can append an older one to the catalog.
func (d *Directory) listEmbargoes(authority *identity.Authority, current *catalog.Catalog, packName string) (list embargoList, err error) {
	var unordered []*plannedEmbargo
	sources := map[string]*manifest.Source{}
	for index, entry := range current.Embargoes {
		if entry.IsRetired {
			continue
		}
		planned := &plannedEmbargo{Embargo: entry, number: index + 1, key: authority.DeriveEmbargoKey(entry.Salt)}
		planned.hasEnded, planned.isReleased = d.HasEmbargoEnded(entry, time.Now()), d.Catalogs.ReleasedKeys().Contains(entry.ID)
		planned.mayHavePublicKey = entry.IsDue(time.Now()) || entry.MayBeReleased || d.AreServersSilent
		padded, err := planned.key.Open(entry.SealedPattern)
		if err != nil {
			return nil, fmt.Errorf("decrypt the pattern of an embargo: %w", err)
		}
		if entry.Pack == packName {
			planned.pattern = embargo.UnpadText(padded)
		} else if pack, exists := current.FindPack(entry.Pack); exists && !planned.isReleased {
			if sources[pack.Name] == nil {
				sources[pack.Name], _ = d.OpenSource(&pack.Manifest) // hasUnknownFiles stands for the files of a lost record.
			}
			if source := sources[pack.Name]; source != nil {
				planned.otherPack = &embargoedPack{source: source, pattern: embargo.UnpadText(padded), hasSimilarName: isSimilarName(pack.Name, packName)}
			}
		}
		unordered = append(unordered, planned)
	}
	slices.SortFunc(unordered, func(left, right *plannedEmbargo) int { return cmp.Compare(left.Salt, right.Salt) })
	for _, planned := range unordered {
		list = list.insertEmbargo(planned)
	}
	return list, nil
}

// addEmbargoes adds the embargoes of target to next, except those that are already in force, and returns all of next's.
func (d *Directory) addEmbargoes(authority *identity.Authority, next *catalog.Catalog, target PackOptions, published time.Time) (embargoList, error) {
	list, err := d.listEmbargoes(authority, next, target.Name)
	if err != nil {
		return nil, err
	}
	for index, pattern := range target.Embargoes {
		pattern = strings.TrimSpace(pattern)
		if err := manifest.CheckExclusions([]string{pattern}); err != nil {
			return nil, fmt.Errorf("embargo: %w", err)
		}
		planned := list.findInForce(pattern)
		if planned == nil {
			if target.ReleaseTime.IsZero() && list.findEmbargo(func(e *plannedEmbargo) bool { return manifest.IsSameName(e.pattern, pattern) }) != nil {
				return nil, fmt.Errorf("the embargo %q has ended; omit --embargo for a correction, or add --release-at to start another", pattern)
			}
			if len(next.Embargoes) >= embargo.MaxCount {
				return nil, fmt.Errorf("there are already %d embargoes, which is the limit", embargo.MaxCount)
			}
			salt := chooseSalt(next.Embargoes, published)
			key := embargo.Key(authority.DeriveEmbargoKey(salt))
			entry := catalog.Embargo{ID: key.ID(), Salt: salt, Pack: target.Name, SealedPattern: key.Seal(embargo.PadText(pattern))}
			for _, laterPattern := range target.Embargoes[index+1:] {
				if later := list.findInForce(laterPattern); later != nil {
					entry.Precedes = cmp.Or(entry.Precedes, later.ID)
				}
			}
			next.Embargoes = append(slices.Clone(next.Embargoes), entry)
			planned = &plannedEmbargo{Embargo: entry, number: len(next.Embargoes), key: key, pattern: pattern, isNew: true}
			list = list.insertEmbargo(planned)
		}
		planned.argumentNumber, planned.isUnconfirmed = index+1, d.AreServersSilent && !planned.isNew
		if err := d.setFirstReleaseTime(next, planned, target.ReleaseTime); err != nil {
			return nil, err
		}
	}
	return list, nil
}

// chooseSalt returns a salt above those of embargoes. It depends on the time, so that a restored backup repeats no key.
func chooseSalt(embargoes []catalog.Embargo, published time.Time) uint64 {
	timestamp := uint64(published.UnixNano())
	salt := timestamp
	for _, entry := range embargoes {
		if entry.Salt >= salt {
			salt = entry.Salt + 1 + timestamp%(1<<32)
		}
	}
	return salt
}

// setFirstReleaseTime refuses to change the time of an embargo that servers may have: the repeated
// command line of an earlier publication would undo a hold or a postponement.
func (d *Directory) setFirstReleaseTime(next *catalog.Catalog, planned *plannedEmbargo, at time.Time) error {
	if at.IsZero() || at.Unix() == planned.Time {
		return nil
	}
	if slices.ContainsFunc(d.stored.Load().Embargoes, func(stored catalog.Embargo) bool { return stored.ID == planned.ID }) {
		return fmt.Errorf(`embargo %d, %q, is already %s; omit --release-at, and change the time with "pollen release --at" if you mean to`,
			planned.number, planned.pattern, describeReleaseTime(planned.Time))
	}
	setReleaseTime(next, planned.number-1, at)
	planned.Time = next.Embargoes[planned.number-1].Time
	return nil
}
