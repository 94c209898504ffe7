package operator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"pollen/internal/operator/config"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// IncompleteTakedownNotice describes a takedown with MayLackFiles.
const IncompleteTakedownNotice = `may lack files that were published without knowledge of it, so no member counts as confirmed; if that remains once each lost version is published, repeat it with its paths, any new names of its files and any time that is still ahead, and then cancel it`

// ListRecoveryChanges returns a sentence for each number, release time, cancellation, audience and group in
// which the catalog that Recover has signed differs from one of known, for each missed embargo with exposed files, and for each pending takedown whose paths are lost.
func (d *Directory) ListRecoveryChanges(known []*catalog.Catalog) (changes []string) {
	current, changes := d.Catalog(), d.listEmbargoExposures(known)
	for _, former := range known {
		changes = slices.Concat(changes, d.listEmbargoChanges(former), listTakedownChanges(current, former), listAudienceChanges(current, former))
	}
	now := time.Now().Add(d.ClockOffsets.EstimateOffset())
	paths, _ := d.LoadTakedownPaths() // Those of a damaged table count as lost.
	for index, takedown := range current.Takedowns {
		if len(takedown.Digests) > 0 && !takedown.IsDue(now) && paths[takedown.ID] == nil {
			changes = append(changes, fmt.Sprintf(`takedown %d, for %v, has lost its paths, so it covers no file that was published since the backup was restored; publish each lost version, %s`,
				index+1, config.Instant(takedown.Time), describeRepetition(index+1, takedown)))
		}
		if takedown.MayLackFiles {
			changes = append(changes, fmt.Sprintf("takedown %d %s", index+1, IncompleteTakedownNotice))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(changes)))
}

func (d *Directory) listEmbargoChanges(former *catalog.Catalog) (changes []string) {
	for index, entry := range d.Catalog().Embargoes {
		formerIndex := slices.IndexFunc(former.Embargoes, func(other catalog.Embargo) bool { return other.ID == entry.ID })
		if entry.IsRetired || formerIndex < 0 {
			continue
		}
		if formerIndex != index {
			changes = append(changes, fmt.Sprintf("embargo %d had the number %d, which also named another embargo", index+1, formerIndex+1))
		}
		if formerTime := former.Embargoes[formerIndex].Time; formerTime != entry.Time && !d.Catalogs.ReleasedKeys().Contains(entry.ID) {
			changes = append(changes, fmt.Sprintf(`embargo %d is %s, and was %s; "pollen release" changes that`, index+1, describeReleaseTime(entry.Time), describeReleaseTime(formerTime)))
		}
	}
	return changes
}

// listEmbargoExposures describes ListExposedFiles of each embargo that one of known lacks.
func (d *Directory) listEmbargoExposures(known []*catalog.Catalog) (changes []string) {
	exposedPaths := d.ListExposedFiles()
	for index, entry := range d.Catalog().Embargoes {
		lacksEmbargo := func(former *catalog.Catalog) bool {
			return !slices.ContainsFunc(former.Embargoes, func(other catalog.Embargo) bool { return other.ID == entry.ID })
		}
		if paths := exposedPaths[entry.ID]; len(paths) > 0 && slices.ContainsFunc(known, lacksEmbargo) {
			changes = append(changes, fmt.Sprintf(`embargo %d does not hide %d files that were published outside it, such as %q; "pollen release" lists them, and "pollen takedown" deletes them`,
				index+1, len(paths), paths[0]))
		}
	}
	return changes
}

func describeReleaseTime(unixTime int64) string {
	if unixTime == 0 {
		return "held"
	}
	return fmt.Sprintf("scheduled for %v", config.Instant(unixTime))
}

func listTakedownChanges(current, former *catalog.Catalog) (changes []string) {
	for index, takedown := range current.Takedowns {
		formerIndex := slices.IndexFunc(former.Takedowns, func(other catalog.Takedown) bool { return other.ID == takedown.ID })
		if takedown.IsRetired || formerIndex < 0 {
			continue
		}
		if len(takedown.Digests) == 0 && len(former.Takedowns[formerIndex].Digests) > 0 {
			changes = append(changes, fmt.Sprintf(`takedown %d is cancelled; members get its files unless "pollen takedown" lists another for them`, index+1))
		}
		if formerIndex != index {
			changes = append(changes, fmt.Sprintf("takedown %d, of %d files, had the number %d in catalog %d, and that number also named another takedown",
				index+1, len(takedown.Digests), formerIndex+1, former.Sequence))
		}
	}
	return changes
}

func listAudienceChanges(current, former *catalog.Catalog) (changes []string) {
	for _, formerPack := range former.Packs {
		if pack, _ := current.FindPack(formerPack.Name); pack.Group != formerPack.Group {
			changes = append(changes, fmt.Sprintf(`pack %q is for %q, and was for %q; "pollen publish --group" changes that`,
				pack.Name, cmp.Or(pack.Group, Everybody), cmp.Or(formerPack.Group, Everybody)))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(former.Groups)) {
		isKept := func(member identity.MemberID) bool {
			return current.Groups[name].Contains(member) || current.IsRevoked(member)
		}
		if lost := slices.DeleteFunc(slices.Clone(former.Groups[name]), isKept); len(lost) > 0 {
			changes = append(changes, fmt.Sprintf(`group %q lacks %d members that one catalog listed, such as #%d; "pollen group" adds them`, name, len(lost), lost[0]))
		}
	}
	return changes
}
