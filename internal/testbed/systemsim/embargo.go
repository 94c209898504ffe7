package systemsim

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/publish"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
)

// secrecyCheckInterval separates the searches of all members' disks while an embargo is in force.
const secrecyCheckInterval = 2 * time.Second

// embargoState belongs to the holder of swarm.operatorMutex.
type embargoState struct {
	// releaseTimes is by embargo ID.
	releaseTimes map[uint64]time.Time
	tasks        sync.WaitGroup
}

// DrawEmbargoPlan returns a choice plan or a pack plan with embargoes.
func DrawEmbargoPlan(seed uint64) Plan {
	plan := []func(uint64) Plan{DrawChoicePlan, DrawPackPlan}[seed%2](seed)
	plan.addEmbargoes(rand.New(rand.NewPCG(seed, math.MaxUint64-4)), max(10*time.Second, plan.Faults[len(plan.Faults)-1].Start))
	plan.sortFaults()
	return plan
}

// addEmbargoes adds releases, corrections, and crashes while members decrypt.
func (p *Plan) addEmbargoes(random *rand.Rand, period time.Duration) {
	// An order that names a file under embargo is refused.
	p.Faults = slices.DeleteFunc(p.Faults, func(fault Fault) bool { return fault.Kind == OrderChange })
	for range 1 + random.IntN(3) {
		release := (2*time.Second + drawInstant(random, period)).Truncate(time.Second)
		p.Releases = append(p.Releases, release)
		p.addAction(random, Correction, "", drawInstant(random, release+time.Second))
		for range random.IntN(4) {
			kind := drawElement(random, []FaultKind{Crash, PowerLoss, PowerLoss, DiskFull})
			p.addAction(random, kind, formatName(memberRole, 1+random.IntN(len(p.Members))), release+drawInstant(random, time.Second)-crashWindow/2)
		}
	}
	slices.Sort(p.Releases)
}

// planEmbargo gives a publication the next embargo of the plan, if its release is still ahead. It
// covers a whole new pack, or files that it adds.
func (s *swarm) planEmbargo(target *publish.PackOptions, files fileSet) (_ fileSet, release time.Time) {
	index := len(s.embargoes.releaseTimes)
	if index == len(s.plan.Releases) || time.Since(s.start) >= s.plan.Releases[index] {
		return files, release
	}
	random := rand.New(rand.NewPCG(s.plan.Seed, math.MaxUint16+uint64(index)))
	stepsServerClock := func(fault Fault) bool {
		return fault.Kind == ClockStep && !strings.HasPrefix(fault.Machine, memberRole)
	}
	if release = s.start.Add(s.plan.Releases[index]); random.IntN(2) == 0 && !slices.ContainsFunc(s.plan.Faults, stepsServerClock) {
		target.ReleaseTime = release
	}
	if target.Embargoes = []string{"*"}; len(s.packVersions[target.Name]) > 0 || random.IntN(2) == 0 {
		target.Embargoes = []string{formatTitle(index)}
	}
	files = maps.Clone(files)
	for number := range 1 + random.IntN(3) {
		files[path.Join(formatTitle(index), fmt.Sprint("part", number))] = s.drawEmbargoedContents(random)
	}
	return files, release
}

// drawEmbargoedContents returns contents that no earlier embargo has, since "pollen publish" refuses those. Files of one byte can collide.
func (s *swarm) drawEmbargoedContents(random *rand.Rand) []byte {
	for {
		data := drawBytes(random, drawLogUniform(random, 1, s.plan.PackSize/2))
		isEmbargoed := false
		for index, published := range s.publications {
			isEmbargoed = isEmbargoed || slices.ContainsFunc(published.Table().Files, func(file manifest.File) bool {
				return file.Encryption != nil && s.versions[index].hasFile(path.Join(published.packName, file.Path), data)
			})
		}
		if !isEmbargoed {
			return data
		}
	}
}

func formatTitle(embargoIndex int) string { return fmt.Sprint("premiere", embargoIndex) }

func hasTitle(filePath string) bool { return strings.Contains(filePath, "premiere") }

