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

// sendIncompleteMessages sends all but the last byte of the largest message in each of incompleteCallCount calls.
// It returns nil if the server has accepted all of them on one connection.
func sendIncompleteMessages(t *testing.T, address string, config *tls.Config) error {
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	connection, err := transport.NewClientConn(t.Context(), "https", address)
	checkSuccess(t, err)
	defer func() { _ = connection.Close() }()
	message := binary.BigEndian.AppendUint32([]byte{0}, cutlinev1.MaxMessageBytes)
	message = append(message, make([]byte, cutlinev1.MaxMessageBytes-1)...)
	for range incompleteCallCount {
		body, writer := io.Pipe()
		defer func() { _ = writer.Close() }()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+address+cutlinev1.Store_Get_FullMethodName, body)
		checkSuccess(t, err)
		request.Header.Set("Content-Type", "application/grpc")
		go func() {
			response, err := connection.RoundTrip(request)
			if err == nil {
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
	if sendIncompleteMessages(t, f.address, config) == nil {
		t.Fatalf("the server buffers %d messages of a principal without a grant", incompleteCallCount)
	}
}

// No budget covers the messages that gRPC is still receiving from a principal with a grant.
func TestKnownBugIncompleteMessagesHaveNoTotalLimit(t *testing.T) {
	f := startGuardedServer(t, &fakeBackend{})
	f.updateAccess(&cutlinev1.UpdateAccessRequest{Limits: []*cutlinev1.RateLimit{{Principal: "service", Rate: 1}}})
	config := f.authority.IssueStore(certificates.RoleClient, "service").NewClientConfig(f.address, "", "h2")
	if err := sendIncompleteMessages(t, f.address, config); err != nil {
		t.Fatalf("the server now refuses the messages (%v); replace this test", err)
	}
}
