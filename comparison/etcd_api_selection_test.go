package main

import (
	"context"
	"net"
	"strings"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// connectByHostName returns a client whose endpoints select the namespace with name. Its dialer replaces DNS.
func (c *testCluster) connectByHostName(name string) *clientv3.Client {
	dialLoopback := func(ctx context.Context, address string) (net.Conn, error) {
		_, port, _ := strings.Cut(address, ":")
		return new(net.Dialer).DialContext(ctx, "tcp", "127.0.0.1:"+port)
	}
	config := clientv3.Config{Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithContextDialer(dialLoopback)}}
	for _, endpoint := range c.ListEndpoints() {
		config.Endpoints = append(config.Endpoints, strings.Replace(endpoint, "127.0.0.1", name+".cutline-ns.localhost", 1))
	}
	if files := c.GetAdminFiles(); files.IsSet() {
		info := transport.TLSInfo{TrustedCAFile: files.CAFile, CertFile: files.CertFile, KeyFile: files.KeyFile}
		config.TLS = requireValue(info.ClientConfig())
	}
	connected := requireValue(clientv3.New(config))
	c.t.Cleanup(func() { _ = connected.Close() })
	return connected
}

func TestEndpointsOfEtcdClientSelectNamespace(t *testing.T) {
	for name, usesTLS := range map[string]bool{"plain": false, "tls": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Config{UsesTLS: usesTLS})
			requireValue(c.native.CreateNamespace(c.ctx, "acme", client.NamespaceSettings{}))
			acme := c.connectByHostName("acme")
			// The client takes its endpoints in turn, before and after it has replaced them by those of MemberList.
			for range 2 {
				for range 6 {
					requireValue(acme.Put(c.ctx, "key", "value"))
				}
				requireNoError(t, acme.Sync(c.ctx))
			}
			if rows := requireValue(acme.Get(c.ctx, "key")).Kvs; len(rows) != 1 || rows[0].Version != 12 {
				t.Errorf("the namespace has the rows %v; expected version 12", rows)
			}

			absent := c.connectByHostName("absent")
			if err := getError(absent.Put(c.ctx, "key", "value")); status.Code(err) != codes.NotFound {
				t.Errorf("a put to an unknown namespace ended with %v", err)
			}
			if response := <-absent.Watch(c.ctx, "key"); response.Err() == nil || c.ctx.Err() != nil {
				t.Errorf("a watch of an unknown namespace ended with %+v", response)
			}
			if rows := requireValue(c.etcd.Get(c.ctx, "key")).Kvs; len(rows) != 0 {
				t.Errorf("the default namespace has the rows %v", rows)
			}
		})
	}
}
