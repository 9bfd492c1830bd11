package monitor

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/latency"
)

// collector exports the metrics of a node. No label names a key, a cell or another node,
// so the number of series is the same in a cluster of any size.
type collector struct{ config *Config }

// Describe implements prometheus.Collector. The metrics depend on the state of the node, so
// the collector is unchecked.
func (*collector) Describe(chan<- *prometheus.Desc) {}

// sink sends metrics. Labels are pairs of a name and a value.
type sink chan<- prometheus.Metric

func describeMetric(name, help string, labels []string) *prometheus.Desc {
	values := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		values[labels[index]] = strings.ToValidUTF8(labels[index+1], "\uFFFD")
	}
	return prometheus.NewDesc("cutline_"+name, help, nil, values)
}

func addGauge[Value int | int64 | uint64 | float64](metrics sink, name, help string, value Value, labels ...string) {
	metrics <- prometheus.MustNewConstMetric(describeMetric(name, help, labels), prometheus.GaugeValue, float64(value))
}

func addFlag(metrics sink, name, help string, isSet bool, labels ...string) {
	addGauge(metrics, name, help, map[bool]int{true: 1}[isSet], labels...)
}

func addCounter(metrics sink, name, help string, value uint64, labels ...string) {
	metrics <- prometheus.MustNewConstMetric(describeMetric(name, help, labels), prometheus.CounterValue, float64(value))
}

func addHistogram(metrics sink, name, help string, histogram *latency.Histogram, labels ...string) {
	count, sum, counts := histogram.GetTotals()
	metrics <- prometheus.MustNewConstHistogram(describeMetric(name, help, labels), count, sum, counts)
}

// Collect implements prometheus.Collector.
func (c *collector) Collect(metrics chan<- prometheus.Metric) {
	identity := c.config.Identity
	addGauge(metrics, "node_info", "Always 1.", 1, "node", identity.Name, "region", identity.Region, "zone", identity.Zone)
	addFlag(metrics, "ready", "1 while /readyz succeeds.", c.config.checkReady(false) == nil)
	running := c.config.GetRunning()
	if running == nil {
		return
	}
	health := running.GetHealth()
	collectReplicas(metrics, running, &health)
	collectWarnings(metrics, running, &health)
	collectOperations(metrics, running)
	collectFlowControl(metrics, running)
	collectPeerTraffic(metrics, running)
	collectMirrors(metrics, running)
	collectArchives(metrics, running)
	collectTransactions(metrics, running)
	collectStorage(metrics, running, &health)
	collectReports(metrics, running.GetReportTotals())
	if health.ClusterTime != 0 {
		addGauge(metrics, "clock_offset_seconds", "The wall clock minus cluster time.", health.ClockOffset.Seconds())
		addGauge(metrics, "cluster_time_seconds", "Cluster time, in Unix seconds.", float64(health.ClusterTime)/1e6)
		if health.LatestCut != nil {
			collectCut(metrics, health.LatestCut, health.ClusterTime)
		}
	}
}

func collectReplicas(metrics sink, running *Running, health *node.Health) {
	addGauge(metrics, "replicas", "Replicas on this node.", health.ReplicaCount)
	addGauge(metrics, "serving_replicas", "Replicas that are admitted and loaded.", health.ServingCount)
	addGauge(metrics, "leaders", "Groups that this node leads.", health.LeaderCount)
	addGauge(metrics, "leaderless_replicas", "Replicas on this node that know no live leader.", health.LeaderlessCount)
	addGauge(metrics, "incomplete_history_replicas", "Replicas that have not yet copied their older history.", health.IncompleteHistoryCount)
	addGauge(metrics, "under_replicated_groups", "Groups that this node leads in which a voter is down or lost.", health.UnderReplicatedCount)
	addCounter(metrics, "balancer_moves_total", "Moves of replicas and leaders that this node has requested.", uint64(running.Balancer.GetMoveCount()))
	addCounter(metrics, "move_copied_bytes_total", "Bytes that moves of replicas have copied to this node.",
		running.Host.GetMovedBytes())
	addGauge(metrics, "withheld_followers", "Followers whose entries wait for the credit of a link from this node.",
		running.Host.GetBacklogCount())
	addCounter(metrics, "slow_link_transfers_total", "Leaderships that this node gave up because of a slow link.",
		running.Host.GetShedCount())
	var highestRate float64
	for _, load := range running.Replicas.ListLoads() {
		highestRate = max(highestRate, load.WriteRate)
	}
	addGauge(metrics, "hottest_cell_writes_per_second", "The highest write rate of a cell on this node.", highestRate)
}

