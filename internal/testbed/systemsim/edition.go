package systemsim

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"pollen/internal/operator/publish"
	"pollen/internal/peer"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/edition"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
)

// Editions is the rule that a smaller edition reaches only the members that need or choose it, is reported truly, and gives way to its originals.
const Editions audit.Rule = "editions"

const (
	// A file of at least minEncodedSize bytes has encodingCount small encodings, each 1/encodingDivisor of its size.
	minEncodedSize, encodingCount, encodingDivisor = 256, 2, 4
	encodingExtension                              = ".mp4"
)

// DrawEditionPlan returns a choice, pack, embargo or uneven plan in which the operator publishes editions at the start,
// and again after most corrections. A third of the members always take them, and a sixth never do.
func DrawEditionPlan(seed uint64) Plan {
	plan := []func(uint64) Plan{DrawChoicePlan, DrawPackPlan, DrawEmbargoPlan, DrawEmbargoPlan, DrawUnevenPlan}[seed%5](seed)
	random := rand.New(rand.NewPCG(seed, math.MaxUint64-20))
	period := max(10*time.Second, plan.Faults[len(plan.Faults)-1].Start)
	if random.IntN(2) == 0 {
		plan.addPacks(random, period)
	}
	if random.IntN(2) == 0 {
		plan.addTakedowns(random, period/2)
	}
	plan.addAction(random, Edition, "", drawInstant(random, time.Second))
	for _, fault := range slices.Clone(plan.Faults) {
		if fault.getResource() == string(Correction) && random.IntN(4) > 0 {
			plan.addAction(random, Edition, "", fault.Start+drawInstant(random, 2*time.Second))
		}
	}
	for index := range plan.Members {
		const auto, always, never = edition.ChoiceAuto, edition.ChoiceAlways, edition.ChoiceNever
		plan.Members[index].EditionChoice = drawElement(random, []edition.Choice{auto, auto, auto, always, always, never})
	}
	plan.Members[0].EditionChoice = edition.ChoiceAlways
	plan.sortFaults()
	return plan
}

// listEncodings returns the contents that an edition can have for original. They depend on nothing else, so every check can derive them.
func listEncodings(original []byte) (encodings contentList) {
	if len(original) < minEncodedSize {
		return nil
	}
	digest := sha256.Sum256(original)
	for index := range uint64(encodingCount) {
		encodings = append(encodings, drawBytes(rand.New(rand.NewPCG(binary.BigEndian.Uint64(digest[:]), index)), len(original)/encodingDivisor))
	}
	return encodings
}

// appendEncodings returns l, followed by their encodings if the plan has editions.
func (s *swarm) appendEncodings(l contentList) contentList {
	if s.plan.hasFault(Edition) {
		for _, original := range l {
			l = append(slices.Clip(l), listEncodings(original)...)
		}
	}
	return l
}

// findOriginalPath returns the output path of the file that the one at editionPath stands for, or false if that is in no edition.
func findOriginalPath(editionPath string) (string, bool) {
	for _, fullName := range []string{"", publicPack, juryPack} {
		if name, isInEdition := strings.CutPrefix(editionPath, catalog.FormatEditionName(fullName)+"/"); isInEdition {
			return path.Join(fullName, strings.TrimSuffix(name, encodingExtension)), true
		}
	}
	return "", false
}

func isEditionPath(filePath string) bool {
	_, isInEdition := findOriginalPath(filePath)
	return isInEdition
}

// publishEditions publishes the edition of each pack, with some files left out and some encoded anew.
func (s *swarm) publishEditions(random *rand.Rand) {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.packVersions)) {
		full, files := s.packVersions[name][len(s.packVersions[name])-1], fileSet{}
		for _, filePath := range full.listPaths() {
			if encodings := listEncodings(full[filePath]); encodings != nil && random.IntN(8) > 0 {
				files[filePath+encodingExtension] = encodings[random.IntN(8)/7]
			}
		}
		s.publishEditionLocked(name, files)
	}
}

