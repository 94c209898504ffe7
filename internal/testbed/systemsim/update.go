package systemsim

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pollen/internal/operator/builds"
	"pollen/internal/operator/rollout"
	"pollen/internal/peer"
	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/release"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/audit"
)

// Updates is the rule that a member installs only a genuine newer build of its platform, and only while a rollout includes it.
const Updates audit.Rule = "updates"

// InstalledBuilds counts the first starts that succeeded, and FailedBuilds the others.
const InstalledBuilds, FailedBuilds audit.Evidence = "installed_builds", "failed_builds"

// RolledBackBuilds counts the InstalledBuilds that ended in their probation.
const RolledBackBuilds audit.Evidence = "rolled_back_builds"

const (
	maxProbationDuration                              = time.Minute
	firstVersion                 buildversion.Version = "1.0.0"
	commonPlatform, rarePlatform                      = "linux-amd64", "linux-arm"
	trialDuration                                     = 2 * time.Second
)

// ReleaseKind says what is wrong with a release.
type ReleaseKind string

// The kinds of release. The last three stand for an operator's directory in the hands of a thief.
const (
	GoodRelease     ReleaseKind = "good"
	CrashingRelease ReleaseKind = "crashing"
	// LateCrashingRelease passes its trial, and fails during its probation.
	LateCrashingRelease ReleaseKind = "late-crashing"
	// InterruptedRelease is good, but each member rolls it back once without a failure, as after an outage.
	InterruptedRelease ReleaseKind = "interrupted"
	ForgedRelease      ReleaseKind = "forged"
	OlderRelease       ReleaseKind = "older"
	// SwappedRelease has each genuine description with the file of the other platform.
	SwappedRelease ReleaseKind = "swapped"
)

// ReleasePlan is one release and its first share of the members.
type ReleasePlan struct {
	Kind    ReleaseKind
	Percent uint8
}

// UpdatePlan gives each member a program that can be replaced. The last member has a platform of its own.
type UpdatePlan struct {
	// BuildSize bytes cannot be compressed.
	BuildSize int
	// Releases are used in turn by the faults of the kind Release. A good release for everybody follows the last fault.
	Releases []ReleasePlan
	// StageFailureCount is how often each member's Stage fails at first, as on a full disk.
	StageFailureCount int
	// SetsMinVersion makes that last release pause the older programs.
	SetsMinVersion bool
}

// DrawUpdatePlan returns a pack or NAT plan with releases and changes of their share. In a third of the plans the servers change their wire version.
func DrawUpdatePlan(seed uint64) Plan {
	plan := []func(uint64) Plan{DrawPackPlan, DrawNATPlan}[seed%2](seed)
	random := rand.New(rand.NewPCG(seed, math.MaxUint64-30))
	plan.Update = &UpdatePlan{BuildSize: drawLogUniform(random, 40_000, 600_000), SetsMinVersion: random.IntN(3) == 0}
	for index := range plan.Members {
		plan.Members[index].ExitsOnComplete = false
	}
	if seed%3 == 0 {
		// The checks of these faults assume that a running member reaches its coordinator.
		plan.Faults = slices.DeleteFunc(plan.Faults, func(fault Fault) bool {
			return slices.Contains([]FaultKind{Wipe, Rollback, SecondDevice, Revocation, KeyRevocation}, fault.Kind)
		})
		plan.addFault(random, WireChange, "")
	}
	for range 1 + random.IntN(3) {
		kinds := []ReleaseKind{GoodRelease, GoodRelease, GoodRelease, CrashingRelease, CrashingRelease, ForgedRelease, OlderRelease, SwappedRelease}
		plan.Update.Releases = append(plan.Update.Releases, ReleasePlan{drawElement(random, kinds), drawElement(random, []uint8{30, 100, 100})})
		plan.addFault(random, Release, "")
	}
	for range random.IntN(3) {
		plan.addFault(random, ShareChange, "")
	}
	for index, planned := range plan.Update.Releases {
		if kind, exists := map[ReleaseKind]ReleaseKind{GoodRelease: InterruptedRelease, CrashingRelease: LateCrashingRelease}[planned.Kind]; exists && random.IntN(2) == 0 {
			plan.Update.Releases[index].Kind = kind
		}
	}
	return plan
}

