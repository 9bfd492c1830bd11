package grpcapi

import (
	"net"
	"testing"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// unboundCall describes a call for checkCluster. No connection is opened to remoteHost.
type unboundCall struct {
	remoteHost, method, certificateCluster, header string
}

func (call unboundCall) checkCluster(t *testing.T) error {
	f := startGuardedServer(t, &fakeBackend{})
	checkSuccess(t, f.authority.SetClusterID(certificates.Identity{Role: certificates.RoleClient, Name: "service"}, call.certificateCluster))
	caller, err := f.guard.OpenCaller(t.Context(), f.authority.IssueState(certificates.RoleClient, "service"))
	checkSuccess(t, err)
	ctx := peer.NewContext(t.Context(), &peer.Peer{
		Addr: &net.TCPAddr{IP: net.ParseIP(call.remoteHost), Port: 1}, AuthInfo: callerInfo{caller: caller},
	})
	if call.header != "" {
		ctx = metadata.NewIncomingContext(ctx, metadata.Pairs(cutlinev1.ClusterIDHeader, call.header))
	}
	return f.checkCluster(ctx, call.method)
}

func TestCallFromOutsideLoopbackMustNameItsCluster(t *testing.T) {
	const remoteHost, put = "192.0.2.1", etcdpb.KV_Put_FullMethodName
	for call, isAccepted := range map[unboundCall]bool{
		{remoteHost: remoteHost, method: put}:                                           false,
		{remoteHost: "2001:db8::1", method: cutlinev1.Store_Stream_FullMethodName}:      false,
		{remoteHost: remoteHost, method: put, header: "other"}:                          false,
		{remoteHost: remoteHost, method: put, header: fakeClusterID}:                    true,
		{remoteHost: remoteHost, method: put, certificateCluster: "cluster"}:            true,
		{remoteHost: remoteHost, method: cutlinev1.Cluster_DescribeNode_FullMethodName}: true,
		{remoteHost: "127.0.0.1", method: put}:                                          true,
	} {
		if err := call.checkCluster(t); (err == nil) != isAccepted {
			t.Errorf("the call %+v has the error %v; expected acceptance: %t", call, err, isAccepted)
		}
	}
}