// publishEditionLocked removes each file that a refusal names as taken down, as an operator would.
func (s *swarm) publishEditionLocked(fullName string, files fileSet) {
	for len(files) > 0 {
		source, err := s.publishFiles(publish.PackOptions{Name: fullName, IsEdition: true, OutsidePaths: append(files.listPaths(), publish.AllPaths)}, files)
		if err == nil {
			if name := catalog.FormatEditionName(fullName); source.Header().Version > uint64(len(s.versions)) {
				s.versions, s.publications = append(s.versions, s.versions[len(s.versions)-1]), append(s.publications, publication{source, name})
				s.logger.Info("edition published", "version", len(s.versions), "pack", name, "files", files.String())
			}
			s.recordSuspensionsLocked()
			return
		}
		count := len(files)
		maps.DeleteFunc(files, func(name string, _ []byte) bool {
			return strings.Contains(err.Error(), fmt.Sprintf("%q", name)) && strings.Contains(err.Error(), "taken down")
		})
		if len(files) == count {
			if !strings.Contains(err.Error(), "expected fewer than") { // The table's padding can outweigh what a tiny pack saves.
				s.evidence.addViolation(Liveness, "publish the edition of pack %q: %v", fullName, err)
			}
			return
		}
	}
}

// recordSuspensionsLocked makes the absences from each edition follow the catalog: a member leaves its audience as it leaves a group's.
func (s *swarm) recordSuspensionsLocked() {
	current := s.operator.Catalog()
	for _, pack := range current.Packs {
		for _, m := range s.members {
			index := slices.IndexFunc(m.juryAbsences, func(absence audit.GroupAbsence) bool { return absence.Pack == pack.Name && absence.End.IsZero() })
			switch isAbsent := !current.IsInAudience(pack, m.invitation.Member); {
			case pack.IsEdition() && isAbsent && index < 0:
				m.juryAbsences = append(m.juryAbsences, audit.GroupAbsence{Pack: pack.Name, Start: time.Now()})
			case pack.IsEdition() && !isAbsent && index >= 0:
				m.juryAbsences[index].End = time.Now()
			}
		}
	}
}

// isEditionFile reports whether data at filePath is an encoding of what any version has had at the path of its original.
func (s *swarm) isEditionFile(filePath string, data []byte) bool {
	originalPath, isInEdition := findOriginalPath(filePath)
	return isInEdition && slices.ContainsFunc(s.listVersions(), func(version fileSet) bool { return listEncodings(version[originalPath]).contains(data) })
}

// findStaleEditionFile returns an error if m has a small file that is taken down or, in an edition that it gets, one that is withdrawn or beside its original.
func (m *member) findStaleEditionFile() error {
	if !m.swarm.plan.hasFault(Edition) {
		return nil
	}
	files, current := m.readFinishedFiles(), m.swarm.operator.Catalog()
	for _, filePath := range slices.DeleteFunc(files.listPaths(), func(name string) bool { return !isEditionPath(name) }) {
		isTakenDown := func(signed signedTakedown) bool {
			return !signed.isCancelled && m.swarm.appendEncodings(signed.contents).contains(files[filePath])
		}
		originalPath, _ := findOriginalPath(filePath)
		pack, _ := current.FindEdition(getPackName(originalPath))
		_, hasOriginal := files[originalPath]
		if slices.ContainsFunc(m.swarm.listTakedowns(), isTakenDown) || hasOriginal && current.IsInAudience(pack, m.invitation.Member) {
			return fmt.Errorf("the output has %q, which is taken down or has its original beside it", filePath)
		}
	}
	return nil
}

// checkHeldEditions compares the disk with each new report that m holds an edition. It leaves out what is under embargo or taken down,
// and the members that choose files, which can remove one since the report.
func (m *member) checkHeldEditions(previous, status *peer.Status) {
	if slices.ContainsFunc(m.swarm.plan.Faults, func(fault Fault) bool { return fault.Kind == FileChoice && fault.Machine == m.name }) {
		return
	}
	for _, entry := range status.Editions {
		isHeld := func(other peer.EditionStatus) bool {
			return other.Name == entry.Name && other.State == peer.EditionHeld
		}
		if !isHeld(entry) || previous != nil && slices.ContainsFunc(previous.Editions, isHeld) {
			continue
		}
		m.swarm.evidence.countObservation(audit.HeldEditions)
		files := m.readFinishedFiles()
		m.swarm.operatorMutex.Lock()
		isTrue := slices.ContainsFunc(m.swarm.publications, func(published publication) bool {
			return published.packName == entry.Name && published.Header().TotalSize == entry.TotalBytes && m.swarm.hasEditionLocked(files, published)
		})
		m.swarm.operatorMutex.Unlock()
		if !isTrue {
			m.swarm.evidence.addViolation(Editions, "%s at %v reported that it holds %q, but has only %q", m.name, time.Since(m.swarm.start), entry.Name, files.listPaths())
		}
	}
}

