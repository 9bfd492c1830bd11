package main

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

const (
	apiToken      = "test-token"
	namespacePath = "/api/v1/namespaces/default/"
	writerCount   = 8
)

var comparesKubernetesRates = flag.Bool("kubernetes-rates", false, "run TestKubernetesRates")

// apiServer is a kube-apiserver with its default storage flags.
type apiServer struct {
	t      *testing.T
	url    string
	client *http.Client
}

// findProgram skips the test unless variable names the program, or it is on the path.
func findProgram(t *testing.T, variable, name string) string {
	path, err := exec.LookPath(cmp.Or(os.Getenv(variable), name))
	if err != nil {
		t.Skipf("set %s to the program %s: %v", variable, name, err)
	}
	return path
}

// startProgram runs a server until the end of the test, and prints the end of its output after a failure.
func startProgram(t *testing.T, path string, arguments ...string) {
	logFile := requireValue(os.Create(filepath.Join(t.TempDir(), "log")))
	server := exec.CommandContext(t.Context(), path, arguments...)
	server.Stderr = logFile
	requireNoError(t, errors.Join(server.Start(), logFile.Close()))
	t.Cleanup(func() {
		_ = server.Wait()
		if output := requireValue(os.ReadFile(logFile.Name())); t.Failed() {
			t.Logf("%s: %s", path, output[max(0, len(output)-2000):])
		}
	})
}

// startEtcd returns the client addresses of a new cluster.
func startEtcd(t *testing.T, binary string, memberCount int) []string {
	addresses := findFreeAddresses(t, 2*memberCount)
	var members []string
	for index, address := range addresses[memberCount:] {
		members = append(members, fmt.Sprintf("%d=http://%s", index, address))
	}
	for index := range memberCount {
		clientURL, peerURL := "http://"+addresses[index], "http://"+addresses[memberCount+index]
		startProgram(t, binary, "--name", fmt.Sprint(index), "--data-dir", t.TempDir(),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL, "--listen-peer-urls", peerURL,
			"--initial-advertise-peer-urls", peerURL, "--initial-cluster", strings.Join(members, ","))
	}
	requireNoError(t, getError(waitForEtcdLeader(t.Context(), addresses[:memberCount])))
	return addresses[:memberCount]
}

func startAPIServer(t *testing.T, binary, eventTTL string, endpoints []string) *apiServer {
	directory := t.TempDir()
	tokenPath := filepath.Join(directory, "tokens")
	requireNoError(t, os.WriteFile(tokenPath, []byte(apiToken+",admin,1,system:masters\n"), 0o600))
	keyPath := filepath.Join(directory, "service-accounts.key")
	key := requireValue(x509.MarshalECPrivateKey(requireValue(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	requireNoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: key}), 0o600))
	address := findFreeAddresses(t, 1)[0]
	host, port, _ := net.SplitHostPort(address)
	// Endpoints may not hold a loopback address. The advertised one is reserved for documentation, and is only stored.
	startProgram(
		t,
		binary,
		"--etcd-servers=http://"+strings.Join(endpoints, ",http://"),
		"--event-ttl="+eventTTL,
		"--bind-address="+host,
		"--secure-port="+port,
		"--advertise-address=192.0.2.1",
		"--cert-dir="+directory,
		"--token-auth-file="+tokenPath,
		"--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-issuer=https://localhost",
		"--service-account-key-file="+keyPath,
		"--service-account-signing-key-file="+keyPath,
	)
	roots := x509.NewCertPool()
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 256}
	server := &apiServer{
		t:      t,
		url:    "https://" + address,
		client: &http.Client{Transport: transport, Timeout: testTimeout},
	}
	server.waitUntil("the server is ready", func() error {
		certificate, err := os.ReadFile(filepath.Join(directory, "apiserver.crt"))
		roots.AppendCertsFromPEM(certificate)
		return errors.Join(err, getError(server.sendRequest("/readyz", "")))
	})
	return server
}

