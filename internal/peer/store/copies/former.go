package copies

import (
	"errors"
	"slices"

	"pollen/internal/peer/store/output"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// recordKnownCopies takes the copies that a pass has found in former, and names it if that pass cannot have seen every known one.
// hadSentinel and hadFile are the results of output.HasSentinel and hasUnsearchedFile before the pass.
func (s *copySearch) recordKnownCopies(former output.Former, found []Copy, hadSentinel, hadFile bool) error {
	var digests []manifest.Digest
	areAllReadable := true
	for _, copied := range found {
		digests, areAllReadable = append(digests, copied.digests...), areAllReadable && copied.readErr == nil
	}
	isExhaustive := areAllReadable && hadSentinel && output.HasSentinel(s.output, former)
	isGone := func(digest manifest.Digest) bool { return isExhaustive && s.takedowns.HasDigest(digest) }
	unsearched := former.ListUnsearchedDigests(s.takedowns)
	var err error
	if isExhaustive || len(digests) > 0 {
		err = output.UpdateKnownCopies(s.output, former, isGone, digests)
	}
	if len(unsearched) > 0 && areAllReadable && (isExhaustive || hadFile && s.hasUnsearchedFile(former)) {
		if unsearched = nil; err == nil {
			err = output.UpdateFormerOutput(s.output, former.Directory, func(stored *output.Former) { stored.SearchedDigests = s.takedowns.Digests })
		}
	}
	if err != nil && !disk.IsFull(err) {
		return err
	}
	known, err := output.ReadKnownCopies(s.output)
	if !isExhaustive && len(found) == 0 {
		s.addAbsentDirectory(former.Directory, append(unsearched, known[former.Directory]...))
	}
	return err
}

// addAbsentDirectory names directory if one of digests, those of the files that it is known to have, may be taken down.
func (s *copySearch) addAbsentDirectory(directory string, digests []manifest.Digest) {
	absent := Copy{Path: directory, Kind: AbsentDirectory, readErr: errors.New("the former output directory is absent; connect its drive")}
	if !slices.Contains(digests, 0) {
		if absent.digests = s.takedowns.SelectDigests(digests); len(absent.digests) == 0 {
			return
		}
	}
	s.Copies = append(s.Copies, absent)
}

// hasUnsearchedFile reports whether former awaits a search, and has a file of a size that the move left. That tells it from
// a mount point without a sentinel, which would keep a hidden directory in every former one that has any file.
func (s *copySearch) hasUnsearchedFile(former output.Former) bool {
	return len(former.ListUnsearchedDigests(s.takedowns)) > 0 &&
		slices.ContainsFunc(output.ListOwnFileSizes(s.output.SelectOutput(former.Directory), s.output), former.HasFileSize)
}
