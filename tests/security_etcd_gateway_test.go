package tests

import (
	"io"
	"net/http"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestEtcdGatewayNeedsGrants(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	prefixes := map[string]string{}
	for _, name := range []string{"default", "readable", "foreign"} {
		if name != "default" {
			c.runCommand("namespace", "create", name).requireExitCode(t, 0)
		}
		found, err := c.client.GetNamespace(t.Context(), name)
		requireNoError(t, err)
		prefixes[name] = string(found.Prefix)
	}
	service := c.newPrincipal("service", c.ListEndpoints(), prefixes["default"], "write", prefixes["readable"], "read")
	transport := &http.Transport{TLSClientConfig: loadClientConfig(t, service.files)}
	defer transport.CloseIdleConnections()
	newRequest := func(path, namespace string) *http.Request {
		const body = `{"key": "YQ==", "name": "YQ==", "create_request": {"key": "YQ=="}}`
		url := "https://" + c.ListEndpoints()[0] + path
		request, err := http.NewRequestWithContext(newContext(t, waitTimeout), "POST", url, strings.NewReader(body))
		requireNoError(t, err)
		request.Host = namespace + "." + cutlinev1.NamespaceHostLabel + ".localhost"
		return request
	}
	requireStatus := func(request *http.Request, expected int) {
		t.Helper()
		response, err := transport.RoundTrip(request)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		requireEqual(t, "the status of "+request.Host+request.URL.Path+" "+string(body), response.StatusCode, expected)
	}
	for _, path := range []string{"/v3/lock/lock", "/v3/election/campaign", "/v3/lease/keepalive", "/v3/kv/put"} {
		requireStatus(newRequest(path, "readable"), http.StatusForbidden)
	}
	for _, path := range []string{"/v3/kv/range", "/v3/watch", "/v3/election/leader", "/v3/election/observe"} {
		requireStatus(newRequest(path, "foreign"), http.StatusForbidden)
	}
	requireStatus(newRequest("/v3/kv/range", "readable"), http.StatusOK)
	requireStatus(newRequest("/v3/kv/range", "absent"), http.StatusForbidden)
	requireStatus(newRequest("/v3/lock/lock", "default"), http.StatusOK)
	requireStatus(newRequest("/v3/kv/put", "default"), http.StatusOK)
	written := c.runCommand("history", prefixes["default"]+"keys/a").parseObject(t)
	requireEqual(t, "the principal", getField[string](t, written, "principal"), "service")
	for _, header := range []string{cutlinev1.NamespaceHeader, "Origin"} {
		request := newRequest("/v3/kv/range", "")
		request.Host = ""
		request.Header.Set(header, "foreign")
		requireStatus(request, http.StatusForbidden)
	}

	anonymous := transport.Clone()
	anonymous.TLSClientConfig.Certificates = nil
	anonymous.TLSClientConfig.GetClientCertificate = nil
	if response, err := anonymous.RoundTrip(newRequest("/v3/kv/range", "default")); err == nil {
		requireNoError(t, response.Body.Close())
		t.Errorf("a client without a certificate got the status %d", response.StatusCode)
	}

	watch, err := transport.RoundTrip(newRequest("/v3/watch", "default"))
	requireNoError(t, err)
	defer func() { requireNoError(t, watch.Body.Close()) }()
	c.changeAccess("grant", "delete", "service", prefixes["default"])
	requireStatus(newRequest("/v3/kv/put", "default"), http.StatusForbidden)
	c.openAsAdministrator("default").putValue("a", "secret")
	messages, err := io.ReadAll(watch.Body)
	requireNoError(t, err)
	if text := string(messages); strings.Contains(text, "events") || !strings.Contains(text, "permission denied") {
		t.Errorf("after the revocation, the watch has the messages %s", text)
	}
	// Only a reader of all namespaces learns that one is absent.
	c.changeAccess("grant", "set", "service", cutlinev1.NamespaceKeyPrefix, "read")
	requireStatus(newRequest("/v3/kv/range", "absent"), http.StatusNotFound)
}

func TestEtcdGatewayChargesInvalidJSONToRateLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	service := c.newPrincipal("service", c.ListEndpoints(), "", "write")
	c.changeAccess("limit", "set", "service", "1")
	transport := &http.Transport{TLSClientConfig: loadClientConfig(t, service.files)}
	defer transport.CloseIdleConnections()
	httpClient := &http.Client{Transport: transport, Timeout: waitTimeout}
	sendPut := func(body string) (statusCode int) {
		response, err := httpClient.Post("https://"+c.ListEndpoints()[0]+"/v3/kv/put", "", strings.NewReader(body))
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		return response.StatusCode
	}
	// Its 1,024 units outlast the test.
	truncated := `{"key": "` + strings.Repeat("A", 1<<20)
	requireEqual(t, "the status within the limit", sendPut(truncated), http.StatusBadRequest)
	requireEqual(t, "the status of invalid JSON above the limit", sendPut("{"), http.StatusTooManyRequests)
	requireEqual(t, "the status of a put above the limit", sendPut(`{"key": "YQ=="}`), http.StatusTooManyRequests)
	if logs := c.FormatLogTails(); strings.Contains(logs, "Content-Type") {
		t.Errorf("a node has logged the empty Content-Type of a request:\n%s", logs)
	}
}
