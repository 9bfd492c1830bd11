package main

import (
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/root/aggregator"
)

const (
	meanSampleInterval = 5 * time.Millisecond
	// A sample that is in no cut after sampleTimeout counts as that long.
	sampleTimeout = 4 * time.Second
)

// process holds either a root replica or synthetic nodes.
type process struct {
	settings
	cluster *directory.Directory
	model   *writeModel
	// id is the last node that was started.
	id          directory.NodeID
	root        *node.Node
	aggregators []*aggregator.Aggregator
}

// measurement covers one process during the measured time. All but Lags are rates per second.
type measurement struct {
	CPU, ContextSwitches float64
	// MaxReports is that of the busiest aggregator.
	MaxReports                              float64
	Summaries, SummaryBytes, Cuts, LogBytes float64
	// Lags holds samples in milliseconds, if the process has the root replica of the worst region.
	Lags []float64
}

type totals struct {
	node.ReportTotals
	readAt             time.Time
	cpu                time.Duration
	contextSwitchCount uint64
	reportCounts       []uint64
}

func (p *process) readTotals() totals {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	read := totals{readAt: time.Now(), cpu: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), contextSwitchCount: uint64(usage.Nvcsw)}
	if p.root != nil {
		read.ReportTotals = p.root.GetReportTotals()
	}
	for _, running := range p.aggregators {
		count, _ := running.GetReceivedTotals()
		read.reportCounts = append(read.reportCounts, count)
	}
	return read
}

func (p *process) measureUntil(end time.Time) (result measurement) {
	var sampler sync.WaitGroup
	if p.root != nil && p.cluster.GetNode(p.id).Region == worstRegion {
		sampler.Go(func() { result.Lags = p.sampleLags(end) })
	}
	initial := p.readTotals()
	time.Sleep(time.Until(end))
	final := p.readTotals()
	getRate := func(increase uint64) float64 { return float64(increase) / final.readAt.Sub(initial.readAt).Seconds() }
	result.CPU = getRate(uint64(final.cpu-initial.cpu)) / float64(time.Second)
	result.ContextSwitches = getRate(final.contextSwitchCount - initial.contextSwitchCount)
	result.Summaries, result.SummaryBytes = getRate(final.SummaryCount-initial.SummaryCount), getRate(final.SummaryBytes-initial.SummaryBytes)
	result.Cuts, result.LogBytes = getRate(final.CutCount-initial.CutCount), getRate(final.RootLogBytes-initial.RootLogBytes)
	for index, count := range final.reportCounts {
		result.MaxReports = max(result.MaxReports, getRate(count-initial.reportCounts[index]))
	}
	sampler.Wait()
	return result
}

// sampleLags follows writes of this region from their acknowledgement to a cut on this replica.
func (p *process) sampleLags(end time.Time) (lags []float64) {
	cells := slices.DeleteFunc(slices.Clone(p.cluster.Cells), func(cell directory.Cell) bool { return cell.Region != worstRegion })
	var mutex sync.Mutex
	var samples sync.WaitGroup
	for ; time.Now().Before(end); time.Sleep(rand.N(2 * meanSampleInterval)) {
		cell, now := &cells[rand.N(len(cells))], time.Now()
		write := &cutlinev1.WriteReference{Key: cell.Range.Start, Revision: p.model.getPosition(cell.ID, now.UnixMicro())}
		acknowledgedAt := time.UnixMicro(write.Revision + getCommitDelay(cell.ID))
		samples.Add(1)
		p.root.Root.GetCut(&cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Containing{Containing: write}}, sampleTimeout, func(_ *cutlinev1.Cut, err error) {
			defer samples.Done()
			lag := time.Since(acknowledgedAt)
			if err != nil {
				lag = sampleTimeout
			}
			mutex.Lock()
			defer mutex.Unlock()
			lags = append(lags, float64(lag.Microseconds())/1000)
		})
	}
	samples.Wait()
	return lags
}

// summary is the result of a run. CPU shares are of one core.
type summary struct {
	Flags                 []string `json:"flags"`
	CellCount             int      `json:"cell_count"`
	LagP50                float64  `json:"lag_p50_ms"`
	LagP99                float64  `json:"lag_p99_ms"`
	CutRate               float64  `json:"cuts_per_s"`
	LogBytesPerCut        float64  `json:"log_bytes_per_cut"`
	RootCPUPercent        float64  `json:"root_cpu_percent"`
	RootContextSwitchRate float64  `json:"root_context_switches_per_s"`
	RootMessageRate       float64  `json:"root_messages_per_s"`
	RootKilobyteRate      float64  `json:"root_received_kb_per_s"`
	AggregatorCPUPercent  float64  `json:"aggregator_cpu_percent"`
	AggregatorRate        float64  `json:"aggregator_messages_per_s"`
	TotalCPUPercent       float64  `json:"total_cpu_percent"`
}

func summarizeMeasurements(s settings, cluster *directory.Directory, byFirstNode map[directory.NodeID]measurement) summary {
	leader := byFirstNode[cluster.Root.Voters[0].GetNode()]
	result := summary{
		Flags: os.Args[1:], CellCount: s.cellCount, CutRate: math.Round(leader.Cuts), LogBytesPerCut: math.Round(leader.LogBytes / max(leader.Cuts, 1)),
		RootContextSwitchRate: math.Round(leader.ContextSwitches),
		RootCPUPercent:        math.Round(100 * leader.CPU), RootMessageRate: math.Round(leader.Summaries), RootKilobyteRate: math.Round(leader.SummaryBytes / 1000),
	}
	for _, id := range listMeasuredAggregators(cluster) {
		result.AggregatorCPUPercent = max(result.AggregatorCPUPercent, math.Round(100*byFirstNode[id].CPU))
	}
	for _, each := range byFirstNode {
		result.AggregatorRate = max(result.AggregatorRate, math.Round(each.MaxReports))
		result.TotalCPUPercent += math.Round(100 * each.CPU)
		if slices.Sort(each.Lags); len(each.Lags) > 0 {
			result.LagP50, result.LagP99 = each.Lags[len(each.Lags)/2], each.Lags[len(each.Lags)*99/100]
		}
	}
	return result
}
