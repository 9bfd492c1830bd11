package tests

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	alertsPath    = "../deploy/alerts.yaml"
	dashboardPath = "../deploy/dashboard.json"
)

// fetchFromNode returns the status and the body of a path on the HTTP port of a node.
func (c *testCluster) fetchFromNode(name, path string) (int, string, error) {
	if files := c.GetAdminFiles(); files != (client.TLSFiles{}) {
		return fetchPath(c.t, c.getNode(name), loadClientConfig(c.t, files), path)
	}
	return fetchPath(c.t, c.getNode(name), nil, path)
}

func (c *testCluster) waitForHTTPStatus(name, path string, expected int) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%s of %s has status %d", path, name, expected), func() error {
		if statusCode, body, err := c.fetchFromNode(name, path); err != nil || statusCode != expected {
			return fmt.Errorf("status %d, body %q, error %w", statusCode, body, err)
		}
		return nil
	})
}

// scrapeNode returns the value of each series of a node, by its name and labels.
func (c *testCluster) scrapeNode(name string) map[string]float64 {
	_, body, err := c.fetchFromNode(name, "/metrics")
	requireNoError(c.t, err)
	values := map[string]float64{}
	for line := range strings.Lines(body) {
		if separator := strings.LastIndexByte(line, ' '); line[0] != '#' {
			values[line[:separator]], err = strconv.ParseFloat(strings.TrimSpace(line[separator:]), 64)
			requireNoError(c.t, err)
		}
	}
	return values
}

func (c *testCluster) waitForSeries(name, series string, isExpected func(float64) bool) {
	c.t.Helper()
	waitUntil(c.t, fmt.Sprintf("%s of %s has the expected value", series, name), func() error {
		if value, isExported := c.scrapeNode(name)[series]; !isExported || !isExpected(value) {
			return fmt.Errorf("the value is %v (exported: %v)", value, isExported)
		}
		return nil
	})
}

// startTraffic writes and reads keys with prefix until the test ends.
func (c *testCluster) startTraffic(prefix string, names ...string) {
	store := c.newClient(names...)
	for writer := range 8 {
		go func() {
			// The nodes fail meanwhile, and the tests read the results from the metrics.
			for key := fmt.Sprint(prefix, writer); c.t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
				_, _ = store.Put(c.t.Context(), key, []byte("value"))
				for range 4 {
					_, _ = store.Get(c.t.Context(), key)
				}
			}
		}()
	}
}

func isPositive(value float64) bool { return value > 0 }

func TestMetricsAndProbesFollowFailures(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{ServerArguments: []string{"--log-format", "json"}})
	names := c.listNames()
	survivor := names[0]
	c.startTraffic("key", survivor)
	c.waitForHTTPStatus(survivor, "/readyz?replicas", http.StatusOK)
	c.waitForHTTPStatus(survivor, "/livez", http.StatusOK)
	c.waitForHTTPStatus(survivor, "/debug/pprof/", http.StatusNotFound)
	for _, series := range []string{
		`cutline_operation_duration_seconds_count{kind="read"}`, `cutline_operation_duration_seconds_count{kind="write"}`, "cutline_wal_sync_duration_seconds_count",
		"cutline_hottest_cell_writes_per_second", "cutline_retention_window_seconds", "cutline_cut_number", "cutline_disk_free_bytes",
	} {
		c.waitForSeries(survivor, series, isPositive)
	}
	c.waitForSeries(survivor, "cutline_clock_offset_seconds", func(offset float64) bool { return max(offset, -offset) < 0.25 })
	series := slices.Sorted(maps.Keys(c.scrapeNode(survivor)))
	c.runCommand("cell", "split", "key4").requireExitCode(t, 0)
	c.waitForSeries(survivor, "cutline_replicas", func(count float64) bool { return count == 5 })
	if after := slices.Sorted(maps.Keys(c.scrapeNode(survivor))); !slices.Equal(after, series) {
		t.Fatalf("a split changed the series from %v to %v", series, after)
	}

	c.killNodes(names[2])
	waitUntil(t, "every group is under-replicated", func() error {
		const name = "cutline_under_replicated_groups"
		if count := c.scrapeNode(names[0])[name] + c.scrapeNode(names[1])[name]; count != 5 {
			return fmt.Errorf("%v groups are", count)
		}
		return nil
	})
	c.killNodes(names[1])
	c.waitForSeries(survivor, "cutline_leaderless_replicas", func(count float64) bool { return count == 5 })
	c.waitForSeries(survivor, "cutline_cut_age_seconds", func(age float64) bool { return age > 2 })
	c.waitForSeries(survivor, `cutline_failed_operations_total{code="unavailable"}`, isPositive)
	c.waitForHTTPStatus(survivor, "/readyz?replicas", http.StatusServiceUnavailable)
	c.waitForHTTPStatus(survivor, "/livez", http.StatusOK)

	// A node that starts alone has no confirmed clock.
	c.killNodes(survivor)
	c.restartNodes(survivor)
	c.waitForHTTPStatus(survivor, "/livez", http.StatusOK)
	c.waitForHTTPStatus(survivor, "/readyz", http.StatusServiceUnavailable)
	c.restartNodes(names[1:]...)
	for _, name := range names {
		c.waitForHTTPStatus(name, "/readyz?replicas", http.StatusOK)
		c.waitForSeries(name, "cutline_under_replicated_groups", func(count float64) bool { return count == 0 })
		c.waitForSeries(name, "cutline_cut_lag_seconds", func(lag float64) bool { return lag < 3 })
	}

	log := string(readFile(t, c.getNode(survivor).LogFile))
	requireEqual(t, "the number of starts in the log", strings.Count(log, `"msg":"serving"`), 2)
	for line := range strings.Lines(log) {
		var record struct {
			Time, Level, Msg string
			NodeName         string `json:"node_name"`
		}
		if err := json.Unmarshal([]byte(line), &record); err != nil || record.Time == "" || record.Level == "" || record.Msg == "" || record.NodeName != survivor {
			t.Fatalf("log line %q is not a complete JSON record: %v", line, err)
		}
	}
}

