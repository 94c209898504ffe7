package policy

import "math/rand/v2"

// viewerRing is the connected viewers of one rendition, in random order.
type viewerRing struct {
	viewers []*seededViewer
	indexes map[*seededViewer]int
	cursor  int
}

func (r *viewerRing) contains(viewer *seededViewer) bool {
	_, isFound := r.indexes[viewer]
	return isFound
}

// addViewer draws a position. Viewers that join together become partners, so the order of
// arrival would put all the seeds of a chunk in one part of the swarm.
func (r *viewerRing) addViewer(viewer *seededViewer, random *rand.Rand) {
	if r.contains(viewer) {
		return
	}
	if r.indexes == nil {
		r.indexes = map[*seededViewer]int{}
	}
	r.indexes[viewer], r.viewers = len(r.viewers), append(r.viewers, viewer)
	r.swapPositions(viewer, r.viewers[random.IntN(len(r.viewers))])
}

func (r *viewerRing) removeViewer(viewer *seededViewer) {
	if r.contains(viewer) {
		r.swapPositions(viewer, r.viewers[len(r.viewers)-1])
		r.viewers = r.viewers[:len(r.viewers)-1]
		delete(r.indexes, viewer)
	}
}

func (r *viewerRing) swapPositions(a, b *seededViewer) {
	r.indexes[a], r.indexes[b] = r.indexes[b], r.indexes[a]
	r.viewers[r.indexes[a]], r.viewers[r.indexes[b]] = a, b
}

// takeNext returns the next eligible viewer in turn, or nil.
func (r *viewerRing) takeNext(isEligible func(*seededViewer) bool) *seededViewer {
	for range r.viewers {
		r.cursor = (r.cursor + 1) % len(r.viewers)
		if viewer := r.viewers[r.cursor]; isEligible(viewer) {
			return viewer
		}
	}
	return nil
}
