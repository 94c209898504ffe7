package network

import (
	"errors"

	"pollen/internal/scenario"
)

// firstCoordinatorTable is the routing table of the first coordinator's packets.
const firstCoordinatorTable = 1000

// addCoordinatorRoutes makes the coordinators dual-stack. Each listens on the
// unspecified address, so a rule for its port selects its source address. The
// rules precede the local table, whose routes would select the destination.
// A dial-back leaves from another port, and gets the first coordinator's address.
func (n *Network) addCoordinatorRoutes() error {
	err := runScript(nil, `
		echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
		ip -6 rule add iif %[1]s lookup %[2]d
		ip -4 rule add priority 3 iif lo lookup %[3]d
		ip -6 rule add priority 3 iif lo lookup %[3]d
		ip rule add priority 2 lookup local
		ip rule delete priority 0`, delayDevice, routerTable, firstCoordinatorTable)
	for index := 0; index < n.plan.Scenario.Coordinators && err == nil; index++ {
		address := n.topology.Address(scenario.Node{Role: scenario.RoleCoordinator, Index: index})
		err = runScript(nil, `
			ip address add %[2]v dev lo nodad
			ip -4 route add default dev lo src %[1]v table %[4]d
			ip -6 route add local default dev lo src %[2]v table %[4]d
			ip -4 rule add priority 1 iif lo sport %[3]d lookup %[4]d
			ip -6 rule add priority 1 iif lo sport %[3]d lookup %[4]d`,
			address.Addr(), buildIPv6Address(address.Port()), address.Port(), firstCoordinatorTable+index)
	}
	return err
}

// configureIPv6 routes the home's address through the router, without translation.
func (router *Router) configureIPv6() error {
	return errors.Join(
		runScript(nil, `
			ip route add %[1]v dev %[2]s table %[3]d
			tc filter add dev %[2]s ingress protocol ipv6 u32 match ip6 src %[1]v action mirred egress redirect dev lo`,
			router.IPv6Address, router.Device, routerTable),
		runScript(router.Gateway.WrapCommand(), `
			echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
			ip -6 route add %v dev lan
			ip -6 route add default dev wan`, router.IPv6Address),
		runScript(router.Home.WrapCommand(), `
			ip address add %v/64 dev eth0 nodad
			ip -6 route add default via fe80::1 dev eth0`, router.IPv6Address))
}