func collectWarnings(metrics sink, running *Running, health *node.Health) {
	addGauge(metrics, "replicas_without_quorum", "Leaderless replicas that reach no majority of their voters.",
		health.WithoutQuorumCount)
	addFlag(metrics, "root_leaderless", "1 while a root replica on this node knows no live leader.",
		health.IsRootLeaderless)
	addFlag(metrics, "region_cut_off", "1 while a root replica on this node reaches too few regions for a quorum.",
		health.IsRegionCutOff)
	report := running.BuildHealthReport()
	var highestLossRatio float64
	for _, link := range report.Speed.SlowLinks {
		highestLossRatio = max(highestLossRatio, link.LossRatio)
	}
	addGauge(metrics, "peer_packet_loss_ratio", "The part of its packets that the worst link to a peer in the region has recently lost, or 0 below 0.5%.",
		highestLossRatio)
	for _, kind := range node.ListWarningKinds() {
		addFlag(metrics, "node_warning", "1 while this node adds a warning of this kind to the status.",
			report.HasWarning(kind), "kind", string(kind))
	}
}

func collectOperations(metrics sink, running *Running) {
	const durationHelp = "Time of the operations on keys that clients sent to this node."
	statistics := running.Gateway.GetStatistics()
	addHistogram(metrics, "operation_duration_seconds", durationHelp, &statistics.Reads.Histogram, "kind", "read")
	addHistogram(metrics, "operation_duration_seconds", durationHelp, &statistics.Writes.Histogram, "kind", "write")
	for _, code := range []cutlinev1.ErrorCode{
		cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
		cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, cutlinev1.ErrorCode_ERROR_CODE_INTERNAL,
	} {
		count := statistics.FailureCounts[code].Load()
		if code == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
			count += running.FrontEnd.GetShedCount()
		}
		addCounter(metrics, "failed_operations_total", "Operations on keys that were refused, or whose outcome is unknown.", count,
			"code", strings.ToLower(strings.TrimPrefix(code.String(), "ERROR_CODE_")))
	}
}

func collectMemoryAccount(metrics sink, running *Running) {
	const name, help = "memory_account_bytes", "Memory that data, clients and lagging peers make this node hold."
	memory := running.Memory
	addGauge(metrics, name, help, memory.Data.GetHeldBytes(), "use", "data")
	addGauge(metrics, name, help, memory.Log.GetHeldBytes(), "use", "log")
	addGauge(metrics, name, help, memory.RetainedLog.GetHeldBytes(), "use", "retained_log")
	addGauge(metrics, name, help, memory.Requests.GetHeldBytes(), "use", "requests")
	addGauge(metrics, name, help, memory.GetInputBytes(), "use", "input")
	addGauge(metrics, name, help, memory.GetResponseBytes(), "use", "responses")
	addGauge(metrics, name, help, running.FrontEnd.GetScanPageBytes(), "use", "scan_pages")
	addGauge(metrics, name, help, memory.PeerQueues.GetHeldBytes(), "use", "peer_queues")
	addGauge(metrics, "memory_budget_bytes", "The limit of the data in memory: --memory-budget, or its share of the available memory.", memory.GetBudgetBytes())
	addGauge(metrics, "memory_free_bytes", "What all uses together may still take; negative while the node reclaims memory.", memory.Total.GetFreeBytes())
}