// publishedBuild is one build that the operator has offered.
type publishedBuild struct {
	kind    ReleaseKind
	version buildversion.Version
	program []byte
	content uint64
}

// releaseState is guarded by swarm.operatorMutex.
type releaseState struct {
	builds   map[string][]publishedBuild // by platform
	rollouts []*release.Rollout
	// wireVersionStart, unless empty, is the first version that has the servers' wire version.
	wireVersionStart buildversion.Version
}

func createReleaseKey(kind ReleaseKind) (ed25519.PublicKey, ed25519.PrivateKey) {
	seed := make([]byte, ed25519.SeedSize)
	if kind == ForgedRelease {
		seed[0] = 1
	}
	key := ed25519.NewKeyFromSeed(seed)
	return ed25519.PublicKey(key[ed25519.SeedSize:]), key
}

func (r *releaseState) formatNextVersion() buildversion.Version {
	return buildversion.Version(fmt.Sprintf("1.%d.0", 1+len(r.builds[commonPlatform])))
}

func (s *swarm) publishNextRelease(random *rand.Rand) {
	s.operatorMutex.Lock()
	planned := s.plan.Update.Releases[len(s.releases.builds[commonPlatform])]
	s.operatorMutex.Unlock()
	s.publishRelease(random, planned.Kind, planned.Percent)
}

func (s *swarm) publishRelease(random *rand.Rand, kind ReleaseKind, percent uint8) (version buildversion.Version) {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	if version = s.releases.formatNextVersion(); kind == OlderRelease {
		version = "0" + version[1:]
	}
	releaseKey, signingKey := createReleaseKey(kind)
	directory, programs := filepath.Join(s.directory, "release-"+string(version)), map[string][]byte{}
	var err error
	for _, platform := range []string{commonPlatform, rarePlatform} {
		path := directory + "-" + platform
		programs[platform] = drawBytes(random, s.plan.Update.BuildSize)
		writeErr := os.WriteFile(path, programs[platform], 0o600)
		_, signErr := builds.SignFile(signingKey, version, platform, path, directory)
		err = errors.Join(err, writeErr, signErr)
	}
	offers, importErr := builds.Import(context.Background(), s.operator.Path, directory, releaseKey, time.Now())
	if err = errors.Join(err, importErr); err != nil {
		s.evidence.addViolation(Liveness, "sign release %s: %v", version, err)
		return version
	}
	if kind == SwappedRelease {
		offers[0].Manifest, offers[1].Manifest = offers[1].Manifest, offers[0].Manifest
	}
	for _, offer := range offers {
		platform := offer.Build.Platform
		s.releases.builds[platform] = append(s.releases.builds[platform], publishedBuild{kind, version, programs[platform], offer.Manifest.ContentID()})
	}
	s.editRolloutLocked(func(next *release.Rollout) { *next = release.Rollout{Offers: offers, Percent: percent} })
	return version
}

func (s *swarm) editRolloutLocked(change func(next *release.Rollout)) {
	if err := rollout.Edit(s.operator, func(next *release.Rollout) error { change(next); return nil }); err != nil {
		s.evidence.addViolation(Liveness, "sign the rollout: %v", err)
		return
	}
	current := s.operator.Catalog().GetRollout()
	s.releases.rollouts = append(s.releases.rollouts, current)
	s.logger.Info("rollout signed", "version", current.Version(), "percent", current.Percent)
}

func (s *swarm) changeShare(random *rand.Rand) {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	if len(s.releases.rollouts) > 0 {
		s.editRolloutLocked(func(next *release.Rollout) { next.Percent = drawElement(random, []uint8{0, 0, 50, 100}) })
	}
}

// changeWireVersion stands for an upgrade of the servers. It gives every existing build another wire version instead, and restarts the members.
func (s *swarm) changeWireVersion() {
	s.operatorMutex.Lock()
	s.releases.wireVersionStart = s.releases.formatNextVersion()
	s.operatorMutex.Unlock()
	for _, m := range s.members {
		m.installer.needsRestart.Notify()
	}
}

