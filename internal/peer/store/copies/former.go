package copies

import (
	"errors"
	"slices"

	"pollen/internal/peer/store/former"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// recordKnownCopies takes the copies that a pass has found in former, and names it if that pass cannot have seen every known one.
// hadSentinel and hadFile are the results of former.HasSentinel and hasUnsearchedFile before the pass.
func (s *copySearch) recordKnownCopies(previous former.Output, found []Copy, hadSentinel, hadFile bool) error {
	var digests []manifest.Digest
	areAllReadable := true
	for _, copied := range found {
		digests, areAllReadable = append(digests, copied.digests...), areAllReadable && copied.readErr == nil
	}
	isExhaustive := areAllReadable && hadSentinel && former.HasSentinel(s.output, previous)
	isGone := func(digest manifest.Digest) bool { return isExhaustive && s.takedowns.HasDigest(digest) }
	unsearched := previous.ListUnsearchedDigests(s.takedowns)
	var err error
	if isExhaustive || len(digests) > 0 {
		err = former.UpdateKnownCopies(s.output, previous, isGone, digests)
	}
	wasPresent := func() bool { return isExhaustive || hadFile && s.hasUnsearchedFile(previous) }
	if len(unsearched) > 0 && areAllReadable && wasPresent() {
		if unsearched = nil; err == nil {
			err = former.UpdateOutput(s.output, previous.Directory, func(stored *former.Output) { stored.SearchedDigests = s.takedowns.Digests })
		}
	}
	if err != nil && !disk.IsFull(err) {
		return err
	}
	known, err := former.ReadKnownCopies(s.output)
	if !isExhaustive && len(found) == 0 {
		s.addAbsentDirectory(previous.Directory, append(unsearched, known[previous.Directory]...))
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

// hasUnsearchedFile reports whether former awaits a search, and has its marker or a file of a size that the move left. That tells it from
// a mount point without a sentinel, which would keep a hidden directory in every former one that has any file.
func (s *copySearch) hasUnsearchedFile(previous former.Output) bool {
	directory := s.output.SelectOutput(previous.Directory)
	return len(previous.ListUnsearchedDigests(s.takedowns)) > 0 &&
		(directory.HasOutputMarker() && !directory.HasPartialFiles() || slices.ContainsFunc(former.ListOwnFileSizes(directory, s.output), previous.HasFileSize))
}
