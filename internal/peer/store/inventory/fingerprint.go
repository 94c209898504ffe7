package inventory

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/parallel"
)

// A stat call on a network share waits for a round trip, so several batches of them run at once.
const statBatchSize, maxConcurrentStats = 100, 16

// Fingerprint is a digest of the types, sizes and timestamps of a pack's files. With
// it, any process can check that a complete pack is unchanged since it was hashed.
type Fingerprint string

// Matches reports whether f is the current fingerprints of packNames, or else of all packs,
// joined by JoinFingerprints. It writes nothing, so it can run beside a peer.
func (f Fingerprint) Matches(fileSystem disk.FS, stateDirectory string, packNames ...string) bool {
	versions, listErr := listFullVersions(fileSystem, stateDirectory, "")
	versions = slices.DeleteFunc(versions, func(v *layout.Version) bool { return len(packNames) > 0 && !slices.Contains(packNames, v.PackName) })
	layouts, err := layout.ReadLayouts(versions)
	var fingerprints []Fingerprint
	for _, packLayout := range layouts {
		fingerprint, _ := ReadFingerprint(context.Background(), packLayout)
		fingerprints = append(fingerprints, fingerprint)
	}
	areAllLoaded := listErr == nil && err == nil && len(layouts) == len(versions)
	return areAllLoaded && JoinFingerprints(fingerprints) == f
}

// JoinFingerprints returns the fingerprint of several packs, given in any order.
func JoinFingerprints(fingerprints []Fingerprint) (joined Fingerprint) {
	for _, fingerprint := range slices.Sorted(slices.Values(fingerprints)) {
		joined += fingerprint
	}
	return joined
}

// ReadFingerprint returns the fingerprint of the files at the final paths of l, with one stat call for each.
// It fails only if ctx ends first.
func ReadFingerprint(ctx context.Context, l *layout.Layout) (Fingerprint, error) {
	infos := make([]disk.Info, len(l.Table.Files))
	batchCount := (len(infos) + statBatchSize - 1) / statBatchSize
	err := parallel.Run(maxConcurrentStats, batchCount, func(_, batch int) error {
		if batch > 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		for index := batch * statBatchSize; index < min((batch+1)*statBatchSize, len(infos)); index++ {
			infos[index], _ = l.Lstat(l.GetFinalPath(index)) // the zero value equals no file's
		}
		return nil
	})
	return ComputeFingerprint(l, func(fileIndex int) disk.Info { return infos[fileIndex] }), err
}

// ComputeFingerprint is ReadFingerprint for the metadata that getInfo returns.
func ComputeFingerprint(l *layout.Layout, getInfo func(fileIndex int) disk.Info) Fingerprint {
	digest := sha256.New()
	digest.Write(l.Header.Root[:])
	var encoded []byte
	for index := range l.Table.Files {
		info := getInfo(index)
		encoded = encoded[:0]
		for _, value := range [...]int64{int64(info.Type), info.Size, info.Modified, info.Changed} {
			encoded = binary.AppendVarint(encoded, value)
		}
		digest.Write(encoded)
	}
	return Fingerprint(hex.EncodeToString(digest.Sum(nil)))
}
