package systemsim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/testbed/audit"
)

// The named packs. juryPack is for the group of the same name, and publicPack for everybody.
const publicPack, juryPack = "tuesday", "jury"

// getPackName returns the pack that has a path of the output directory.
func getPackName(path string) string {
	if name, _, _ := strings.Cut(path, "/"); name == publicPack || name == juryPack {
		return name
	}
	return ""
}

// selectPacks returns the files of the packs with names.
func (f fileSet) selectPacks(names ...string) fileSet {
	selected := maps.Clone(f)
	maps.DeleteFunc(selected, func(path string, _ []byte) bool { return !slices.Contains(names, getPackName(path)) })
	return selected
}

// addPack publishes the first version of a named pack, unless it has one.
func (s *swarm) addPack(random *rand.Rand) {
	name := drawElement(random, []string{publicPack, juryPack})
	if len(s.packVersions[name]) > 0 {
		return
	}
	if name == juryPack {
		for _, index := range random.Perm(len(s.members))[:1+random.IntN(len(s.members)/2)] {
			s.setJuror(s.members[index], true)
		}
		if !slices.ContainsFunc(s.members, func(m *member) bool { return m.wasJuror.Load() }) {
			return // All of those were revoked.
		}
	}
	sizes := Plan{Seed: random.Uint64(), FileCount: drawLogUniform(random, 1, 10), PackSize: drawLogUniform(random, s.plan.PieceSize, s.plan.PackSize/2)}
	s.publishVersion(name, sizes.drawFiles())
}

// setJuror adds m to the audience of juryPack, or removes it.
func (s *swarm) setJuror(m *member, isJuror bool) {
	s.runCommand(fmt.Sprintf("set the group membership of %s to %v", m.name, isJuror), func() error {
		if m.isRevoked() || m.isJuror.Swap(isJuror) == isJuror {
			return nil
		}
		m.wasJuror.Store(true)
		if !isJuror {
			m.juryAbsences = append(m.juryAbsences, audit.GroupAbsence{Pack: juryPack, Start: time.Now()})
		} else if index := slices.IndexFunc(m.juryAbsences, func(absence audit.GroupAbsence) bool { return absence.Pack == juryPack && absence.End.IsZero() }); index >= 0 {
			m.juryAbsences[index].End = time.Now()
		}
		_, err := roster.SetGroup(s.operator, juryPack, roster.Reference(fmt.Sprint(m.number)), isJuror)
		s.recordSuspensionsLocked()
		return err
	})
}

// listPackNames returns the packs that m must get, whether or not they are published.
func (m *member) listPackNames() []string {
	if m.isJuror.Load() {
		return []string{"", publicPack, juryPack}
	}
	return []string{"", publicPack}
}

func (s *swarm) describeNamedPacks() (packs []audit.NamedPack) {
	juryEdition := catalog.FormatEditionName(juryPack)
	for _, name := range []string{publicPack, juryPack, catalog.FormatEditionName(""), catalog.FormatEditionName(publicPack), juryEdition} {
		described := audit.NamedPack{Name: name, Deadline: s.end, IsEdition: catalog.IsEditionName(name)}
		for _, published := range s.publications {
			if published.packName == name {
				described.Contents = append(described.Contents, published.Header().ContentID())
			}
		}
		if name == juryPack || name == juryEdition {
			described.Audience = []identity.MemberID{}
			for _, m := range s.members {
				if m.wasJuror.Load() {
					described.Audience = append(described.Audience, m.invitation.Member)
				}
			}
		}
		if len(described.Contents) > 0 {
			packs = append(packs, described)
		}
	}
	return packs
}

// recordPartialFiles adds to partialFiles each file of a version of juryPack or an edition that the output lacks.
func (m *member) recordPartialFiles(fullDiskStart time.Time) {
	finished := m.readFinishedFiles()
	m.swarm.operatorMutex.Lock()
	defer m.swarm.operatorMutex.Unlock()
	for index, published := range m.swarm.publications {
		pieceSize := int64(published.Header().PieceSize)
		for _, file := range published.Table().Files {
			name := path.Join(published.packName, file.Path)
			if (published.packName == juryPack || catalog.IsEditionName(published.packName)) && file.Size > 0 && !finished.hasFile(name, m.swarm.versions[index][name]) {
				m.partialFiles = append(m.partialFiles, audit.PartialFile{
					Time: fullDiskStart, Content: published.Header().ContentID(),
					FirstPiece: uint64(file.Offset / pieceSize), LastPiece: uint64((file.End() - 1) / pieceSize),
				})
			}
		}
	}
}
