package monitor

import cutlinev1 "github.com/muralto/cutline/api/cutline/v1"

func collectArchives(metrics sink, running *Running) {
	const name, help = "archive_uploaded_bytes_total", "Bytes that this node has uploaded to the archive."
	baseBytes, versionBytes, otherBytes := running.Archive.GetUploadedBytes()
	addCounter(metrics, name, help, baseBytes, "kind", "base")
	addCounter(metrics, name, help, versionBytes, "kind", "versions")
	addCounter(metrics, name, help, otherBytes, "kind", "other")
	archives := running.DescribeArchives()
	if len(archives) == 0 {
		// Every node exports every metric. These zeros have no region.
		archives = []*cutlinev1.ArchiveStatus{{}}
	}
	for _, archive := range archives {
		labels := []string{"archive_region", archive.Region}
		addGauge(metrics, "archive_lag_seconds", "Age of the oldest write or cut that may not be archived.", float64(archive.LagMs)/1000, labels...)
		addGauge(metrics, "archive_interval_seconds", "Time between two rounds of uploads.", float64(archive.IntervalMs)/1000, labels...)
		addGauge(metrics, "archive_gaps", "Gaps of the archive that `cutline archive status` lists.", len(archive.Gaps), labels...)
		var lastGapEnd int64
		for _, gap := range archive.Gaps {
			lastGapEnd = max(lastGapEnd, gap.Before)
		}
		addGauge(metrics, "archive_last_gap_time_seconds", "End of the latest gap, in Unix seconds, or 0.", float64(lastGapEnd)/1e6, labels...)
		addFlag(metrics, "archive_failing", "1 if the last round of uploads or deletions had an error.", archive.Error != "", labels...)
	}
}
