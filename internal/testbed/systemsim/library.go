package systemsim

import (
	"context"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/library"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/testbed/audit"
)

// ListedFilms counts the films that a library has listed for televisions.
const ListedFilms audit.Evidence = "listed_films"

const libraryPollInterval = 2 * time.Second

// DrawLibraryPlan returns an edition plan, whose encodings are videos, with further packs. Every member
// has its library open, so each queued pack gets a turn for its file table during the faults.
func DrawLibraryPlan(seed uint64) Plan {
	plan := DrawEditionPlan(seed)
	plan.OpensLibrary = true
	plan.addPacks(rand.New(rand.NewPCG(seed, math.MaxUint64-224)), 10*time.Second)
	plan.sortFaults()
	return plan
}

// browseLibrary checks until ctx is done that a television would get no film of the jury.
func (m *member) browseLibrary(ctx context.Context, node *peer.Peer) {
	for films := library.New(node); wait.Sleep(ctx, libraryPollInterval); {
		node.RequestFileTables()
		for _, film := range films.ListFilms(library.PublicPacks) {
			m.swarm.evidence.countObservation(ListedFilms)
			if directory, _, _ := strings.Cut(film.Video.Path, "/"); directory == juryPack || directory == catalog.FormatEditionName(juryPack) {
				m.swarm.evidence.addViolation(audit.Audience, "%s at %v lists %q for televisions", m.name, time.Since(m.swarm.start), film.Video.Path)
			}
		}
	}
}
