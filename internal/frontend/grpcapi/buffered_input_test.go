package grpcapi

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net/http"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// incompleteCallCount calls exceed access.MaxUngrantedInputBytes by more than the buffers of a connection.
const incompleteCallCount = 2 * access.MaxUngrantedInputBytes / cutlinev1.MaxMessageBytes

// sendIncompleteMessages sends all but the last byte of the largest message in each of callCount calls of method.
// It returns nil if the server has accepted all of them on one connection, which stays open until the end of t.
func sendIncompleteMessages(t *testing.T, address string, config *tls.Config, method string, callCount int) error {
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	connection, err := transport.NewClientConn(t.Context(), "https", address)
	checkSuccess(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	message := binary.BigEndian.AppendUint32([]byte{0}, cutlinev1.MaxMessageBytes)
	message = append(message, make([]byte, cutlinev1.MaxMessageBytes-1)...)
	for range callCount {
		body, writer := io.Pipe()
		t.Cleanup(func() { _ = writer.Close() })
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+method, body)
		checkSuccess(t, err)
		request.Header.Set("Content-Type", "application/grpc")
		go func() {
			response, err := connection.RoundTrip(request)
			if err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				err = response.Body.Close()
			}
			_ = body.CloseWithError(err)
		}()
		if _, err := writer.Write(message); err != nil {
			return err
		}
	}
	return nil
}

func TestInputWithoutGrantIsBounded(t *testing.T) {
	f := startGuardedServer(t, &fakeBackend{})
	config := f.authority.IssueStore(certificates.RoleClient, "unknown").NewClientConfig(f.address, "", "h2")
	if sendIncompleteMessages(t, f.address, config, cutlinev1.Store_Get_FullMethodName, incompleteCallCount) == nil {
		t.Fatalf("the server buffers %d messages of a principal without a grant", incompleteCallCount)
	}
}