func collectStorage(metrics sink, running *Running, health *node.Health) {
	collectMemoryAccount(metrics, running)
	// The usage is zero until its first measurement, which would look like a full disk.
	if usage := running.GetUsage(); usage != (node.Usage{}) {
		addGauge(metrics, "memory_bytes", "Memory that counts against --memory-budget.", usage.MemoryBytes)
		addGauge(metrics, "disk_free_bytes", "Free space on the disk of the data directory.", usage.DiskFreeBytes)
		addGauge(metrics, "disk_seconds_until_full", "Time until --disk-reserve is reached at the recent rate.", usage.SecondsUntilFull)
		addFlag(metrics, "disk_low", "1 while less than twice --disk-reserve is free.", usage.IsDiskLow)
	}
	addFlag(metrics, "refusing_growth", "1 while puts and increments are refused for lack of memory or disk space.", health.IsRefusingGrowth)
	fileCount, size := running.Replicas.GetHistoryUsage()
	addGauge(metrics, "history_files", "History files of the cells on this node.", fileCount)
	addGauge(metrics, "history_bytes", "Size of those files.", size)
	feeds := running.Feeds.GetUsage()
	addGauge(metrics, "feed_streams", "Open streams of changes and watches.", feeds.StreamCount)
	addGauge(metrics, "feed_ranges", "Their feeds, counted once for each cell that they read.", feeds.RangeCount)
	addGauge(metrics, "feed_queue_bytes", "Size of the changes that wait for their consumers.", feeds.QueueBytes)
	addCounter(metrics, "feed_slow_consumers_total", "Streams that failed because they were not read.", uint64(feeds.SlowConsumerCount))
	addGauge(metrics, "wal_bytes", "Size of the WAL.", health.LogBytes)
	addHistogram(metrics, "wal_sync_duration_seconds", "Time from the first append to a batch of the WAL until it is durable.", health.LogLatency)
	addGauge(metrics, "retention_configured_seconds", "The configured default retention window.", running.GetDirectory().Retention.Seconds())
	if window := running.Replicas.GetRetention().Summary.DefaultWindow; window > 0 {
		addGauge(metrics, "retention_window_seconds", "The default retention window, which --shrink-retention can shorten.", window.Seconds())
	}
}

func getAge(then, now int64) time.Duration { return time.Duration(max(0, now-then)) * time.Microsecond }

func collectCut(metrics sink, latest *cut.Cut, now int64) {
	addGauge(metrics, "cut_number", "The latest cut of this root replica.", latest.Number)
	addGauge(metrics, "cut_age_seconds", "Time since that cut was sealed.", getAge(latest.SealedAt, now).Seconds())
	addGauge(metrics, "cut_lag_seconds", "Time since the watermark of that cut. An idle cell adds up to a second.", getAge(latest.Watermark, now).Seconds())
	addGauge(metrics, "lagging_ranges", "Ranges of that cut that are more than 2 s behind its seal time.", len(apimodel.BuildCutMessage(latest, nil).Lagging))
}

func collectReports(metrics sink, totals node.ReportTotals) {
	addCounter(metrics, "aggregator_messages_total", "Reports received as an aggregator.", totals.ReportCount)
	addCounter(metrics, "aggregator_bytes_total", "Size of those reports.", totals.ReportBytes)
	addCounter(metrics, "root_summaries_total", "Region summaries received as a root replica.", totals.SummaryCount)
	addCounter(metrics, "root_summary_bytes_total", "Size of those summaries.", totals.SummaryBytes)
	addCounter(metrics, "root_cuts_total", "Cuts that the root replica has applied.", totals.CutCount)
	addCounter(metrics, "root_log_bytes_total", "Size of the entries that the root replica has applied.", totals.RootLogBytes)
	addCounter(metrics, "root_calls_total", "Calls received as a root replica.", totals.RootCallCount)
}
