package systemsim

import (
	"maps"
	"math/rand/v2"
	"path"
	"time"

	"pollen/internal/operator/takedown"
)

// shareContents publishes a film to the jury, and then in the default pack, sometimes under
// embargo. The jury's pack keeps or withdraws it. It then takes down every path of the film.
func (s *swarm) shareContents(random *rand.Rand, duration time.Duration) {
	const name, pause = "film", 3 * time.Second
	film, juryFiles := drawBytes(random, s.plan.PackSize/2), fileSet{"notes": drawBytes(random, 100)}
	for _, m := range s.members[:2] {
		s.setJuror(m, true)
	}
	s.publishVersion(juryPack, fileSet{"notes": juryFiles["notes"], name: film})
	time.Sleep(pause)
	paths := []string{path.Join(formatTitle(0), name)}
	if random.IntN(2) == 0 {
		s.publishVersion(juryPack, juryFiles)
	} else {
		paths = append(paths, path.Join(juryPack, name))
	}
	if random.IntN(2) == 0 {
		s.operatorMutex.Lock()
		s.plan.Releases = []time.Duration{(time.Since(s.start) + pause + duration).Truncate(time.Second)}
		s.operatorMutex.Unlock()
	}
	files := maps.Clone(s.packVersions[""][len(s.packVersions[""])-1])
	files[paths[0]] = film
	s.publishVersion("", files)
	if random.IntN(3) == 0 {
		s.setJuror(s.members[0], false)
	}
	time.Sleep(pause)
	s.runCommand("take down the shared film", func() error {
		plan, err := takedown.NewPlan(s.operator, paths)
		if err != nil {
			return err
		}
		s.takedowns = append(s.takedowns, signedTakedown{contents: contentList{film}, time: time.Now()})
		return takedown.Add(s.operator, plan, time.Time{})
	})
}
