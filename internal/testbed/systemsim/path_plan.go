package systemsim

import (
	"math"
	"math/rand/v2"

	"pollen/internal/testbed/simnet"
)

// DrawPathPlan returns the plan of seed with members whose networks drop UDP, large packets or
// TCP between members, or answer a punch with a reset.
func DrawPathPlan(seed uint64) Plan {
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, math.MaxUint64-160))
	plan.drawNATs(random, simnet.NoNAT, simnet.PortPreserving, simnet.PortPreserving, simnet.PortPreserving)
	for index := range plan.Members {
		mtu := drawElement(random, []int{1280, 1400, 1492})
		plan.Members[index].Link.Filter = drawElement(random, []simnet.Filter{
			{}, {}, {DropsUDP: true}, {DropsUDP: true, ResetsSYNs: true}, {DropsUDP: true, UplinkMTU: mtu, DownlinkMTU: mtu},
			{UplinkMTU: mtu, DownlinkMTU: mtu}, {UplinkMTU: mtu}, {DownlinkMTU: mtu}, {DropsTCPData: true},
		})
	}
	plan.addUserActions()
	return plan
}
