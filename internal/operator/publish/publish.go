// Package publish checks a source directory and signs it as the next version of a pack or of its edition.
//
// It refuses a version that would reveal a file under embargo, evade a takedown or reach the wrong audience. A
// publication is one entry of the change log, so it happens wholly or not at all.
package publish

import (
	"cmp"
	"context"
	"slices"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/manifest"
)

// maxEarlierVersions is how many versions before the previous one can be restored
// with their layout. Members retain no more.
const maxEarlierVersions = 16

// DefaultPack calls Pack with the zero PackOptions.
func DefaultPack(ctx context.Context, directory *operator.Directory, sourceDirectory string, options manifest.BuildOptions) (*manifest.Source, error) {
	return Pack(ctx, directory, PackOptions{}, sourceDirectory, options)
}

// Pack checks, hashes and signs sourceDirectory, which may be the URL of a bucket, as the next version of a pack. It sets
// the published versions and the exclusions in options, and defaults options.MemberCount to
// the audience's size. If no file changed, the version stays and only the deadline, the
// audience and the pack record are updated.
func Pack(ctx context.Context, directory *operator.Directory, target PackOptions, sourceDirectory string, options manifest.BuildOptions) (source *manifest.Source, err error) {
	if bucket.IsURL(sourceDirectory) {
		return publishBucket(ctx, directory, target, sourceDirectory, options)
	}
	if err := directory.CheckKeysOutside(sourceDirectory); err != nil {
		return nil, err
	}
	return publishLocation(ctx, directory, target, location{servedDirectory: sourceDirectory, prepareFiles: func(manifest.BuildOptions) (string, error) { return sourceDirectory, nil }}, options)
}

// location is where the files of a publication are.
type location struct {
	// url is empty unless they are in a bucket.
	url string
	// servedDirectory is where an origin on this machine reads them once the version is signed.
	servedDirectory string
	// prepareFiles returns the directory to hash. It changes no file that an origin serves.
	prepareFiles func(manifest.BuildOptions) (string, error)
}

// publishLocation reads everything that another command can change inside the transaction, which is repeated after such a change.
func publishLocation(ctx context.Context, directory *operator.Directory, target PackOptions, files location, options manifest.BuildOptions) (*manifest.Source, error) {
	var source *manifest.Source
	err := directory.UpdateSlowly(func(t *operator.Transaction) (err error) {
		if isRepeated := source != nil; isRepeated && options.Now != nil {
			options.Published = options.Now()
		}
		source, err = addVersion(ctx, directory, t, target, files, options)
		return err
	})
	return source, err
}

