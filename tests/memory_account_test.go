package tests

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func isZero(value float64) bool { return value == 0 }

func TestMemoryAccountIncludesScanPages(t *testing.T) {
	t.Parallel()
	const series = `cutline_memory_account_bytes{use="scan_pages"}`
	cluster := startCluster(t, devcluster.Config{})
	name := cluster.listNames()[0]
	value := make([]byte, 512<<10)
	_, _ = rand.Read(value) // It never fails.
	// The rows exceed what the stream buffers.
	values := map[string]string{}
	for index := range 80 {
		values[fmt.Sprintf("vm/%02d", index)] = string(value)
	}
	cluster.writeValues(values)
	for _, err := range cluster.newClient(name).Scan(t.Context(), client.Prefix("vm/"), cluster.waitForCompleteCut()) {
		requireNoError(t, err)
		cluster.waitForSeries(name, series, func(byteCount float64) bool { return byteCount >= float64(len(value)) })
		break
	}
	cluster.waitForSeries(name, series, isZero)
	cluster.waitForSeries(name, `cutline_memory_account_bytes{use="peer_queues"}`, isZero)
}
