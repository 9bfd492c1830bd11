package socket

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"testing/synctest"
)

func TestHandshakeHoldsItsSlotOnlyWhileItComputes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := NewHandshakeLimit(1)
		started := make(chan struct{}, 2)
		resumptions := make(chan struct{})
		defer close(resumptions)
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			started <- struct{}{}
			<-resumptions
			return nil, errors.New("the test ends the handshake")
		}}
		for _, isSilent := range []bool{true, false, false} {
			client, server := net.Pipe()
			t.Cleanup(func() { _ = client.Close() })
			go func() { _, _ = limit.StartTLS(t.Context(), server, tls.Server, config) }()
			if !isSilent {
				go func() { _, _ = StartTLS(t.Context(), client, tls.Client, &tls.Config{ServerName: "n1"}) }()
			}
			synctest.Wait()
		}
		for expectedCount := 1; expectedCount <= 2; expectedCount++ {
			if len(started) != expectedCount {
				t.Fatalf("%d handshakes have begun to compute; expected %d", len(started), expectedCount)
			}
			resumptions <- struct{}{}
			synctest.Wait()
		}
		if len(limit) != 0 {
			t.Fatalf("failed handshakes hold %d slots; expected 0", len(limit))
		}
	})
}
