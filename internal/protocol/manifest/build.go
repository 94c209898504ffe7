package manifest

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/merkle"
)

// BuildOptions are the parameters of one version of a pack.
type BuildOptions struct {
	// Previous is the version that this one corrects, or nil. Earlier are the
	// versions before it, newest first. Their files need not exist any more.
	Previous *Source
	Earlier  []*Source
	// PreviousHeader stands for a previous version whose table is lost.
	PreviousHeader *Header
	// PackName counts towards MaxNewPathSize. It is empty for the default pack.
	PackName string
	// Version defaults to one more than the previous.
	Version uint64
	// PieceSize defaults to that of the version that this one corrects or
	// restores, or else to ChooseDefaultPieceSize.
	PieceSize      int
	Layout         Layout
	MemberCount    int
	HasUnevenSwaps bool
	Published      time.Time
	Deadline       time.Time
	// Now, if not nil, is the clock of Published. It dates a correction whose build ends after the deadline.
	Now func() time.Time
	// BudgetRate, in bytes per second, lets a few members have larger pieces by default. It is zero if unknown.
	BudgetRate int64
	// Exclude lists patterns of the entries to leave out. It must pass CheckExclusions.
	Exclude []string
	// MayBeEmpty allows a version without files.
	MayBeEmpty bool
	// SelectEmbargo is nil for a pack without encrypted files.
	SelectEmbargo EmbargoSelector
	// ExpectsEncryption, unless nil, predicts SelectEmbargo for a file without a digest. A wrong answer only costs time.
	ExpectsEncryption func(File) bool
	// SettleTime is how long every file must have been unmodified. Build waits for the rest of it.
	SettleTime time.Duration
	// OnProgress, if not nil, is called concurrently with the bytes just hashed and
	// the total size of the files.
	OnProgress func(byteCount int, totalSize int64)
	// Review, if not nil, is called after hashing. Its error fails the build.
	Review func(*Report) error
}

// getPreviousHeader returns the zero Header for the first version.
func (o BuildOptions) getPreviousHeader() Header {
	if o.Previous != nil {
		return o.Previous.header
	}
	return *cmp.Or(o.PreviousHeader, &Header{})
}

// newProgressReporters returns one function for each read. A file that isDeferred counts half in each, and any other in the first.
func (o BuildOptions) newProgressReporters(totalSize int64, isDeferred []bool) (first, second func(Extent)) {
	getSecondShare := func(extent Extent) int {
		if isDeferred[extent.FileIndex] { // The shares of any division into extents have the same sum.
			return int((extent.FileOffset+int64(extent.Length))/2 - extent.FileOffset/2)
		}
		return 0
	}
	report := func(byteCount int) {
		if o.OnProgress != nil && byteCount > 0 {
			o.OnProgress(byteCount, totalSize)
		}
	}
	return func(extent Extent) { report(extent.Length - getSecondShare(extent)) }, func(extent Extent) { report(getSecondShare(extent)) }
}

// Build checks and hashes directory on all cores. Unacceptable paths are
// reported together in a *PathError before any file is read. A pack equal to
// the previous one keeps its version.
func Build(ctx context.Context, directory string, options BuildOptions) (*Source, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, fmt.Errorf("resolve source directory: %w", err)
	}
	scanned, err := scanDirectory(directory, options.Exclude, func(table *Table) []PathProblem { return table.findLongPaths(options) })
	if err != nil {
		return nil, err
	}
	if len(scanned.table.Files) == 0 && !options.MayBeEmpty {
		return nil, fmt.Errorf("source directory %s has no files", directory)
	}
	if err := scanned.waitUntilSettled(ctx, directory, options); err != nil {
		return nil, err
	}
	source, err := hashFiles(ctx, directory, &scanned.table, options)
	if err == nil && options.Review != nil {
		err = reviewSource(ctx, source, scanned.Omissions, options)
	}
	// A concurrent write is the likely cause of any other error, so it comes first.
	if err := cmp.Or(scanned.checkUnchanged(directory, options.Exclude), err); err != nil {
		return nil, err
	}
	if header, previous := &source.header, options.getPreviousHeader(); options.Now != nil && header.Version != previous.Version && header.Deadline.Equal(previous.Deadline) {
		if now := options.Now().Truncate(time.Second); now.After(header.Deadline) {
			header.Published = now
		}
	}
	return source, nil
}

