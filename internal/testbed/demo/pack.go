package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/operator/publish"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/progress"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/manifest"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/localswarm"
)

const (
	sampleSize      = 24e6
	packMemberCount = 30
	packDeadline    = time.Hour
	// maxDefaultOutputSize reduces the default member count for a large source.
	maxDefaultOutputSize = 1.5e9
	// fileCost is the disk space, and roughly the work, that a file adds to its size.
	fileCost = 16 << 10
	// minRateBasis is the pack size from which a smaller pack's rates are derived,
	// so that handshakes do not dominate.
	minRateBasis = 8e6
	// Every crashStride-th member is killed once it has crashProgress of the pack.
	crashStride   = 5
	crashProgress = 0.2
	stallTimeout  = 2 * time.Minute
)

// packDemo is the state of one RunPack.
type packDemo struct {
	Config
	swarm   *localswarm.Swarm
	header  manifest.Header
	crashed map[*localswarm.Member]bool
}

// RunPack delivers a pack to a swarm while killing and restarting some members.
// It returns an error unless every output is identical to the source and the
// traces show no broken promise.
func RunPack(ctx context.Context, config Config) error {
	demo := &packDemo{Config: config, crashed: map[*localswarm.Member]bool{}}
	return config.runInTemporaryDirectory(ctx, demo.runSwarm)
}

func (d *packDemo) runSwarm(ctx context.Context, directory string) (err error) {
	if d.SourceDirectory == "" {
		d.SourceDirectory = filepath.Join(directory, "source")
		if err := WriteSample(d.SourceDirectory, sampleSize); err != nil {
			return err
		}
	}
	if d.swarm, err = localswarm.New(d.Executable, directory, ""); err != nil {
		return err
	}
	defer d.swarm.Close()
	for _, step := range []func(context.Context) error{d.publishPack, d.startServer, d.startMembers, d.waitForMembers} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	d.swarm.Close()
	return d.checkOutcome()
}

func (d *packDemo) publishPack(ctx context.Context) error {
	now := time.Now()
	source, err := publish.DefaultPack(ctx, d.swarm.Operator, d.SourceDirectory, manifest.BuildOptions{Published: now, Deadline: now.Add(packDeadline)})
	if err != nil {
		return err
	}
	d.header = source.Header()
	fmt.Fprintf(d.Output, "Published %d files, %v, in %d signed pieces.\n", d.header.FileCount, units.Size(d.header.TotalSize), d.header.PieceCount())
	return nil
}

func (d *packDemo) startServer(ctx context.Context) error {
	return d.swarm.StartServer(ctx, "--budget", d.formatPackRate(4))
}

// formatPackRate returns the rate that moves one pack in the given time.
func (d *packDemo) formatPackRate(seconds int) string {
	return fmt.Sprintf("%dB/%ds", max(d.header.TotalSize, minRateBasis), seconds)
}

func (d *packDemo) startMembers(context.Context) error {
	outputSize := d.header.TotalSize + fileCost*int64(d.header.FileCount)
	memberCount := cmp.Or(d.MemberCount, min(packMemberCount, max(3, int(maxDefaultOutputSize/outputSize))))
	freeSize, err := disk.OS{}.FreeSpace(d.swarm.Operator.Path)
	if err != nil {
		return err
	}
	if requiredSize := outputSize * int64(memberCount); requiredSize > freeSize {
		return fmt.Errorf("%d members need %v in the temporary directory, which has %v free; use a smaller --source or fewer --members",
			memberCount, units.Size(requiredSize), units.Size(freeSize))
	}
	members, err := d.swarm.AddMembers(memberCount)
	if err != nil {
		return err
	}
	for _, member := range members {
		if err := d.startMember(member); err != nil {
			return err
		}
	}
	fmt.Fprintf(d.Output, "Started an origin, a coordinator and %d members. A member uploads only in exchange for a piece it lacks.\n", memberCount)
	return nil
}

// startMember limits the member's upload to one pack in 8, 14 or 20 seconds.
func (d *packDemo) startMember(member *localswarm.Member) error {
	return d.swarm.Join(member, "--exit-on-complete", "--upload-limit", d.formatPackRate(8+6*int(member.ID%3)))
}

func (d *packDemo) waitForMembers(ctx context.Context) error {
	bar := progress.NewBar(d.Output)
	start := time.Now()
	lastShare, lastChange := 0.0, start
	err := localswarm.WaitUntil(ctx, func() (bool, error) {
		share, exitedCount, err := d.superviseMembers()
		if share != lastShare {
			lastShare, lastChange = share, time.Now()
		} else if time.Since(lastChange) > stallTimeout {
			err = fmt.Errorf("no progress for %v; run with --keep to read the logs", stallTimeout)
		}
		bar.Update(share, fmt.Sprintf("%d of %d complete, %d killed and restarted", exitedCount, len(d.swarm.Members), len(d.crashed)))
		return exitedCount == len(d.swarm.Members), err
	})
	bar.Close()
	if err == nil {
		fmt.Fprintf(d.Output, "Finished in %.1f s. Comparing every output with the source and auditing the traces.\n\n", time.Since(start).Seconds())
	}
	return err
}

// superviseMembers injects the crashes that are due and returns the mean progress.
func (d *packDemo) superviseMembers() (share float64, exitedCount int, err error) {
	for _, member := range d.swarm.Members {
		memberShare := member.ReadStatus().Progress()
		share += memberShare / float64(len(d.swarm.Members))
		if member.Process.HasExited() {
			exitedCount++
			err = member.Process.Err()
		} else if member.ID%crashStride == 2 && !d.crashed[member] && memberShare >= crashProgress && memberShare < 1 {
			d.crashed[member] = true
			member.Process.Kill()
			err = d.startMember(member)
		}
		if err != nil {
			return share, exitedCount, err
		}
	}
	return share, exitedCount, d.swarm.Server.Err()
}

// hashSource omits the files that publishing omits.
func (d *packDemo) hashSource() ([]audit.File, error) {
	files, err := audit.HashDirectory(d.SourceDirectory)
	return slices.DeleteFunc(files, func(file audit.File) bool { return manifest.IsSystemPath(file.Path) }), err
}

func (d *packDemo) checkOutcome() error {
	files, err := d.hashSource()
	if err != nil {
		return err
	}
	var problems []error
	for _, member := range d.swarm.Members {
		if err := audit.CompareOutput(member.OutputDirectory, files); err != nil {
			problems = append(problems, fmt.Errorf("member %d: %w", member.ID, err))
		}
	}
	result, auditErr := d.swarm.Audit(files)
	originBytes, traceErr := d.swarm.CountOriginBytes()
	if err := errors.Join(auditErr, traceErr); err != nil {
		return err
	}
	memberCount := len(d.swarm.Members)
	fmt.Fprintf(d.Output, "Complete and identical  %d of %d members\n", memberCount-len(problems), memberCount)
	fmt.Fprintf(d.Output, "Killed and restarted    %d\n", len(d.crashed))
	fmt.Fprintf(d.Output, "Origin copies           %.2f (a download server would send %d)\n", float64(originBytes)/float64(d.header.TotalSize), memberCount)
	return errors.Join(append(problems, d.reportAudit(result))...)
}