// listDashboardQueries returns the queries of all panels, with their variables replaced.
func listDashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	requireNoError(t, json.Unmarshal(readFile(t, dashboardPath), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$instance", ".*", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	return queries
}

func TestAlertsAndDashboardUseExportedMetrics(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	name := c.listNames()[0]
	c.waitForSeries(name, "cutline_retention_window_seconds", isPositive)
	c.waitForSeries(name, "cutline_cut_number", isPositive)
	exported := map[string]bool{}
	for series := range c.scrapeNode(name) {
		exported[strings.Split(series, "{")[0]] = true
	}
	metricPattern := regexp.MustCompile(`\b(cutline|process|go)_[a-z_]+`)
	for _, path := range []string{alertsPath, dashboardPath} {
		for _, metric := range metricPattern.FindAllString(string(readFile(t, path)), -1) {
			if !exported[metric] {
				t.Errorf("%s uses %s, which a node does not export", path, metric)
			}
		}
	}

	t.Run("prometheus", func(t *testing.T) {
		c.startTraffic("key")
		address := startPrometheus(t, c)
		for _, query := range listDashboardQueries(t) {
			waitUntil(t, "a result of "+query+" exists", func() error {
				if results, err := queryPrometheus(address, query); err != nil || len(results) == 0 {
					return fmt.Errorf("%d results, error %w", len(results), err)
				}
				return nil
			})
		}
		requireAlerts := func(expected ...string) {
			waitUntil(t, fmt.Sprintf("the alerts %v are active", expected), func() error {
				// A shared test machine may well be filling its disk, and any failure may delay or fail some operations.
				const query = `count by (alertname) (ALERTS{alertname!~"CutlineDiskFillingUp|CutlineHighLatency|CutlineHighErrorRate"})`
				results, err := queryPrometheus(address, query)
				if slices.Sort(results); err != nil || !slices.Equal(results, expected) {
					return fmt.Errorf("the alerts are %v, error %w", results, err)
				}
				return nil
			})
		}
		requireAlerts()
		c.killNodes(c.listNames()[2])
		requireAlerts("CutlineNodeDown", "CutlineUnderReplicatedGroups")
		c.killNodes(c.listNames()[1])
		requireAlerts("CutlineCutLag", "CutlineCutsStalled", "CutlineLeaderlessGroups", "CutlineNodeDown",
			"CutlineQuorumLost", "CutlineRootLeaderless")
		waitUntil(t, "the failed operations raise an alert", func() error {
			if results, err := queryPrometheus(address, `ALERTS{alertname="CutlineHighErrorRate"}`); err != nil || len(results) == 0 {
				return fmt.Errorf("%d results, error %w", len(results), err)
			}
			return nil
		})
	})
}

// findProgram skips the test unless the program with name is on PATH.
func findProgram(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("%s is not installed", name)
	}
	return path
}

// startPrometheus returns the address of a server that scrapes c as docs/monitoring.md describes.
func startPrometheus(t *testing.T, c *testCluster) string {
	program, directory, address := findProgram(t, "prometheus"), t.TempDir(), formatAddress(reservePorts(t))
	rulesPath, err := filepath.Abs(alertsPath)
	requireNoError(t, err)
	files := c.newPrincipal("prometheus", c.ListEndpoints(), "monitoring/", "read").files
	var targets []string
	for _, node := range c.ListNodes() {
		parsed, err := url.Parse(node.MetricsURL)
		requireNoError(t, err)
		targets = append(targets, strconv.Quote(parsed.Host))
	}
	writeFile(t, filepath.Join(directory, "prometheus.yaml"), fmt.Appendf(nil, `
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs:
  - job_name: cutline
    scheme: https
    tls_config: {ca_file: %q, cert_file: %q, key_file: %q}
    static_configs: [{targets: [%s]}]
`, rulesPath, files.CAFile, files.CertFile, files.KeyFile, strings.Join(targets, ", ")))
	command := exec.CommandContext(t.Context(), program, "--config.file=prometheus.yaml", "--storage.tsdb.path=data", "--web.listen-address="+address, "--log.level=error")
	command.Dir, command.Stderr = directory, os.Stderr
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
	return address
}

// queryPrometheus returns the label alertname, which may be empty, of each result of query.
func queryPrometheus(address, query string) (names []string, _ error) {
	response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close() //nolint:errcheck // nothing was written
	var body struct {
		Error string
		Data  struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil || body.Error != "" {
		return nil, fmt.Errorf("query %s: %s %w", query, body.Error, err)
	}
	for _, result := range body.Data.Result {
		names = append(names, result.Metric["alertname"])
	}
	return names, nil
}

func TestEveryAlertFiresOnItsSeries(t *testing.T) {
	t.Parallel()
	const casesPath = "testdata/alerts_test.yaml"
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(readFile(t, alertsPath)), -1) {
		if !strings.Contains(string(readFile(t, casesPath)), `alertname="`+match[1]+`"`) {
			t.Errorf("%s has no case for %s", casesPath, match[1])
		}
	}
	for _, arguments := range [][]string{{"check", "rules", alertsPath}, {"test", "rules", casesPath}} {
		if output, err := exec.Command(findProgram(t, "promtool"), arguments...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", arguments, err, output)
		}
	}
}
