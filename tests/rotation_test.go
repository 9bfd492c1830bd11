package tests

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return content
}

func writeFile(t *testing.T, path string, content []byte) {
	t.Helper()
	requireNoError(t, os.WriteFile(path, content, 0o600))
}

// waitForMetric waits until a metric of each of nodes is within [low, high].
func (c *testCluster) waitForMetric(nodes []devcluster.Node, name string, low, high float64) {
	c.t.Helper()
	pattern := regexp.MustCompile(`(?m)^` + name + ` (.*)$`)
	for _, node := range nodes {
		waitUntil(c.t, name+" of "+node.Name+" has changed", func() error {
			_, body, err := fetchPath(c.t, node, loadClientConfig(c.t, c.GetAdminFiles()), "/metrics")
			match := pattern.FindStringSubmatch(body)
			if match == nil {
				return fmt.Errorf("the response is %.200q, with the error %w", body, err)
			}
			if value, _ := strconv.ParseFloat(match[1], 64); value < low || value > high {
				return fmt.Errorf("it is %v; expected %v to %v", value, low, high)
			}
			return nil
		})
	}
}

func TestRotationUnderLoadFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	nodes, service := c.ListNodes(), c.newPrincipal("service", c.ListEndpoints(), "", "write")
	outdated := c.newPrincipal("outdated", c.ListEndpoints(), "", "read")
	_, err := outdated.GetLatestCut(t.Context())
	requireNoError(t, err)

	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var load errgroup.Group
	var incrementCount atomic.Int64
	for index, prefix := range c.listPrefixes("") {
		load.Go(func() error {
			for expected := int64(1); ctx.Err() == nil; expected++ {
				value, revision, err := service.Increment(t.Context(), prefix, 1)
				if err == nil && index == 0 {
					_, err = service.Get(t.Context(), prefix, client.AtSnapshot(client.AsOf(revision)))
				}
				if err != nil || value != expected {
					return fmt.Errorf("increment %d of %q returned %d, with the error %w", expected, prefix, value, err)
				}
				incrementCount.Add(1)
			}
			return nil
		})
	}
	// The pause lets each node renew its connections, as an operator's next step would.
	continueLoad := func() {
		time.Sleep(time.Second)
		expectedCount := incrementCount.Load() + 100
		for deadline := time.Now().Add(waitTimeout); incrementCount.Load() < expectedCount && time.Now().Before(deadline); {
			time.Sleep(pollInterval)
		}
	}

	halfWritten := devcluster.GetAuthority(c.directory).GetFiles(certificates.Identity{Role: certificates.RoleNode, Name: nodes[0].Name}).CertFile
	content := readFile(t, halfWritten)
	writeFile(t, halfWritten, content[:len(content)/2])
	c.waitForMetric(nodes[:1], "cutline_certificate_files_rejected", 1, 1)
	continueLoad()
	writeFile(t, halfWritten, content)

	c.runCerts("ca", "--rotate")
	c.waitForMetric(nodes, "cutline_certificate_authorities", 2, 2)
	continueLoad()
	for _, node := range nodes {
		c.runCerts("node", node.Name, "--lifetime", "1h")
	}
	c.runCerts("client", "admin")
	c.runCerts("client", "service")
	c.waitForMetric(nodes, "cutline_certificate_expiry_seconds", 3000, 3600)
	continueLoad()
	c.runCerts("ca", "--remove-previous")
	c.waitForMetric(nodes, "cutline_certificate_authorities", 1, 1)
	continueLoad()
	stopLoad()
	requireNoError(t, load.Wait())

	if _, err := outdated.Get(newContext(t, refusalTimeout), c.listPrefixes("")[0]); err == nil {
		t.Fatal("a client of the removed authority can still read")
	}
	c.requireAllRunning()
}

func TestHistoryWithTLSAndLostDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	c.recordAndVerify(1, func() {
		time.Sleep(time.Second) // load before the fault
		leader := c.getStatus().Cells[0].Leader
		c.killNodes(leader)
		c.runCerts("node", leader)
		c.replaceDataDirectory(leader, "")
		c.restartNodes(leader)
		c.waitUntilReplicated()
	})
}

func TestClusterRecoversFromExpiredCertificates(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	writes := c.newWriteLog()
	writes.putKeys(c.client, c.listPrefixes(""), 3)
	renewNodes := func(lifetime string) {
		for _, name := range c.listNames() {
			c.runCerts("node", name, "--lifetime", lifetime)
		}
	}
	// A slow node may see the files only once they have expired, and then keeps the previous ones.
	waitUntil(t, "the certificates have expired", func() error {
		renewNodes("3s")
		time.Sleep(4 * time.Second)
		if result := c.runCommand("status", "--timeout", "2s"); !strings.Contains(result.stderr, "certificate has expired") {
			return errors.New(result.String())
		}
		return nil
	})
	renewNodes("1h")
	writes.putKeys(c.client, c.listPrefixes(""), 3)
	c.waitUntilReplicated()
	writes.requireAllWritesOnReplicas()
}

func TestExistingClusterAdoptsTLS(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	c.runCommand("put", "dns/a", "1").requireExitCode(t, 0)
	c.changeAccess("grant", "set", "service", "dns/", "write")
	requireNoError(t, c.Stop())
	var err error
	c.Cluster, err = devcluster.Start(newContext(t, waitTimeout), devcluster.Config{Binary: binaryPath, Directory: c.directory, UsesTLS: true})
	requireNoError(t, err)
	defer func() { requireNoError(t, c.Stop()) }()
	service := c.newPrincipal("service", c.ListEndpoints())
	service.runCommand("put", "dns/a", "2").requireExitCode(t, 0)
	versions := service.runCommand("history", "dns/a").parseLines(t)
	requireEqual(t, "the principals", fmt.Sprint(len(versions), versions[0]["principal"], ",", versions[1]["principal"]), "2,service")
}
