package update

import (
	"compress/flate"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/originclient"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/release"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// The entries of a build's directory.
const (
	rolloutFileName     = "rollout"
	stateDirectoryName  = "state"
	outputDirectoryName = "files"
)

const (
	// settleTimeout limits how long a whole build waits for its open swaps, which a restart would interrupt.
	settleTimeout = 10 * time.Second
	drainTimeout  = 2 * time.Second
	// retentionPeriod is how long after its publication a build is kept only for open swaps.
	retentionPeriod = 30 * 24 * time.Hour
)

// storedBuild is the open download of one build. The engine has its swarm, which agrees swaps only after setTrading.
type storedBuild struct {
	config    *Config
	directory string
	header    manifest.Header
	download  *download.Download
	stopStore func()
	// cohortTime is when the member may ask the origins, and zero while it does not trade.
	cohortTime time.Time
	// stopOriginClient is nil unless a client of origins runs.
	stopOriginClient func()
	origins          []catalog.Origin
	wholeTime        time.Time
	verifiedBuild    *release.Build
}

func formatDirectoryName(offer *release.Offer) string {
	return fmt.Sprintf("%016x", offer.Manifest.ContentID())
}

// findOfferedBuild returns nil unless the build of the current rollout is open.
func (u *Updater) findOfferedBuild() *storedBuild {
	if offer := u.rollout.FindOffer(u.config.Program.Platform); offer != nil {
		return u.stored[formatDirectoryName(offer)]
	}
	return nil
}

// openStoredBuilds opens what earlier processes have left, because a pair that has an open swap of a build trades nothing else without it.
func (u *Updater) openStoredBuilds(ctx context.Context) error {
	names, err := u.config.Download.Host.FS().ListDirectory(u.config.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, name := range names {
		if u.stored[name] == nil && u.archives[name] == nil {
			err = errors.Join(err, u.openStoredBuild(ctx, name))
		}
	}
	u.hasOpenedStored = err == nil
	return err
}

func (u *Updater) openStoredBuild(ctx context.Context, name string) error {
	fileSystem, directory := u.config.Download.Host.FS(), filepath.Join(u.config.Directory, name)
	signed, err := disk.ReadFile(fileSystem, filepath.Join(directory, rolloutFileName), wire.MaxRolloutBytes)
	if isSystemFault(err) {
		return err
	}
	rollout, _ := release.DecodeRollout(u.config.OperatorKey, signed) // It is nil for a directory that was being created or deleted.
	u.adoptRollout(rollout)
	for _, offer := range rollout.ListOffers() {
		if formatDirectoryName(&offer) == name {
			return u.openBuild(ctx, &offer)
		}
	}
	return removeTree(fileSystem, directory)
}

// createBuild starts or resumes the download of the current rollout's build.
func (u *Updater) createBuild(ctx context.Context) error {
	offer, fileSystem := u.rollout.FindOffer(u.config.Program.Platform), u.config.Download.Host.FS()
	directory := filepath.Join(u.config.Directory, formatDirectoryName(offer))
	if removeArchive := u.archives[formatDirectoryName(offer)]; removeArchive != nil { // The download replaces the lost pieces.
		if err := removeTree(fileSystem, directory); err != nil {
			return fmt.Errorf("delete the damaged store of build %s: %w", offer.Build.Version, err)
		}
		drainContext, cancel := context.WithTimeout(ctx, drainTimeout)
		defer cancel()
		removeArchive(drainContext)
		delete(u.archives, formatDirectoryName(offer))
	}
	err := disk.MakeDirectoriesExcept(fileSystem, filepath.Join(directory, stateDirectoryName), 0o700, filepath.Dir(u.config.Directory))
	if err == nil {
		err = disk.ReplaceFile(fileSystem, filepath.Join(directory, rolloutFileName), u.rollout.Signed(), 0o600)
	}
	if err != nil {
		return fmt.Errorf("store build %s: %w", offer.Build.Version, err)
	}
	return u.openBuild(ctx, offer)
}

// isSystemFault reports whether err, such as a lack of descriptors or a scanner's open file, says nothing about a store's contents.
func isSystemFault(err error) bool {
	isAbsent := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
	return errors.Is(err, space.ErrNoSpace) || disk.IsMediumError(err) || !isAbsent && (errors.As(err, new(*fs.PathError)) || errors.As(err, new(*os.LinkError)))
}

// openBuild deletes a store that is damaged, once it has no open swaps at a start. It keeps one after a fault of the system, because a partner may be owed a piece of it.
func (u *Updater) openBuild(ctx context.Context, offer *release.Offer) (err error) {
	name, config := formatDirectoryName(offer), u.config.Download
	stored := &storedBuild{config: &u.config, directory: filepath.Join(u.config.Directory, name), header: offer.Manifest}
	config.Header, config.IsPreferred, config.OnStatusChange = offer.Manifest, true, u.changed.Notify
	config.StateDirectory, config.OutputDirectory = filepath.Join(stored.directory, stateDirectoryName), filepath.Join(stored.directory, outputDirectoryName)
	if config.BudgetRate = wire.AssumedUploadRate; u.getServers() != nil {
		config.BudgetRate = float64(max(u.getServers().Budget, 1))
	}
	if stored.download, err = download.Open(config); err != nil {
		if !isSystemFault(err) {
			if u.archives[name] = u.config.AddArchive(offer.Manifest); u.archives[name] == nil {
				err = errors.Join(err, stored.removeFiles())
			}
		}
		return fmt.Errorf("open the store of build %s: %w", offer.Build.Version, err)
	}
	stored.download.SetPaused(true)
	stored.stopStore = wait.StartTask(context.WithoutCancel(ctx), stored.download.Run)
	u.config.Engine.AddSwarm(stored.download.Swarm())
	u.stored[name] = stored
	return nil
}

// retireBuilds stops the trade of every build that the member is not to get in phase. It deletes those that it
// will never need, once their swaps are settled.
func (u *Updater) retireBuilds(ctx context.Context, phase wire.UpdatePhase) {
	offered := u.findOfferedBuild()
	for name, stored := range u.stored {
		if stored == offered && phase == wire.UpdateDownloading && !u.lacksSpace {
			continue
		}
		stored.setTrading(ctx, false, nil, nil)
		// Without a refused build, each restart would download it again. So would a rollback without the running one.
		isSettled := phase == wire.UpdateCurrent && (u.config.Installer == nil || !u.config.Installer.IsOnProbation())
		isKept := stored == offered && !isSettled && phase != wire.UpdateFailed && !u.lacksSpace
		isExpired := u.config.Download.Host.WallTime().Sub(stored.header.Published) > retentionPeriod
		if !isKept && stored.download.Status().PartnerCount == 0 && (isExpired || !stored.hasOpenSwaps()) {
			if delete(u.stored, name); stored == offered && u.lacksSpace { // It is downloaded again, so a trace must explain the loss.
				for piece := range stored.download.CloneHeld().All() {
					u.config.Download.Trace.Record(trace.Event{Kind: trace.PieceRemoved, Content: stored.header.ContentID(), Piece: uint64(piece), Length: 1})
				}
			}
			if err := errors.Join(stored.close(), stored.removeFiles()); err != nil {
				u.config.Logger.Warn("a downloaded build stays until the next start", "error", err)
			}
		}
	}
}

func (u *Updater) closeBuilds() {
	for _, stored := range u.stored {
		if err := stored.close(); err != nil {
			u.config.Logger.Warn("the last pieces of a build are not stored", "error", err)
		}
	}
}

func (s *storedBuild) getContent() wire.ContentID { return wire.ContentID(s.header.ContentID()) }

func (s *storedBuild) isWhole() bool { return s.download.Status().State == wire.StateComplete }

func (s *storedBuild) hasOpenSwaps() bool {
	open := s.config.Engine.FindOpenSwaps(s.getContent())
	return open.Count+len(open.Unanswered) > 0
}

// isSettling reports whether a whole build still waits for its open swaps.
func (s *storedBuild) isSettling() bool {
	if s.wholeTime.IsZero() {
		s.wholeTime = time.Now()
	}
	return time.Since(s.wholeTime) < settleTimeout && s.hasOpenSwaps()
}

// setTrading starts or stops the swaps, and from the next cohort of rollout on the client of the origins in servers, which may be nil.
func (s *storedBuild) setTrading(ctx context.Context, isTrading bool, rollout *release.Rollout, servers *catalog.Catalog) {
	if !isTrading {
		s.cohortTime = time.Time{}
	} else if s.cohortTime.IsZero() {
		s.cohortTime = time.Now().Add(rollout.ComputeCohortDelay(s.config.Download.Host.WallTime(), s.config.Discovery.HasOtherWireVersion()))
	}
	asksOrigins, status := isTrading && servers != nil && !time.Now().Before(s.cohortTime), s.download.Status()
	if isPaused := !isTrading || !asksOrigins && status.HeldBytes == 0; isPaused != status.IsPaused {
		s.download.SetPaused(isPaused)
	}
	if s.stopOriginClient != nil && (!asksOrigins || !slices.Equal(servers.Origins, s.origins)) {
		s.stopOriginClient()
		s.stopOriginClient = nil
	}
	if s.stopOriginClient == nil && asksOrigins {
		config := s.config.Origins
		config.Catalog, config.Header, config.Consumer, config.OnBudget = servers, &s.header, s.download, s.download.SetBudgetRate
		s.origins = servers.Origins
		s.stopOriginClient = wait.StartTask(transport.WithUpdateProtocol(ctx), func(ctx context.Context) { originclient.Run(ctx, config) })
	}
}

// readProgram passes the executable file of a whole build to read.
func (s *storedBuild) readProgram(read func(io.Reader) error) error {
	file, err := s.config.Download.Host.FS().OpenFile(filepath.Join(s.directory, outputDirectoryName, release.ArchiveName), os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	program, err := gzip.NewReader(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return err
	}
	return read(program)
}

// verifyProgram sets verifiedBuild. It returns release.ErrWrongContents if the pack is intact and yet lacks the file that build describes.
func (s *storedBuild) verifyProgram(build *release.Build) error {
	err := s.readProgram(build.VerifyFile)
	isMalformed := errors.As(err, new(flate.CorruptInputError)) || slices.ContainsFunc(
		[]error{release.ErrWrongContents, fs.ErrNotExist, gzip.ErrHeader, gzip.ErrChecksum, io.EOF, io.ErrUnexpectedEOF},
		func(target error) bool { return errors.Is(err, target) })
	switch {
	case err == nil:
		s.verifiedBuild = build
	case isMalformed && s.download.InspectStatus().State == wire.StateComplete:
		return fmt.Errorf("%w %s for %s", release.ErrWrongContents, build.Version, build.Platform)
	case isMalformed:
		return errors.New("the downloaded build was changed on disk, and is being repaired")
	}
	return err
}

func (s *storedBuild) close() error {
	s.setTrading(context.Background(), false, nil, nil)
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	s.config.Engine.RemoveSwarm(ctx, s.getContent())
	s.stopStore()
	return s.download.Close()
}

// removeFiles deletes the rollout first, so that no later process opens a partly deleted store.
func (s *storedBuild) removeFiles() error {
	fileSystem := s.config.Download.Host.FS()
	if err := errors.Join(fileSystem.Remove(filepath.Join(s.directory, rolloutFileName)), fileSystem.SyncDirectory(s.directory)); err != nil {
		return err
	}
	return removeTree(fileSystem, s.directory)
}

// removeTree deletes path and all that it contains.
func removeTree(fileSystem disk.FS, path string) error {
	if info, err := fileSystem.Lstat(path); err == nil && info.Type.IsDir() {
		names, err := fileSystem.ListDirectory(path)
		for _, name := range names {
			err = errors.Join(err, removeTree(fileSystem, filepath.Join(path, name)))
		}
		if err != nil {
			return err
		}
	}
	return fileSystem.Remove(path)
}