// startEmbargo searches the members' disks until release, and then runs "pollen release" unless the newest embargo is scheduled.
func (s *swarm) startEmbargo(release time.Time) {
	index := len(s.embargoes.releaseTimes)
	entry := s.operator.Catalog().Embargoes[index]
	s.embargoes.releaseTimes[uint64(entry.ID)] = release
	s.embargoes.tasks.Go(func() {
		for time.Until(release) > time.Nanosecond {
			time.Sleep(min(secrecyCheckInterval, time.Until(release)-time.Nanosecond))
			secrets := append(s.listSecretContents(entry.ID), []byte(formatTitle(index)))
			for _, m := range s.members {
				m.searchDisk(m.sharedDisk.Load().Clone(), "/", secrets)
			}
		}
		if time.Sleep(time.Until(release)); entry.Time == 0 {
			s.runCommand(fmt.Sprint("release ", index+1), func() error { return keyrelease.EndEmbargo(s.operator, index+1) })
		}
	})
}

// listSecretContents returns the contents that have been published under the embargo with id, and in no other way.
func (s *swarm) listSecretContents(id embargo.ID) (secrets audit.Secrets) {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	var others contentList
	for index, published := range s.publications {
		for _, file := range published.Table().Files {
			for _, data := range s.appendEncodings(contentList{s.versions[index][path.Join(published.packName, file.Path)]}) {
				if file.Encryption != nil && file.Encryption.Embargo == id {
					secrets.AddContents(data)
				} else {
					others = append(others, data)
				}
			}
		}
	}
	slices.SortFunc(secrets, bytes.Compare)
	return slices.DeleteFunc(slices.CompactFunc(secrets, bytes.Equal), func(secret []byte) bool {
		return slices.ContainsFunc(others, func(data []byte) bool { return bytes.Contains(data, secret) })
	})
}

func (m *member) searchDisk(snapshot disk.FS, root string, secrets audit.Secrets) {
	names, _ := snapshot.ListDirectory(root) // none for a file
	for _, name := range names {
		m.searchDisk(snapshot, path.Join(root, name), secrets)
	}
	data, _ := disk.ReadFile(snapshot, root, math.MaxInt32) // none for a directory
	m.swarm.evidence.mutex.Lock()
	defer m.swarm.evidence.mutex.Unlock()
	m.swarm.evidence.observed.Merge(secrets.CheckFile(m.invitation.Member, root, data))
}

// checkKeyTimes runs after the history has ended.
func (s *swarm) checkKeyTimes() {
	for _, m := range s.members {
		if len(s.plan.Releases) > 0 {
			m.visitEvents(func(event trace.Event) {
				s.evidence.observed.CheckKeyEvent(m.invitation.Member, event, s.embargoes.releaseTimes)
			})
		}
	}
}

// listFiles is inventory.ListFiles with the true path of each embargoed file.
func (m *member) listFiles() []inventory.FileProgress {
	listed, _ := inventory.ListFiles(m.disk, m.getStateDirectory())
	listed = slices.DeleteFunc(listed, func(file inventory.FileProgress) bool { return isEditionPath(file.Path) }) // A choice for "." reaches them.
	m.swarm.operatorMutex.Lock()
	defer m.swarm.operatorMutex.Unlock()
	for _, published := range m.swarm.publications {
		locked, _ := manifest.DecodeTable(published.Header(), published.Table().Encode()) // It was decoded with its keys.
		for position, file := range listed {
			if index, exists := locked.FindPath(path.Base(file.Path)); exists && file.IsEmbargoed && locked.Files[index].IsEmbargoed() {
				listed[position].Path = path.Join(path.Dir(file.Path), published.Table().Files[index].Path)
			}
		}
	}
	return listed
}

// needsHiddenName reports whether c would cover an embargoed file by a part of its path that the member does not know.
func (c choice) needsHiddenName(listed []inventory.FileProgress) bool {
	isCovered := func(file inventory.FileProgress) bool { return file.IsEmbargoed && c.coversPath(file.Path) }
	return c.path != "." && c.path != getPackName(c.path) && slices.ContainsFunc(listed, isCovered)
}
