package etcdhttp

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/muralto/cutline/internal/flow"
)

// fakeChannel passes the context of each unary call to handleCall.
type fakeChannel struct {
	grpc.ClientConnInterface
	handleCall func(context.Context)
}

func (c fakeChannel) Invoke(ctx context.Context, _ string, _, _ any, _ ...grpc.CallOption) error {
	c.handleCall(ctx)
	return nil
}

// serveRequest returns the status code of the response.
func serveRequest(request *http.Request, budget *flow.Account, handleCall func(context.Context)) int {
	connection := &Connection{Channel: fakeChannel{handleCall: handleCall}, Input: budget.OpenShare(nil)}
	recorder := httptest.NewRecorder()
	NewHandler().ServeHTTP(recorder, request.WithContext(AttachConnection(request.Context(), connection)))
	return recorder.Code
}

func TestUnusableHeaderIsRefused(t *testing.T) {
	for _, name := range []string{"cutline-namespace", "Grpc-Metadata-Cutline-Namespace", "cutline-cluster-id"} {
		for path, method := range map[string]string{"/v3/kv/put": http.MethodPost, "/health": http.MethodGet} {
			request := httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader("{}"))
			request.Header.Set(name, "staging\u00a0")
			code := serveRequest(request, flow.NewAccount(flow.MaxClientBytes), func(context.Context) { t.Errorf("%s with %s has become a call", path, name) })
			if code != http.StatusBadRequest {
				t.Errorf("%s with an invalid header %s has status %d", path, name, code)
			}
		}
	}
}

func TestOnlyUsedHeadersAreForwarded(t *testing.T) {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v3/kv/put", strings.NewReader("{}"))
	for _, name := range []string{"cutline-namespace", "Grpc-Metadata-hasleader", "Grpc-Metadata-Label"} {
		request.Header.Set(name, "value")
	}
	var forwarded metadata.MD
	serveRequest(request, flow.NewAccount(flow.MaxClientBytes), func(ctx context.Context) { forwarded, _ = metadata.FromOutgoingContext(ctx) })
	if forwarded["cutline-namespace"] == nil || forwarded["hasleader"] == nil || forwarded["label"] != nil {
		t.Errorf("the call has the metadata %v", forwarded)
	}
}

func TestDecodedElementsCountAgainstInputBudget(t *testing.T) {
	for objectCount, expected := range map[int]int{1000: http.StatusOK, maxObjectCount: http.StatusBadRequest} {
		body := `{"compare":[{}` + strings.Repeat(",{}", objectCount-1) + "]}"
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v3/kv/txn", strings.NewReader(body))
		budget := flow.NewAccount(flow.MaxClientBytes)
		code := serveRequest(request, budget, func(context.Context) {
			if heldBytes := budget.GetHeldBytes(); heldBytes < int64(objectCount*objectBytes) {
				t.Errorf("the call with %d objects holds %d bytes", objectCount, heldBytes)
			}
		})
		if code != expected || budget.GetHeldBytes() != 0 {
			t.Errorf("the request with %d objects has status %d, and leaves %d bytes", objectCount, code, budget.GetHeldBytes())
		}
	}
}