// addVersion adds the next version of the pack of target to t.
func addVersion(ctx context.Context, directory *operator.Directory, t *operator.Transaction, target PackOptions, files location, options manifest.BuildOptions) (source *manifest.Source, err error) {
	authority, next := t.Authority, t.Catalog
	pack, err := SelectPack(next, target)
	if err != nil {
		return nil, err
	}
	if target.KeepsDeadline && pack.Manifest.Version > 0 {
		options.Deadline = pack.Manifest.Deadline
	}
	if err := checkClock(directory, pack, options.Deadline); err != nil {
		return nil, err
	}
	options.Version, options.Exclude, options.PackName = next.NextPackVersion(), directory.Config.Exclude, pack.Name
	options.MemberCount, options.HasUnevenSwaps = cmp.Or(options.MemberCount, next.CountAudience(pack)), directory.Config.UnevenSwapsPercent > 0 && !pack.IsEdition()
	options.BudgetRate = int64(directory.Config.Budget.BytesPerSecond)
	options.Layout = cmp.Or(options.Layout, manifest.Isolated)
	if previous := pack.Manifest; previous.Version > 0 {
		options.PreviousHeader, options.Earlier = &previous, openEarlierVersions(directory, pack)
		options.Previous, _ = directory.OpenSource(&previous) // A lost record must not block a correction.
	}
	target.Name, options.MayBeEmpty = pack.Name, isWhollyTakenDown(next.Takedowns, options.Previous, time.Now())
	embargoes, err := addEmbargoes(directory, authority, next, target, options.Published)
	if err != nil {
		return nil, err
	}
	sourceDirectory, err := files.prepareFiles(options)
	if err != nil {
		return nil, err
	}
	var originals []manifest.Digest
	if pack.IsEdition() {
		source, originals, err = buildEdition(ctx, directory, embargoes, target, pack, sourceDirectory, options)
	} else {
		source, err = buildVersion(ctx, directory, embargoes, target, pack.Group, sourceDirectory, options)
	}
	if err != nil {
		return nil, err
	}
	if target.Group == "" {
		if err := cmp.Or(checkAudienceImplied(directory, pack, options.Previous, source, files.servedDirectory), checkNoNestedGroupSource(directory, pack, options.Previous, source, files)); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(checkNotEditionSource(directory, pack, files.servedDirectory), checkOtherCopiesKept(directory, options.Previous, source, files)); err != nil {
		return nil, err
	}
	record := buildPackRecord(directory, pack, source, files.url)
	record.Originals = originals
	if newest := next.NewestVersion(); record.Header.Version > newest+1 {
		record.PreviousVersion = &newest
	}
	if record.Header.Version != pack.Manifest.Version && record.Header.Published.After(options.Published) {
		record.FirstPublished = options.Published.Unix()
	}
	pack.Manifest = source.Header()
	next.SetPack(pack)
	rebindEdition(directory, next, pack, source)
	if err = takedown.AmendScheduled(directory, t, options.Published, record); err == nil && target.ReviewTakedownAddition != nil && !pack.IsEdition() {
		err = reviewTakedownAdditions(t.Base.Catalog.Takedowns, next.Takedowns, options.Previous, source, target.ReviewTakedownAddition)
	}
	if err != nil {
		return nil, err
	}
	if err := checkPackDirectories(directory, next, pack, source); err != nil {
		return nil, err
	}
	return source, t.AddPackVersion(record, source)
}

// checkClock refuses a version of pack with deadline whose effect depends on whether this machine's clock or the servers' is right.
func checkClock(directory *operator.Directory, pack catalog.Pack, deadline time.Time) error {
	if err := takedown.CheckClock(directory); err != nil || !deadline.Equal(pack.Manifest.Deadline) {
		return err
	}
	return directory.ClockOffsets.CheckDeadline(deadline)
}

// buildPackRecord returns the record of source, which replaces the current version of pack or has the same files.
func buildPackRecord(directory *operator.Directory, pack catalog.Pack, source *manifest.Source, url string) operator.PackRecord {
	record := operator.PackRecord{Header: source.Header(), SourceDirectory: []byte(cmp.Or(url, source.Directory())), Table: source.Table().Encode(), PackName: pack.Name}
	if record.Header.Version == pack.Manifest.Version {
		stored, _ := directory.ReadPackRecord(record.Header.Version) // It may be lost.
		record.FirstPublished, record.PreviousVersion = stored.FirstPublished, stored.PreviousVersion
		if !record.Header.Published.Equal(pack.Manifest.Published) {
			record.FirstPublished = cmp.Or(stored.FirstPublished, pack.Manifest.Published.Unix())
		}
	}
	return record
}

// openEarlierVersions returns the newest versions of pack before its current one, newest first. It skips
// damaged records, because they only save transfers.
func openEarlierVersions(directory *operator.Directory, pack catalog.Pack) (sources []*manifest.Source) {
	for _, version := range slices.Backward(directory.State().ListPackVersions()) {
		if version >= pack.Manifest.Version {
			continue
		}
		if len(sources) == maxEarlierVersions {
			break
		}
		record, err := directory.ReadPackRecord(version)
		if err != nil || record.PackName != pack.Name {
			continue
		}
		if source, err := manifest.OpenSource("", record.Header, record.Table, directory.LoadEmbargoKeys().Keys()...); err == nil {
			sources = append(sources, source)
		}
	}
	return sources
}
