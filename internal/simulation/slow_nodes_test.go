package simulation

import (
	"testing"
	"time"
)

// stopPeriodically stops slowed for stopDuration of every stopPeriod.
func stopPeriodically(slowed *Node, stopDuration, stopPeriod time.Duration) {
	cpu := slowed.Machine.GetCPU()
	cpu.StopDuration = stopDuration
	cpu.StopPeriod = stopPeriod
	slowed.Machine.SetCPU(cpu)
}

func TestFlowControlWithOneSlowCPUOfSix(t *testing.T) {
	checkOneSlowNodeOfSix(t, func(slowed *Node) { stopPeriodically(slowed, 70*time.Millisecond, 110*time.Millisecond) })
}

func TestFlowControlWithOneSlowLinkOfSix(t *testing.T) {
	checkOneSlowNodeOfSix(t, func(slowed *Node) { slowed.AddPacketDelay(100 * time.Millisecond) })
}
