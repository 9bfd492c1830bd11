package main

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

var (
	bytesPattern       = regexp.MustCompile(`<[^>]*>`)
	acquisitionPattern = regexp.MustCompile(`\.acquisition-[0-9a-f]{16}$`)
)

// postJSON replaces each <TEXT> in body by that text as a base64 string.
func postJSON(ctx context.Context, endpoint, path, body string) (*http.Response, error) {
	body = bytesPattern.ReplaceAllStringFunc(body, func(match string) string {
		return `"` + base64.StdEncoding.EncodeToString([]byte(match[1:len(match)-1])) + `"`
	})
	request := requireValue(http.NewRequestWithContext(ctx, "POST", "http://"+endpoint+path, strings.NewReader(body)))
	return http.DefaultClient.Do(request)
}

// removeIdentities removes the fields in which any two clusters differ.
func removeIdentities(value any) {
	fields, _ := value.(map[string]any)
	for name, field := range fields {
		if name == "cluster_id" || name == "member_id" || name == "raft_term" {
			delete(fields, name)
		}
		removeIdentities(field)
	}
}

// readMessages returns the status code and the first messageCount messages of a response.
func readMessages(t *testing.T, endpoint, path, body string, messageCount int) []any {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	response, err := postJSON(ctx, endpoint, path, body)
	requireNoError(t, err)
	defer response.Body.Close() //nolint:errcheck // It is only read.
	messages := []any{response.StatusCode}
	for decoder := json.NewDecoder(response.Body); len(messages) <= messageCount; {
		var message any
		requireNoError(t, decoder.Decode(&message))
		removeIdentities(message)
		messages = append(messages, message)
	}
	return messages
}

func TestEtcdGatewayMatchesEtcd(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	reference := startEtcd(t, etcdPath, 1)[0]
	requireValue(connectEtcdClient(t, c.GetAdminFiles(), reference).Get(c.ctx, "ready"))
	const leader = `{"name": <e>, "key": <e/7>, "rev": 8, "lease": 7}`
	lockCount := 0
	for _, step := range []struct {
		path, body   string
		messageCount int
	}{
		{"/v3/lease/grant", `{"ID": 7, "TTL": 600}`, 1},
		{"/v3/kv/put", `{"key": <a>, "value": <1>, "lease": "7", "unknown": null}`, 1},
		{"/v3/kv/put", `{"key": <a>, "value": <2>, "prev_kv": true}`, 1},
		{"/v3/kv/put", `{"key": <a>, "lease": 8}`, 1},
		{"/v3/kv/put", `{}`, 1},
		{"/v3/kv/put", `{"key"`, 1},
		{"/v3/kv/txn", `{"compare": [{"key": <b>, "target": "CREATE"}], "success": [{"request_put": {"key": <b>}}]}`, 1},
		{"/v3/kv/range", `{"key": <a>, "range_end": <z>, "limit": 1}`, 1},
		{"/v3/kv/range", `{"key": <a>, "revision": 99}`, 1},
		{"/v3/watch", `{"create_request": {"key": <b>, "start_revision": 1}}`, 2},
		{"/v3/lease/keepalive", `{"ID": 7} {"ID": 8}`, 2},
		{"/v3/lock/lock", `{"name": <l>, "lease": 7}`, 1},
		{"/v3/lock/lock", `{"name": <l>, "lease": 7}`, 1},
		{"/v3/lock/unlock", `{"key": <l/7>}`, 1},
		{"/v3/election/leader", `{"name": <e>}`, 1},
		{"/v3/election/campaign", `{"name": <e>, "lease": 7, "value": <first>}`, 1},
		{"/v3/election/proclaim", `{"leader": ` + leader + `, "value": <second>}`, 1},
		{"/v3/election/proclaim", `{}`, 1},
		{"/v3/election/leader", `{"name": <e>}`, 1},
		{"/v3/election/observe", `{"name": <e>}`, 1},
		{"/v3/election/resign", `{"leader": ` + leader + `}`, 1},
		{"/v3/election/proclaim", `{"leader": ` + leader + `, "value": <third>}`, 1},
		{"/v3/kv/deleterange", `{"key": <a>, "prev_kv": true}`, 1},
		{"/v3/kv/compaction", `{"revision": 4}`, 1},
		{"/v3/kv/range", `{"key": <a>, "revision": 2}`, 1},
		{"/v3/kv/lease/revoke", `{"ID": 7}`, 1},
		{"/v3/lease/leases", ``, 1},
		{"/v3/unknown", `{}`, 1},
	} {
		expected := readMessages(t, reference, step.path, step.body, step.messageCount)
		actual := readMessages(t, c.ListEndpoints()[0], step.path, step.body, step.messageCount)
		if step.path == "/v3/lock/lock" {
			// The key also names its acquisition.
			response := actual[1].(map[string]any)
			key := requireValue(base64.StdEncoding.DecodeString(response["key"].(string)))
			response["key"] = base64.StdEncoding.EncodeToString(acquisitionPattern.ReplaceAll(key, nil))
			// A repeated call also puts that key again, which takes one revision.
			if lockCount++; lockCount == 2 {
				readMessages(t, reference, "/v3/kv/put", `{"key": <l/7>, "lease": 7}`, 1)
			}
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s %s returned %v; expected %v", step.path, step.body, actual, expected)
		}
	}
	for body, path := range map[string]string{
		``:                               "/v3/watch",
		`{"create_request": {"key": 5}}`: "/v3/watch",
		strings.Repeat(" ", 4<<20+1):     "/v3/kv/put",
	} {
		if messages := readMessages(t, c.ListEndpoints()[0], path, body, 1); messages[0] != http.StatusBadRequest {
			t.Errorf("%s with an invalid body returned %v", path, messages)
		}
	}
}

