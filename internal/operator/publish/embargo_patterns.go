package publish

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/fork"
	"pollen/internal/operator/keyrelease"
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
	// hasEnded without isReleased means that it is overdue, and no server has said whether the key is out.
	hasEnded, isReleased bool
	isNew                bool
	// argumentNumber is the position from 1 of its pattern in PackOptions.Embargoes, or 0.
	argumentNumber int
}

func (e *plannedEmbargo) matches(file manifest.File) bool {
	return e.pattern != "" && manifest.RankFiles([]manifest.File{file}, []string{e.pattern})[0] == 0
}

// encrypts reports whether file is published under e.
func (e *plannedEmbargo) encrypts(file manifest.File) bool {
	return file.Encryption != nil && file.Encryption.Embargo == e.ID
}

// embargoList is descending by precedence: the patterns of the command, last first, and then the others, newest first.
type embargoList []*plannedEmbargo

// findEmbargo returns the first embargo that satisfies predicate, or nil.
func (l embargoList) findEmbargo(predicate func(*plannedEmbargo) bool) *plannedEmbargo {
	if index := slices.IndexFunc(l, predicate); index >= 0 {
		return l[index]
	}
	return nil
}

// findUnreleased is findEmbargo among those whose key is not known to be released.
func (l embargoList) findUnreleased(predicate func(*plannedEmbargo) bool) *plannedEmbargo {
	return l.findEmbargo(func(e *plannedEmbargo) bool { return !e.isReleased && predicate(e) })
}

// findEncrypting returns the embargo under which file is published, or nil.
func (l embargoList) findEncrypting(file manifest.File) *plannedEmbargo {
	return l.findEmbargo(func(e *plannedEmbargo) bool { return e.encrypts(file) })
}

func (l embargoList) listKeys() (keys []embargo.Key) {
	for _, planned := range l {
		keys = append(keys, planned.key)
	}
	return keys
}

// openPattern returns the pattern of entry, whose key is embargoKey. Releases up to 0.5.0 sealed it with that. authority may be nil.
func openPattern(authority *identity.Authority, entry catalog.Embargo, embargoKey embargo.Key) (string, error) {
	padded, err := embargoKey.Open(entry.SealedPattern)
	if err != nil && authority != nil {
		padded, err = embargo.Key(authority.DerivePatternKey(entry.Salt)).Open(entry.SealedPattern)
	}
	return embargo.UnpadText(padded), err
}

// listEmbargoes returns those of current, in its order.
func listEmbargoes(directory *operator.Directory, authority *identity.Authority, current *catalog.Catalog, packName string) (list embargoList, err error) {
	for index, entry := range current.Embargoes {
		if entry.IsRetired {
			continue
		}
		planned := &plannedEmbargo{Embargo: entry, number: index + 1, key: authority.DeriveEmbargoKey(entry.Salt)}
		planned.hasEnded, planned.isReleased = directory.HasEmbargoEnded(entry, time.Now()), directory.Catalogs.ReleasedKeys().Contains(entry.ID)
		pattern, err := openPattern(authority, entry, planned.key)
		if err != nil {
			return nil, fmt.Errorf("decrypt the pattern of an embargo: %w", err)
		}
		if entry.Pack == packName {
			planned.pattern = pattern
		}
		list = append(list, planned)
	}
	return list, nil
}

// addEmbargoes adds the embargoes of target to next, except those that are already in force, and returns all of next's.
func addEmbargoes(directory *operator.Directory, authority *identity.Authority, next *catalog.Catalog, target PackOptions, published time.Time) (embargoList, error) {
	list, err := listEmbargoes(directory, authority, next, target.Name)
	if err != nil {
		return nil, err
	}
	for index, pattern := range target.Embargoes {
		pattern = strings.TrimSpace(pattern)
		if err := manifest.CheckExclusions([]string{pattern}); err != nil {
			return nil, fmt.Errorf("embargo: %w", err)
		}
		hasPattern := func(e *plannedEmbargo) bool { return manifest.IsSameName(e.pattern, pattern) }
		planned := list.findEmbargo(func(e *plannedEmbargo) bool { return !e.hasEnded && hasPattern(e) })
		if planned == nil {
			if target.ReleaseTime.IsZero() && list.findEmbargo(hasPattern) != nil {
				return nil, fmt.Errorf("the embargo %q has ended; omit --embargo for a correction, or add --release-at to start another", pattern)
			}
			if len(next.Embargoes) >= embargo.MaxCount {
				return nil, fmt.Errorf("there are already %d embargoes, which is the limit", embargo.MaxCount)
			}
			salt := chooseSalt(next.Embargoes, published)
			key := embargo.Key(authority.DeriveEmbargoKey(salt))
			entry := catalog.Embargo{ID: key.ID(), Salt: salt, Pack: target.Name, SealedPattern: embargo.Key(authority.DerivePatternKey(salt)).Seal(embargo.PadText(pattern))}
			next.Embargoes = append(slices.Clone(next.Embargoes), entry)
			planned = &plannedEmbargo{Embargo: entry, number: len(next.Embargoes), key: key, pattern: pattern, isNew: true}
			list = append(list, planned)
		}
		planned.argumentNumber = index + 1
		if err := setFirstReleaseTime(directory, next, planned, target.ReleaseTime); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(list, func(left, right *plannedEmbargo) int { // The salt gives the age, because a recovery can append an older embargo.
		return cmp.Or(cmp.Compare(right.argumentNumber, left.argumentNumber), cmp.Compare(right.Salt, left.Salt))
	})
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
func setFirstReleaseTime(directory *operator.Directory, next *catalog.Catalog, planned *plannedEmbargo, at time.Time) error {
	if at.IsZero() || at.Unix() == planned.Time {
		return nil
	}
	if slices.ContainsFunc(directory.State().Catalog.Embargoes, func(stored catalog.Embargo) bool { return stored.ID == planned.ID }) {
		return fmt.Errorf(`embargo %d, %q, is already %s; omit --release-at, and change the time with "pollen release --at" if you mean to`,
			planned.number, planned.pattern, fork.DescribeReleaseTime(planned.Time))
	}
	keyrelease.SetTime(next, planned.number-1, at)
	planned.Time = next.Embargoes[planned.number-1].Time
	return nil
}