func (s *swarm) hasEditionLocked(files fileSet, published publication) bool {
	for _, file := range published.Table().Files {
		name := path.Join(published.packName, file.Path)
		originalPath, _ := findOriginalPath(name)
		original := s.versions[published.Header().Version-1][originalPath]
		isTakenDown := slices.ContainsFunc(s.takedowns, func(signed signedTakedown) bool {
			return slices.Concat(signed.contents, signed.possibleContents).contains(original)
		})
		if _, hasOriginal := files[originalPath]; files[name] == nil && !hasOriginal && file.Encryption == nil && !isTakenDown {
			return false
		}
	}
	return true
}

// checkEditionUse requires that m has opened no edition if it declines them, or could finish every pack in time.
func (m *member) checkEditionUse() {
	mayBeLate := m.swarm.plan.PackLifetime > 0 || m.plan.StatesFalseHours
	if m.plan.EditionChoice == edition.ChoiceAlways || m.plan.EditionChoice == edition.ChoiceAuto && mayBeLate {
		return
	}
	for _, published := range m.swarm.publications {
		if catalog.IsEditionName(published.packName) && m.hasOpened(published) {
			m.swarm.evidence.addViolation(Editions, "%s with the choice %v has opened %q, although it could finish in time", m.name, m.plan.EditionChoice, published.packName)
		}
	}
}

func (m *member) hasOpened(published publication) (isOpened bool) {
	m.visitEvents(func(event trace.Event) {
		isOpened = isOpened || event.Kind == trace.StoreOpened && event.Content == published.Header().ContentID()
	})
	return isOpened
}

// mayRemoveEditionFile reports whether m had received, before instant, contents that the file at editionPath has stood for, or the operator takes those down.
// Those that it stands for in version may have had any name.
func (m *member) mayRemoveEditionFile(editionPath string, version fileSet, instant time.Time) bool {
	originalPath, isInEdition := findOriginalPath(editionPath)
	if !isInEdition || m.needsSpaceOfEdition(instant) {
		return isInEdition
	}
	for index, published := range m.swarm.publications {
		for _, file := range published.Table().Files {
			name := path.Join(published.packName, file.Path)
			data := m.swarm.versions[index][name]
			isOriginal := name == originalPath || published.packName == getPackName(originalPath) && version.hasFile(originalPath, data)
			if isOriginal && (m.hasHeldFile(published, file, instant) || m.swarm.mayTakeDown(data)) {
				return true
			}
		}
	}
	return false
}

// needsSpaceOfEdition reports whether m has not chosen the edition, and its disk cannot hold that beside the packs published by instant.
func (m *member) needsSpaceOfEdition(instant time.Time) bool {
	var requiredBytes int64
	for _, published := range m.swarm.publications {
		if !published.Header().Published.After(instant) {
			requiredBytes += published.Header().TotalSize
		}
	}
	return m.plan.EditionChoice != edition.ChoiceAlways && m.plan.Capacity > 0 && m.plan.Capacity < requiredBytes
}

func (m *member) hasHeldFile(published publication, file manifest.File, instant time.Time) bool {
	first, end := published.Header().PieceRange(file)
	held := map[uint64]bool{}
	m.visitEvents(func(event trace.Event) {
		if (event.Kind == trace.PieceHeld || event.Kind == trace.PieceRestored) && event.Content == published.Header().ContentID() && event.Time <= instant.UnixNano() {
			for piece := max(event.Piece, uint64(first)); piece < min(event.Piece+max(uint64(event.Length), 1), uint64(end)); piece++ {
				held[piece] = true
			}
		}
	})
	return len(held) == end-first
}