// callUntilSuccess repeats a call on one endpoint after the other, as a client does after a timeout.
func (c *testCluster) callUntilSuccess(endpoints []string, firstIndex int, path, body string) {
	for index := firstIndex; c.ctx.Err() == nil; index++ {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		response, err := postJSON(ctx, endpoints[index%len(endpoints)], path, body)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
		}
		if cancel(); err == nil && response.StatusCode == http.StatusOK {
			return
		}
	}
}

func TestEtcdLockServiceExcludesThroughFaults(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	endpoints := c.ListEndpoints()
	var ownerCount, acquisitionCount atomic.Int64
	var isFinished atomic.Bool
	var contenders sync.WaitGroup
	defer contenders.Wait()
	defer isFinished.Store(true)
	for index := range 6 {
		contenders.Go(func() {
			for !isFinished.Load() && c.ctx.Err() == nil {
				ctx, cancel := context.WithTimeout(c.ctx, time.Second)
				lease, err := c.etcd.Grant(clientv3.WithRequireLeader(ctx), 600)
				if cancel(); err != nil {
					continue
				}
				c.callUntilSuccess(endpoints, index, "/v3/lock/lock", fmt.Sprintf(`{"name": <l>, "lease": "%d"}`, lease.ID))
				if count := ownerCount.Add(1); count != 1 {
					t.Errorf("the lock has %d owners", count)
				}
				time.Sleep(5 * time.Millisecond)
				ownerCount.Add(-1)
				acquisitionCount.Add(1)
				c.callUntilSuccess(endpoints, index, "/v3/lock/unlock", fmt.Sprintf(`{"key": <l/%x>}`, lease.ID))
			}
		})
	}
	for _, changeNode := range []func(string) error{c.PauseNode, c.ResumeNode, c.KillNode, c.RestartNode, nil} {
		expectedCount := acquisitionCount.Load() + 12
		requireNoError(t, waitUntil(c.ctx, func() bool { return acquisitionCount.Load() >= expectedCount }))
		if changeNode != nil {
			requireNoError(t, changeNode("r00-n0"))
		}
	}
}
