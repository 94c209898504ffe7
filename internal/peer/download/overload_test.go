package download

import "testing"

type overloadedEngine struct{ inlineEngine }

func (overloadedEngine) IsOverloaded() bool { return true }

type idleUplink struct{ Uplink }

func (idleUplink) IsMeasured() bool     { return true }
func (idleUplink) Utilization() float64 { return 0.1 }

func TestOverloadedCPUCountsAsAFullUplink(t *testing.T) {
	download := openHolding(t, 0, 2)
	download.config.Uplink = idleUplink{download.config.Uplink}
	idle := download.readBottleneckUtilization()
	download.config.Engine = overloadedEngine{}
	if overloaded := download.readBottleneckUtilization(); idle == 1 || overloaded != 1 {
		t.Errorf("actual utilization %v when idle and %v when overloaded, expected 1 only when overloaded", idle, overloaded)
	}
}
