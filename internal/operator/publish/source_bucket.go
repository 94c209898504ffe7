package publish

import (
	"context"
	"errors"
	"fmt"

	"pollen/internal/operator"
	"pollen/internal/operator/packhistory"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/manifest"
)

// publishBucket is Pack for the objects at url. It holds the mirror's lock throughout, so that no origin discards the staged files.
func publishBucket(ctx context.Context, directory *operator.Directory, target PackOptions, url string, options manifest.BuildOptions) (*manifest.Source, error) {
	storage, err := directory.OpenSourceBucket(url)
	if err != nil {
		return nil, err
	}
	defer storage.CloseIdleConnections()
	copied, err := directory.OpenMirror(ctx, storage)
	if err != nil {
		return nil, err
	}
	defer copied.Close() // A lost index only costs time.
	// Only a complete stage is discarded. That of a failed download lets a repetition resume.
	var mustDiscardStage bool
	stageFiles := func(options manifest.BuildOptions) (string, error) {
		stagingDirectory, err := copied.StageBucket(ctx, options, directory.ListMirroredFiles(storage))
		mustDiscardStage = err == nil || disk.IsFull(err)
		return stagingDirectory, err
	}
	options.SettleTime = 0
	source, err := publishLocation(ctx, directory, target, location{storage.String(), copied.GetFilesDirectory(), stageFiles}, options)
	if err == nil {
		_ = copied.CommitStage(directory.ListMirroredFiles(storage)) // The version is signed, and the next origin or command repeats this step.
		return directory.OpenSource(new(source.Header()))
	}
	if mustDiscardStage && !errors.Is(err, changelog.ErrUnknownOutcome) {
		_ = copied.DiscardStage() // A leftover only costs space.
	}
	copied.RemoveIfUnused()
	return nil, err
}

// checkOtherCopiesKept refuses source if its pack is new to the bucket of files, and would replace another pack's file in their
// common copy, as after a mistyped pack name. previous is the version that source corrects, or nil.
func checkOtherCopiesKept(directory *operator.Directory, previous, source *manifest.Source, files location) error {
	if files.url == "" || previous != nil && isSameDirectory(previous.Directory(), files.servedDirectory) {
		return nil
	}
	for _, pack := range directory.Catalog().ListPacks() {
		other, err := directory.OpenSource(&pack.Manifest)
		if err != nil || !isSameDirectory(other.Directory(), files.servedDirectory) {
			continue
		}
		for _, file := range source.Table().Files {
			if served := packhistory.FindFileAt(other.Table(), file.Path); served.Path != "" && served.Differs(file) {
				return fmt.Errorf("this is the source of %s, whose %q it would replace on the origins; correct --pack, or give each pack a prefix of its own", describePack(pack.Name), file.Path)
			}
		}
	}
	return nil
}
