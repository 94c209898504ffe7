package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/peer"
	"pollen/internal/peer/install"
	"pollen/internal/peer/playback"
	"pollen/internal/peer/ui"
	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/progress"
	"pollen/internal/platform/textfile"
	"pollen/internal/platform/units"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/edition"
	"pollen/internal/protocol/identity"
	"pollen/internal/transport/proxy"
)

const noDonationUsage = "give no extra pieces to slower members, even if the operator enables uneven swaps"

const noPortSearchUsage = "do not search for the ports of members behind a carrier's NAT, which takes many router entries"

const (
	proxyUsage     = "connect only through this HTTP or SOCKS5 proxy `URL`, or \"none\" (default: HTTPS_PROXY or ALL_PROXY, where a direct connection fails)"
	noPort443Usage = "do not listen on port 443 too, for members behind firewalls"
)

// invitationVariable passes the invitation to a resumed probation, because INVITATION_FILE may be a pipe. Other users cannot read it.
const invitationVariable = "POLLEN_PROBATION_INVITATION"

var errIncomplete = errors.New("the pack is not complete")

func newJoinCommand() *cobra.Command {
	var options peer.Config
	var uploadLimit units.Rate
	var noPortMapping, noPort443 bool
	var proxySetting string
	var editionChoice edition.Choice
	command := &cobra.Command{
		Use:   "join [INVITATION_FILE] --output DIR",
		Short: "Download the pack by trading with other members",
		Long: `Download the pack by trading with other members.

INVITATION_FILE is needed on the first start only; "-" reads standard input.
After the pack is complete, the command keeps repairing its files and following
corrections, unless --exit-on-complete is set.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			start := install.TakeStart()
			isFirstStart := start == install.Start{}
			var probationVariables []string
			if len(arguments) > 0 && isFirstStart {
				if options.Invitation, err = readInvitation(command.InOrStdin(), arguments[0]); err != nil {
					return err
				}
				probationVariables = []string{invitationVariable + "=" + options.Invitation.Encode()}
			}
			if options.Proxy, err = proxy.ReadEnvironment(os.Getenv).ApplySetting(proxySetting); err != nil {
				return fmt.Errorf("--proxy: %w", err)
			}
			if err := makePathsAbsolute(&options.OutputDirectory, &options.StateDirectory); err != nil {
				return err
			}
			if command.Flags().Changed("edition") {
				options.EditionChoice = &editionChoice
			}
			options.UploadLimit, options.PortMapping, options.UsesPort443 = float64(uploadLimit), !noPortMapping, !noPort443
			options.Logger, options.Version, options.Playback = newLogger(command), buildversion.Version(version), new(playback.Library)
			if directory, err := ui.FindProfileDirectory(); err == nil {
				options.ProfileDirectory = directory
			}
			installer, err := openInstaller(command, &options, "")
			if err != nil {
				return err
			}
			if !isFirstStart {
				clearOneTimeOptions(&options)
			} else if err := installer.ResumeProbation(command.Context(), probationVariables...); err != nil {
				return err
			}
			if start.IsTrial {
				return install.PerformTrial(options.Version, func() error {
					return peer.TryStart(command.Context(), options, func(member *peer.Peer) error { describeMember(member.Status()); return nil })
				})
			}
			player := new(ui.Player)
			err = joinSwarm(command.Context(), options, installer, player, command.ErrOrStderr())
			player.Stop()
			return restartIfUpdated(command.Context(), installer, err)
		},
	}
	flags := command.Flags()
	flags.StringVarP(&options.OutputDirectory, "output", "o", "", "`directory` for the pack's files")
	flags.StringVar(&options.StateDirectory, "state", "", "`directory` for the device key and ledger (default OUTPUT/.pollen)")
	flags.StringVar(&options.ListenAddress, "listen", "", "`HOST:PORT` for other members (default: a free port)")
	flags.Var(&uploadLimit, "upload-limit", "limit on all traffic sent, such as 5Mbit/s")
	flags.Var(&options.OnlineHours, "online-hours", "local times at which this computer is on, such as 07:00-23:30 (default: always)")
	flags.Var(&editionChoice, "edition", "get a smaller edition first: always, never, or auto if the pack would be late; it is remembered")
	flags.BoolVar(&noPortMapping, "no-port-mapping", false, "do not ask the router to forward the port")
	flags.BoolVar(&options.NoPortSearch, "no-port-search", false, noPortSearchUsage)
	flags.BoolVar(&options.DeclinesDonation, "no-donation", false, noDonationUsage)
	flags.BoolVar(&noPort443, "no-port-443", false, noPort443Usage)
	flags.StringVar(&proxySetting, "proxy", "", proxyUsage)
	flags.Float64Var(&options.EntryRateScale, "entry-rate-scale", 1, "for pollen-lab: multiply the limit of new router entries")
	cobra.CheckErr(flags.MarkHidden("entry-rate-scale"))
	flags.BoolVar(&options.ExitOnComplete, "exit-on-complete", false, "exit once the pack is complete")
	flags.BoolVar(&options.DownloadAgain, "download-again", false, "if the output directory is missing, start over instead of waiting for it")
	flags.BoolVar(&options.Watch, "watch", false, "receive the live stream even while no player is open")
	flags.StringVar(&options.TraceDirectory, "trace", "", "record events for pollen-lab audit in `directory`")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}

// makePathsAbsolute skips empty paths. After a drive is mounted again, the working directory is still on its former mount.
func makePathsAbsolute(paths ...*string) (err error) {
	for _, path := range paths {
		if *path != "" && err == nil {
			*path, err = filepath.Abs(*path)
		}
	}
	return err
}

func readInvitation(stdin io.Reader, path string) (*identity.Invitation, error) {
	var text []byte
	var err error
	if inherited := os.Getenv(invitationVariable); inherited != "" && install.HasParent() {
		text, err = []byte(inherited), os.Unsetenv(invitationVariable)
	} else if path == "-" {
		text, err = textfile.Read(stdin, identity.MaxInvitationSize)
	} else if _, parseErr := identity.ParseInvitation(path); parseErr == nil {
		return nil, errors.New(`INVITATION_FILE is the invitation itself; save it in a file, or give "-" and paste it`)
	} else {
		text, err = textfile.ReadFile(path, identity.MaxInvitationSize)
	}
	if err != nil {
		return nil, fmt.Errorf("read the invitation: %w", err)
	}
	return identity.ParseInvitation(string(text))
}

// clearOneTimeOptions leaves those that hold for a restart. The member may have changed the others since.
func clearOneTimeOptions(options *peer.Config) {
	options.Invitation, options.EditionChoice, options.DownloadAgain, options.IsResumed = nil, nil, false, true
}

func joinSwarm(ctx context.Context, options peer.Config, installer *install.Installer, player *ui.Player, output io.Writer) error {
	member, err := peer.NewWithRetry(ctx, options)
	if err != nil && options.IsResumed && ctx.Err() != nil && !options.ExitOnComplete {
		return nil // The member has stopped the wait.
	} else if err != nil {
		return err
	}
	clearOneTimeOptions(&options)
	player.Attach(member, options.Logger)
	stopTuning := wait.StartTask(ctx, member.TuneRuntime)
	stopProgress := wait.StartTask(ctx, func(ctx context.Context) { showProgress(ctx, member, output) })
	err = installer.Supervise(ctx, member, member.Run)
	stopTuning()
	stopProgress()
	if errors.Is(err, peer.ErrStateLost) {
		player.Stop()
	}
	if errors.Is(err, install.ErrResume) || errors.Is(err, peer.ErrStateLost) {
		return joinSwarm(ctx, options, installer, player, output)
	}
	if err != nil {
		return err
	}
	status := member.Status()
	fmt.Fprintln(output, describeMember(status))
	switch {
	case !options.ExitOnComplete || status.IsComplete():
		return nil
	case status.IsPartial() && status.SkippedFileCount == status.TakenDownCount:
		return fmt.Errorf("%w, because the organizer has taken down %d files; all others are finished", errIncomplete, status.TakenDownCount)
	case status.IsPartial():
		return fmt.Errorf("%w, because %d files are skipped or removed%s; all others are finished", errIncomplete,
			status.SkippedFileCount-status.TakenDownCount, describeTakenDownFiles(status.TakenDownCount))
	case ctx.Err() != nil:
		return fmt.Errorf("stopped before the pack was complete: %w", ctx.Err())
	default: // A correction arrived while the complete peer was exiting.
		return joinSwarm(ctx, options, installer, player, output)
	}
}

func showProgress(ctx context.Context, member *peer.Peer, output io.Writer) {
	bar := progress.NewBar(output)
	defer bar.Close()
	for wait.Sleep(ctx, wait.UntilTick(time.Second)) {
		status := member.CachedStatus()
		bar.Update(status.Progress(), describeMember(status))
	}
}
