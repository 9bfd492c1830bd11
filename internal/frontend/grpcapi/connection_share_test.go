package grpcapi

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/network/connlimit"
	"github.com/muralto/cutline/internal/platform/certificates"
)

func TestOnePrincipalCannotTakeAllConnections(t *testing.T) {
	const limit, expectedShare = 16, 14
	f := startGuardedServer(t, &fakeBackend{})
	limiter := &connlimit.Limiter{GetLimit: func() int { return limit }, OnDrop: func() {}}
	listener, err := limiter.Listen("127.0.0.1:0")
	checkSuccess(t, err)
	go func() { _ = f.Serve(listener) }()
	// openConnection returns nil unless the server sends its HTTP/2 settings.
	openConnection := func(name string) *tls.Conn {
		config := f.authority.IssueStore(certificates.RoleClient, name).NewClientConfig(f.address, "", "h2")
		connection, err := tls.Dial("tcp", listener.Addr().String(), config)
		if err != nil {
			return nil
		}
		t.Cleanup(func() { _ = connection.Close() })
		checkSuccess(t, connection.SetDeadline(time.Now().Add(longTimeout)))
		if _, err := connection.Read(make([]byte, 1)); err != nil {
			return nil
		}
		return connection
	}
	var held []*tls.Conn
	for connection := openConnection("first"); connection != nil; connection = openConnection("first") {
		held = append(held, connection)
	}
	if len(held) != expectedShare || openConnection("second") == nil {
		t.Fatalf("the first principal holds %d connections, or the second was refused; expected %d", len(held), expectedShare)
	}
	for _, connection := range held {
		_ = connection.Close()
	}
	for deadline := time.Now().Add(longTimeout); openConnection("first") == nil; {
		if time.Now().After(deadline) {
			t.Fatal("closed connections still count against the share")
		}
	}
}