func (s *apiServer) waitUntil(description string, check func() error) {
	s.t.Helper()
	deadline := time.Now().Add(testTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			s.t.Fatalf("waited %v until %s: %v", testTimeout, description, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// sendRequest sends a GET, or a POST if there is a body.
func (s *apiServer) sendRequest(path, body string) ([]byte, error) {
	request := requireValue(
		http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.url+path, strings.NewReader(body)),
	)
	if body != "" {
		request.Method = http.MethodPost
	}
	request.Header.Set("Authorization", "Bearer "+apiToken)
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		return nil, fmt.Errorf("%s: %.300s", response.Status, content)
	}
	return content, err
}

func (s *apiServer) createObject(resource, name string) error {
	const format = `{"metadata": {"name": %q}, "involvedObject": {"namespace": "default"}, "data": {"key": "value"}}`
	return getError(s.sendRequest(namespacePath+resource+"?fieldValidation=Ignore", fmt.Sprintf(format, name)))
}

func (s *apiServer) listNames(resource string) (map[string]bool, error) {
	var list struct {
		Items []struct{ Metadata struct{ Name string } }
	}
	content, err := s.sendRequest(namespacePath+resource, "")
	if err == nil {
		err = json.Unmarshal(content, &list)
	}
	names := map[string]bool{}
	for _, item := range list.Items {
		names[item.Metadata.Name] = true
	}
	return names, err
}

// createAndList requires that each list has all objects whose creation was acknowledged to this writer.
func (s *apiServer) createAndList(writerIndex int, listCount *atomic.Int64, expectedListCount int64) error {
	var acknowledged []string
	for index := 0; listCount.Load() < expectedListCount && s.t.Context().Err() == nil; index++ {
		name := fmt.Sprintf("w%d-%d", writerIndex, index)
		if s.createObject("configmaps", name) == nil {
			acknowledged = append(acknowledged, name)
		}
		names, err := s.listNames("configmaps")
		if err != nil {
			continue
		}
		listCount.Add(1)
		for _, expected := range acknowledged {
			if !names[expected] {
				return fmt.Errorf("a list of %d objects lacks %s", len(names), expected)
			}
		}
	}
	return nil
}

func TestKubernetesRunsThroughNodeKill(t *testing.T) {
	binary := findProgram(t, "KUBE_APISERVER", "kube-apiserver")
	c := startCluster(t, devcluster.Config{})
	c.splitAroundNamespace()
	server := startAPIServer(t, binary, "5s", c.ListEndpoints())
	server.waitUntil("the Endpoints exist", func() error {
		return getError(server.sendRequest(namespacePath+"endpoints/kubernetes", ""))
	})
	requireNoError(t, server.createObject("events", "event"))

	const expectedListCount = 600
	var listCount atomic.Int64
	group, ctx := errgroup.WithContext(t.Context())
	for index := range writerCount {
		group.Go(func() error { return server.createAndList(index, &listCount, expectedListCount) })
	}
	for listCount.Load() < expectedListCount/3 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	requireNoError(t, c.KillNode(c.ListNodes()[0].Name))
	requireNoError(t, group.Wait())
	server.waitUntilEventHasExpired()
}

// The default namespace is in r00, which has no majority of the root.
func TestKubernetesStartsAndRunsWhileItsRegionIsCutOff(t *testing.T) {
	binary := findProgram(t, "KUBE_APISERVER", "kube-apiserver")
	c := startCluster(t, devcluster.Config{RegionCount: 3})
	requireValue(c.etcd.Put(c.ctx, "key", ""))
	requireNoError(t, c.Partition("r00"))
	server := startAPIServer(t, binary, "5s", c.ListEndpoints("r00"))
	server.waitUntil("the Endpoints exist", func() error {
		return getError(server.sendRequest(namespacePath+"endpoints/kubernetes", ""))
	})
	requireNoError(t, server.createObject("events", "event"))
	for index := range 200 {
		name := fmt.Sprint("object-", index)
		requireNoError(t, server.createObject("configmaps", name))
		if !requireValue(server.listNames("configmaps"))[name] {
			t.Fatalf("the list lacks %s", name)
		}
	}
	server.waitUntilEventHasExpired()
}

func (s *apiServer) waitUntilEventHasExpired() {
	s.waitUntil("the Event has expired", func() error {
		names, err := s.listNames("events")
		if names["event"] {
			return errors.New("it still exists")
		}
		return err
	})
}

// measureRate returns the successful calls per second of clientCount sequential clients.
func measureRate(t *testing.T, clientCount, callCount int, call func(index int) error) float64 {
	start := time.Now()
	var group errgroup.Group
	group.SetLimit(clientCount)
	for index := range callCount {
		group.Go(func() error { return call(index) })
	}
	requireNoError(t, group.Wait())
	return float64(callCount) / time.Since(start).Seconds()
}

func (s *apiServer) logRates() {
	createObjects := func(resource string, clientCount, objectCount int) float64 {
		return measureRate(s.t, clientCount, objectCount, func(index int) error {
			return s.createObject(resource, fmt.Sprintf("c%d-%d", clientCount, index))
		})
	}
	sequentialRate := createObjects("configmaps", 1, 500)
	listRate := measureRate(
		s.t,
		64,
		1500,
		func(int) error { return getError(s.sendRequest(namespacePath+"configmaps", "")) },
	)
	s.t.Logf("per second: %.0f sequential creates, %.0f lists, %.0f creates, %.0f Events",
		sequentialRate, listRate, createObjects("configmaps", 64, 15_000), createObjects("events", 64, 15_000))
}

// The subtest of Cutline is parallel, so it starts after that of etcd.
func TestKubernetesRates(t *testing.T) {
	if !*comparesKubernetesRates {
		t.Skip("needs -kubernetes-rates")
	}
	binary := findProgram(t, "KUBE_APISERVER", "kube-apiserver")
	t.Run("etcd", func(t *testing.T) {
		startAPIServer(t, binary, "1h", startEtcd(t, etcdPath, 3)).logRates()
	})
	t.Run("cutline", func(t *testing.T) {
		startAPIServer(t, binary, "1h", startCluster(t, devcluster.Config{}).ListEndpoints()).logRates()
	})
}