// finishUpdates publishes a good release for everybody, and requires that every member gets it.
func (s *swarm) finishUpdates() {
	version := s.publishRelease(rand.New(rand.NewPCG(s.plan.Seed, math.MaxUint64-31)), GoodRelease, 100)
	if s.plan.Update.SetsMinVersion {
		s.applySettings(map[string]any{"min_client_version": string(version), "client_download_url": "https://example.org/"}, s.operator.Apply)
	}
	isUpdated := func(m *member) bool { return m.isRevoked() || m.installer.getVersion() == version }
	outdated := slices.Clone(s.members)
	for deadline := time.Now().Add(recoveryTimeout); len(outdated) > 0 && time.Now().Before(deadline); time.Sleep(pollInterval) {
		outdated = slices.DeleteFunc(outdated, isUpdated)
	}
	for _, m := range outdated {
		s.evidence.addViolation(Liveness, "%s runs %s %v after the release of %s: %+v", m.name, m.installer.getVersion(), recoveryTimeout, version, m.status.Load())
	}
}

func (s *swarm) describeBuildPacks() (packs []audit.NamedPack) {
	for _, build := range slices.Concat(s.releases.builds[commonPlatform], s.releases.builds[rarePlatform]) {
		packs = append(packs, audit.NamedPack{Name: fmt.Sprintf("build/%x", build.content), Contents: []uint64{build.content}, IsBuild: true})
	}
	return packs
}

// installer is the program on a member's machine. No fault of the disk reaches it.
type installer struct {
	member       *member
	platform     string
	needsRestart wait.Signal

	mutex                  sync.Mutex
	version, failedVersion buildversion.Version
	staged                 publishedBuild // or zero
	stageFailureCount      int
	stageFailureTime       time.Time
	// formerVersion, unless empty, returns when the probation of a build of probationKind fails.
	formerVersion, interruptedVersion buildversion.Version
	probationKind                     ReleaseKind
}

func (m *member) addInstaller() {
	m.installer = &installer{member: m, platform: commonPlatform, needsRestart: wait.NewSignal(), version: firstVersion}
	if m.number == len(m.swarm.plan.Members) {
		m.installer.platform = rarePlatform
	}
	m.runNode = m.installer.runPrograms
}

func (i *installer) getVersion() buildversion.Version {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.version
}

// configurePeer does nothing if i is nil.
func (i *installer) configurePeer(config peer.Config) peer.Config {
	if i == nil {
		return config
	}
	releaseKey, _ := createReleaseKey(GoodRelease)
	config.Version, config.Installer = i.getVersion(), i
	config.Program = release.Program{Key: releaseKey, Version: config.Version, Platform: i.platform}
	i.member.swarm.operatorMutex.Lock()
	defer i.member.swarm.operatorMutex.Unlock()
	if config.Version.IsOlderThan(i.member.swarm.releases.wireVersionStart) {
		config.WireVersion = wire.Version - 1
	}
	return config
}

// runPrograms runs the peer, and replaces it after each call of Stage.
func (i *installer) runPrograms(ctx context.Context, nodeHost host.Host) error {
	defer func() { _ = i.Discard() }() // It cannot fail.
	for {
		peerContext, stopPeer := context.WithCancel(ctx)
		hasFailedProbation := false
		stopWaiting := wait.StartTask(ctx, func(ctx context.Context) {
			select {
			case <-ctx.Done():
			case <-i.needsRestart:
			case <-i.startProbationTimer(nodeHost):
				hasFailedProbation = true
			}
			stopPeer()
		})
		err := i.member.runPeer(peerContext, nodeHost)
		isRestart := peerContext.Err() != nil
		if stopWaiting(); hasFailedProbation {
			i.rollBack()
		}
		if err != nil || !isRestart || !i.tryStagedBuild(ctx) {
			return err
		}
	}
}

// startProbationTimer returns nil unless the running build is going to be rolled back.
func (i *installer) startProbationTimer(nodeHost host.Host) <-chan time.Time {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.formerVersion == "" {
		return nil
	}
	return time.After(nodeHost.RandomDuration(1 + nodeHost.RandomDuration(maxProbationDuration)))
}

