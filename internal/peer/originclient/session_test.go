package originclient

import (
	"testing"

	"pollen/internal/protocol/wire"
)

func TestNeedsGoToTheNextOriginWhileTheFirstIsDamaged(t *testing.T) {
	c := &client{}
	c.links = []*link{{client: c}, {client: c}}
	first := &session{link: c.links[0]}
	for _, isDamaged := range []bool{false, true, false} {
		first.applyStatus(&wire.PackStatus{IsDamaged: isDamaged})
		if actual := c.links[1].isPrimary(); actual != isDamaged {
			t.Errorf("IsDamaged = %t: the second origin is primary = %t", isDamaged, actual)
		}
	}
}
