package bench

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// GeneratorReport shows whether one process, and not the store, has limited the measured time.
type GeneratorReport struct {
	ProcessIndex int         `json:"process_index"`
	SendDelay    Percentiles `json:"send_delay"`
	// CPUCores is the mean CPU time per second, and PeakCPUCores that of the busiest second.
	CPUCores     float64 `json:"cpu_cores"`
	PeakCPUCores float64 `json:"peak_cpu_cores"`
	// CoreCount is the number of cores that the process may use.
	CoreCount int `json:"core_count"`
}

// GetCPUSeconds returns the CPU time of this process.
func GetCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// measureCPU samples the CPU time of the process, and returns at the end of the measured time.
func (r *run) measureCPU(ctx context.Context) GeneratorReport {
	report := GeneratorReport{ProcessIndex: r.options.ProcessIndex, CoreCount: runtime.GOMAXPROCS(0)}
	sleepUntil(ctx, r.start.Add(r.options.Workload.Warmup))
	firstTime, firstCPU := r.getElapsed(), GetCPUSeconds()
	lastTime, lastCPU := firstTime, firstCPU
	for lastTime < r.end && sleepUntil(ctx, r.start.Add(min(lastTime+time.Second, r.end))) {
		now, cpu := r.getElapsed(), GetCPUSeconds()
		if now-lastTime >= time.Second {
			report.PeakCPUCores = max(report.PeakCPUCores, computeRate(cpu-lastCPU, (now-lastTime).Seconds()))
		}
		lastTime = now
		lastCPU = cpu
	}
	report.CPUCores = computeRate(lastCPU-firstCPU, (lastTime - firstTime).Seconds())
	report.PeakCPUCores = max(report.PeakCPUCores, report.CPUCores)
	return report
}

// writeGenerators names the process with the most CPU time and the one with the longest send delay.
func (r *Report) writeGenerators(text *strings.Builder) {
	if len(r.Generators) == 0 {
		return
	}
	busiest, slowest := r.Generators[0], r.Generators[0]
	for _, process := range r.Generators {
		if process.CPUCores > busiest.CPUCores {
			busiest = process
		}
		if process.SendDelay.P99 > slowest.SendDelay.P99 {
			slowest = process
		}
	}
	fmt.Fprintf(text, "Highest generator CPU: %.2f of %d cores, %.2f in its busiest second (process %d)\n",
		busiest.CPUCores, busiest.CoreCount, busiest.PeakCPUCores, busiest.ProcessIndex)
	fmt.Fprintf(text, "Highest generator send delay: p99 %v (process %d)\n", slowest.SendDelay.P99, slowest.ProcessIndex)
}