func (i *installer) rollBack() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.probationKind == LateCrashingRelease {
		i.failedVersion = i.version
	} else {
		i.interruptedVersion = i.version
	}
	i.version, i.formerVersion, i.staged = i.formerVersion, "", publishedBuild{}
	i.member.swarm.evidence.countObservation(RolledBackBuilds)
}

// tryStagedBuild reports false if ctx is done first.
func (i *installer) tryStagedBuild(ctx context.Context) bool {
	i.member.swarm.evidence.addOutage(i.member.machine, trialDuration)
	if !wait.Sleep(ctx, trialDuration) {
		return false
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.staged.kind == CrashingRelease {
		i.failedVersion = i.staged.version
		i.member.swarm.evidence.countObservation(FailedBuilds)
	} else if i.staged.kind != "" {
		i.formerVersion, i.probationKind = "", i.staged.kind
		if i.staged.kind == LateCrashingRelease || i.staged.kind == InterruptedRelease && i.interruptedVersion != i.staged.version {
			i.formerVersion = i.version
		}
		i.version = i.staged.version
		i.member.swarm.evidence.countObservation(InstalledBuilds)
	}
	i.staged = publishedBuild{}
	return true
}

// Facts implements update.Installer.
func (i *installer) Facts() release.InstallFacts {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return release.InstallFacts{IsEnabled: true, StagedVersion: i.staged.version, FailedVersion: i.failedVersion}
}

// FindFailure implements update.Installer.
func (i *installer) FindFailure(version buildversion.Version) (cause string, hasFailed bool) {
	return "", i.Facts().FailedVersion == version
}

// IsOnProbation implements update.Installer.
func (i *installer) IsOnProbation() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.formerVersion != ""
}

// RenewPermit implements update.Installer. A staged build starts at once, so it is never needed.
func (i *installer) RenewPermit() {}

// Stage implements update.Installer. It trusts nothing but the bytes of content.
func (i *installer) Stage(_ context.Context, build *release.Build, content io.Reader) error {
	program, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	m, s := i.member, i.member.swarm
	s.operatorMutex.Lock()
	offered := s.releases.builds[i.platform]
	wasIncluded := slices.ContainsFunc(s.releases.rollouts, func(signed *release.Rollout) bool {
		return signed.Version() == build.Version && signed.IncludesMember(m.invitation.Member)
	})
	s.operatorMutex.Unlock()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.stageFailureCount < s.plan.Update.StageFailureCount {
		return i.failStageLocked()
	}
	switch index := slices.IndexFunc(offered, func(other publishedBuild) bool { return bytes.Equal(other.program, program) }); {
	case index < 0 || slices.Contains([]ReleaseKind{ForgedRelease, OlderRelease, SwappedRelease}, offered[index].kind):
		s.evidence.addViolation(Updates, "%s has staged a file as version %s that is no genuine build for %s", m.name, build.Version, i.platform)
	case !wasIncluded || !i.version.IsOlderThan(offered[index].version) || i.failedVersion == offered[index].version:
		s.evidence.addViolation(Updates, "%s, which runs %s and has failed %q, has staged %s (in its share: %v)", m.name, i.version, i.failedVersion, build.Version, wasIncluded)
	default:
		i.staged = offered[index]
		i.needsRestart.Notify()
	}
	return nil
}

// failStageLocked requires that the member has waited since the last failure, and still shows it.
func (i *installer) failStageLocked() error {
	const minRetryDelay = 20 * time.Second
	m, delay := i.member, time.Since(i.stageFailureTime)
	if i.stageFailureCount > 0 && (delay < minRetryDelay || m.status.Load().Update.Cause == "") {
		m.swarm.evidence.addViolation(Updates, "%s stages again %v after a failure, with the status %+v", m.name, delay, m.status.Load().Update)
	}
	i.stageFailureCount, i.stageFailureTime = i.stageFailureCount+1, time.Now()
	return errors.New("no space is left beside the program")
}

// Discard implements update.Installer.
func (i *installer) Discard() error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.staged = publishedBuild{}
	return nil
}