// hashFiles assigns the offsets of table and returns its pack.
func hashFiles(ctx context.Context, directory string, table *Table, options BuildOptions) (*Source, error) {
	previous, history := options.getPreviousHeader(), rankVersions(table, options.Previous, options.Earlier)
	pieceSize := cmp.Or(options.PieceSize, history.choosePieceSize(options.Previous), previous.PieceSize,
		table.growPieceSize(ChooseDefaultPieceSize(table.sumSizes(), options.MemberCount, float64(options.BudgetRate), options.HasUnevenSwaps), options))
	if err := validateDataSize(table.sumSizes(), pieceSize); err != nil {
		return nil, err
	}
	// layOut returns a stream that holds only the files.
	layOut := func(table *Table) (*Source, error) {
		data := &Source{directory: directory, table: table, header: Header{
			Version:   cmp.Or(options.Version, previous.Version+1),
			PieceSize: pieceSize,
			TotalSize: table.layOutFiles(history.listTables(pieceSize), pieceSize, options),
			FileCount: len(table.Files),
			Published: options.Published.Truncate(time.Second),
			Deadline:  options.Deadline.Truncate(time.Second),
		}}
		return data, validateDataSize(data.header.TotalSize, pieceSize)
	}
	isDeferred := make([]bool, len(table.Files))
	for index, file := range table.Files {
		isDeferred[index] = options.ExpectsEncryption != nil && options.ExpectsEncryption(file)
	}
	reportFirstRead, reportSecondRead := options.newProgressReporters(table.sumSizes(), isDeferred)
	provisional, _ := layOut(&Table{Files: slices.Clone(table.Files)}) // The final padding may be less.
	read, err := provisional.readFiles(ctx, isDeferred, reportFirstRead)
	if err != nil {
		return nil, err
	}
	for index, hash := range read.contentHashes {
		table.Files[index].Digest = newDigest(hash[:])
	}
	if err := table.encryptFiles(directory, read.contentHashes, options.SelectEmbargo); err != nil {
		return nil, err
	}
	data, err := layOut(table)
	if err != nil {
		return nil, err
	}
	hashes, err := read.hashPieces(ctx, data, reportSecondRead)
	if err != nil {
		return nil, err
	}
	source, err := data.prependTable(hashes)
	if err != nil {
		return nil, err
	}
	return source.keepVersion(previous)
}

// validateDataSize is validateSizes for dataSize bytes of files and the piece hashes that they add to the table.
func validateDataSize(dataSize int64, pieceSize int) error {
	if err := validateSizes(dataSize, pieceSize); err != nil {
		return err
	}
	if err := validateSizes(dataSize+int64(countPieces(dataSize, pieceSize))*merkle.HashSize, pieceSize); err != nil {
		return fmt.Errorf("with the file table, %w", err)
	}
	return nil
}

// visitPieces calls visit for every piece, on all cores, with a buffer of one piece.
func (s *Source) visitPieces(ctx context.Context, visit func(index int, buffer []byte) error) error {
	buffers := make([][]byte, runtime.GOMAXPROCS(0))
	return parallel.Run(len(buffers), s.header.PieceCount(), func(worker, index int) error {
		buffers[worker] = slices.Grow(buffers[worker], s.header.PieceSize)
		return cmp.Or(visit(index, buffers[worker][:s.header.PieceSize]), ctx.Err())
	})
}

// prependTable completes a Source that holds only the files. It decodes the table
// that it encoded, so nothing is published that a member would reject.
func (s *Source) prependTable(dataHashes []merkle.Hash) (*Source, error) {
	header := s.header
	encoded := encodeTable(s.table.Files, s.table.Directories, dataHashes)
	header.TableSize = int64(len(encoded))
	header.TotalSize += header.DataOffset()
	table, err := DecodeTable(header, encoded, s.table.listKeys()...)
	if err != nil {
		return nil, err
	}
	tree := table.buildUnverifiedTree(header)
	header.Root = tree.Root()
	return &Source{directory: s.directory, header: header, table: table, tree: tree}, nil
}
