package proxy

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// metrics holds the metrics of a proxy, which docs/proxy.md lists.
type metrics struct {
	registry                          *prometheus.Registry
	calls                             *prometheus.CounterVec
	durations                         *prometheus.HistogramVec
	streams                           *prometheus.GaugeVec
	watchOverflows, failedRevocations prometheus.Counter
}

func newMetrics(s *Server) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("cutline_proxy_", registry))
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	addGauge("ready", "1 while the proxy is connected to a node and is not stopping.",
		func() float64 { return convertFlag(s.checkReadiness() == nil) })
	addGauge("accounted_bytes", "The requests, streams, watches and unsent responses that count against the limits of the proxy.",
		func() float64 { return float64(s.memory.Total.GetHeldBytes()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "refused_requests_total", Help: "Calls that were refused for memory before their request was read."},
		func() float64 {
			return float64(s.memory.UnaryInput.GetRefusalCount() + s.memory.StreamInput.GetRefusalCount() + s.memory.OpenStreams.GetRefusalCount())
		})
	if certificates := s.relay.GetCertificates(); certificates != nil {
		addGauge("certificate_expiry_timestamp_seconds", "When the certificate of the proxy, or its authority, expires.",
			func() float64 { return float64(certificates.GetExpiry().Unix()) })
		addGauge("certificate_files_rejected", "1 while the TLS files are invalid, and the previous ones stay in use.",
			func() float64 { return convertFlag(certificates.IsRejectingFiles()) })
	}
	return &metrics{
		registry: registry,
		calls:    factory.NewCounterVec(prometheus.CounterOpts{Name: "calls_total", Help: "Finished calls."}, []string{"method", "code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "call_duration_seconds", Help: "The duration of unary calls, with all their attempts.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 17),
		}, []string{"method"}),
		streams: factory.NewGaugeVec(prometheus.GaugeOpts{Name: "open_streams", Help: "Running streaming calls."}, []string{"method"}),
		watchOverflows: factory.NewCounter(prometheus.CounterOpts{
			Name: "watch_overflows_total", Help: "Watches that were suspended because their caller was slow.",
		}),
		failedRevocations: factory.NewCounter(prometheus.CounterOpts{
			Name: "failed_revocations_total", Help: "Leases of ended streams that could not be revoked, and were left to expire.",
		}),
	}
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}

func getMethodLabel(method string) string {
	return strings.TrimPrefix(strings.TrimPrefix(method, "/"), "cutline.v1.")
}

func getCodeLabel(err error) string {
	switch failure := cutlinev1.FindError(err); {
	case err == nil:
		return "ok"
	case failure == nil:
		return "canceled"
	default:
		return strings.ToLower(strings.TrimPrefix(failure.Code.String(), "ERROR_CODE_"))
	}
}

func (m *metrics) recordCall(method string, err error, duration time.Duration) {
	label := getMethodLabel(method)
	m.calls.WithLabelValues(label, getCodeLabel(err)).Inc()
	m.durations.WithLabelValues(label).Observe(duration.Seconds())
}

func (m *metrics) recordStream(method string) (recordEnd func(error)) {
	label := getMethodLabel(method)
	open := m.streams.WithLabelValues(label)
	open.Inc()
	return func(err error) {
		open.Dec()
		m.calls.WithLabelValues(label, getCodeLabel(err)).Inc()
	}
}
