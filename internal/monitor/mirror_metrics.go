package monitor

import "time"

func collectMirrors(metrics sink, running *Running) {
	lags := running.Replicas.GetMirrorLags()
	var highestLag time.Duration
	for _, lag := range lags {
		highestLag = max(highestLag, lag)
	}
	addGauge(metrics, "mirrors", "Mirrors on this node.", len(lags))
	addGauge(metrics, "mirror_lag_seconds", "The highest lag of a mirror on this node.", highestLag.Seconds())
	addHistogram(metrics, "mirror_apply_lag_seconds", "Time from the proposal of an entry until a mirror applied it.",
		running.Replicas.GetMirrorLagHistogram())
}
