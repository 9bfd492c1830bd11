package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

type admittedKey struct{}

// markAdmitted returns the context for the later steps of a call whose first step has passed the rate limit.
func markAdmitted(ctx context.Context) context.Context {
	return context.WithValue(ctx, admittedKey{}, true)
}

// IsAdmitted reports whether a Backend must delay the step of ctx at the rate limit, instead of refusing it.
// Otherwise the earlier steps of a call could exhaust the limit in each attempt.
func IsAdmitted(ctx context.Context) bool { return ctx.Value(admittedKey{}) != nil }

// IsResumableStream reports whether clients reopen the streams of method after a failover. The rate limit delays
// those, because after a refusal clientv3 would end the watches that were already admitted.
func IsResumableStream(method string) bool {
	return method == pb.Watch_Watch_FullMethodName || method == pb.Lease_LeaseKeepAlive_FullMethodName
}
