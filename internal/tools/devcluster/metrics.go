package devcluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"

	"github.com/muralto/cutline/internal/platform/certificates"
)

// ReadMetrics returns the metrics of n in the text format of Prometheus.
func (n Node) ReadMetrics(ctx context.Context) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.MetricsURL, nil)
	if err != nil {
		return nil, err
	}
	httpClient := http.DefaultClient
	if n.adminFiles.IsSet() {
		store, err := certificates.Load(n.adminFiles)
		if err != nil {
			return nil, err
		}
		httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: store.NewClientConfig(n.metricsAddress, n.Name), DisableKeepAlives: true}}
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return io.ReadAll(response.Body)
}

// ReadMetric returns the value of the metric with name, which includes its labels.
func (n Node) ReadMetric(ctx context.Context, name string) (float64, error) {
	metrics, err := n.ReadMetrics(ctx)
	if err != nil {
		return 0, err
	}
	return ParseField(metrics, name)
}

// CountElections returns how often n has become the leader of a group, by an election or a transfer, according to its log.
func (n Node) CountElections() (int, error) {
	log, err := os.ReadFile(n.LogFile)
	return bytes.Count(log, []byte("became the leader")), err
}

// ParseField returns the number after name, which is the first word of a line of text.
func ParseField(text []byte, name string) (float64, error) {
	for line := range bytes.Lines(text) {
		if words := bytes.Fields(line); len(words) > 1 && string(words[0]) == name {
			return strconv.ParseFloat(string(words[1]), 64)
		}
	}
	return 0, fmt.Errorf("field %q is missing", name)
}
