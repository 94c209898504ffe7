package rollout

import (
	"sync"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/builds"
	"pollen/internal/operator/operatortest"
	"pollen/internal/platform/buildversion"
)

func TestSimultaneousPublicationsKeepTheOfferedBuilds(t *testing.T) {
	s, original := newSigner(t), operatortest.InitDirectory(t)
	var commands sync.WaitGroup
	start := make(chan struct{})
	for _, version := range []buildversion.Version{"1.0.0", "1.1.0", "1.2.0", "1.3.0"} {
		releaseDirectory := s.signRelease(version, string(version))
		directory, err := operator.Open(original.Path)
		operatortest.RequireNoError(t, err)
		commands.Go(func() {
			<-start
			if err := s.publishRelease(directory, releaseDirectory, 100); err != nil {
				t.Error(err)
			}
		})
	}
	close(start)
	commands.Wait()
	original.RefreshCatalog()
	for _, offer := range original.Catalog().GetRollout().Offers {
		_, err := builds.OpenSource(original.Path, offer.Manifest)
		operatortest.RequireNoError(t, err)
	}
}
