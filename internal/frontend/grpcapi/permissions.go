package grpcapi

import (
	"context"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	reflectionv1alpha "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/etcdapi/v3electionpb"
	"github.com/muralto/cutline/internal/frontend/etcdapi/v3lockpb"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/root/state"
)

// permissions holds what each method requires under TLS. A method without a row is denied to
// everyone, and fails TestEveryMethodIsGuarded. docs/security.md summarizes the table.
var permissions = map[string]permission{
	cutlinev1.Store_Get_FullMethodName:       requireKey(access.Read, (*cutlinev1.GetRequest).GetKey),
	cutlinev1.Store_Put_FullMethodName:       perOperation,
	cutlinev1.Store_Delete_FullMethodName:    perOperation,
	cutlinev1.Store_Increment_FullMethodName: perOperation,
	cutlinev1.Store_Txn_FullMethodName:       perOperation,
	cutlinev1.Store_List_FullMethodName:      perOperation,
	cutlinev1.Store_Batch_FullMethodName:     perOperation,
	cutlinev1.Store_Stream_FullMethodName:    {check: allowCertificate, isUnmetered: true},

	cutlinev1.Store_Scan_FullMethodName:   pagedRead,
	cutlinev1.Store_Digest_FullMethodName: pagedRead,

	cutlinev1.Ranges_ListRange_FullMethodName:  requireRange(access.Read, (*cutlinev1.ListRangeRequest).GetRange),
	cutlinev1.Ranges_ScanRange_FullMethodName:  pagedRead,
	cutlinev1.Ranges_CountRange_FullMethodName: pagedRead,
	cutlinev1.Ranges_Diff_FullMethodName:       pagedRead,
	// Each write of a revert is also checked and charged as an operation.
	cutlinev1.Ranges_Revert_FullMethodName: {check: require(checkRevert).check, chargesResponses: true},

	cutlinev1.Store_GetCut_FullMethodName:    require(checkGetCut).addFilter(filterCut),
	cutlinev1.Store_WatchCuts_FullMethodName: {check: anyGrant.check, filter: filterCut, usesSpareUnits: true},

	cutlinev1.Store_CreatePin_FullMethodName:         require(checkCreatePin).markEffect(),
	cutlinev1.Store_ListPins_FullMethodName:          anyGrant.addFilter(filterPins),
	cutlinev1.Store_DeletePin_FullMethodName:         require(checkDeletePin).markEffect(),
	cutlinev1.Store_RenewPin_FullMethodName:          require(checkRenewPin).markEffect().markRenewal(),
	cutlinev1.Store_CreatePinSchedule_FullMethodName: requireRange(access.Admin, (*cutlinev1.PinSchedule).GetRange).markEffect(),
	cutlinev1.Store_ListPinSchedules_FullMethodName:  anyGrant.addFilter(filterResponse(hidePinSchedules)),
	cutlinev1.Store_DeletePinSchedule_FullMethodName: require(checkDeletePinSchedule).markEffect(),

	// The cell of a lease checks its owner.
	cutlinev1.Leases_GrantLease_FullMethodName:  anyWriteGrant.markEffect(),
	cutlinev1.Leases_RenewLeases_FullMethodName: anyWriteGrant.markEffect().markRenewal(),
	cutlinev1.Leases_RevokeLease_FullMethodName: anyWriteGrant.markEffect(),
	cutlinev1.Leases_GetLease_FullMethodName:    anyGrant,
	cutlinev1.Leases_ListLeases_FullMethodName:  anyGrant,

	// Its heartbeats and its turn are free.
	cutlinev1.Leases_QueueForLock_FullMethodName: {
		check: requireKey(access.Write, (*cutlinev1.QueueForLockRequest).GetKey).check, chargesResponses: true,
	},

	cutlinev1.Feed_Changes_FullMethodName: requireRange(access.Read, (*cutlinev1.ChangesRequest).GetRange).markFeed(),
	cutlinev1.Feed_History_FullMethodName: requireKey(access.Read, (*cutlinev1.HistoryRequest).GetKey).markFeed(),
	// The handler checks the range of each watch, at its start and before each update.
	cutlinev1.Feed_Watch_FullMethodName: anyGrant.markFeed(),

	cutlinev1.Bulk_WriteRows_FullMethodName:      perOperation,
	cutlinev1.Bulk_ListBoundaries_FullMethodName: anyGrant.addFilter(filterResponse(hideBoundaries)),
	cutlinev1.Bulk_ListRoutes_FullMethodName:     anyGrant.addFilter(filterResponse(hideRoutes)),
	cutlinev1.Bulk_GetSettings_FullMethodName:    anyGrant.addFilter(filterResponse(hideSettings)),
	cutlinev1.Bulk_LocateCells_FullMethodName:    requireRange(access.Read, (*cutlinev1.LocateCellsRequest).GetRange),
	cutlinev1.Bulk_GetKeyLease_FullMethodName:    requireKey(access.Read, (*cutlinev1.GetKeyLeaseRequest).GetKey),
	cutlinev1.Bulk_RestoreLease_FullMethodName:   require(checkRestoreLease).markEffect(),
	cutlinev1.Bulk_GetRestore_FullMethodName:     anyGrant,
	cutlinev1.Bulk_UpdateRestore_FullMethodName:  require(checkUpdateRestore).markEffect(),

	cutlinev1.Placement_SetRule_FullMethodName:    requirePrefix(access.Admin, (*cutlinev1.SetRuleRequest).GetPrefix).markEffect(),
	cutlinev1.Placement_DeleteRule_FullMethodName: requirePrefix(access.Admin, (*cutlinev1.DeleteRuleRequest).GetPrefix).markEffect(),
	// Each cell costs the whole cluster CPU and memory for good.
	cutlinev1.Placement_MergeCell_FullMethodName:        requireAllKeys(access.Admin).markEffect(),
	cutlinev1.Placement_SplitCell_FullMethodName:        requireAllKeys(access.Admin).markEffect(),
	cutlinev1.Placement_DecommissionNode_FullMethodName: requireAllKeys(access.Admin).markEffect(),
	cutlinev1.Placement_Recover_FullMethodName:          requireAllKeys(access.Admin).markEffect(),
	cutlinev1.Placement_CheckStop_FullMethodName:        requireAllKeys(access.Read),
	cutlinev1.Placement_ListRules_FullMethodName:        anyGrant.addFilter(filterResponse(hideRules)),

	cutlinev1.Access_UpdateAccess_FullMethodName: require(checkUpdateAccess).markEffect(),
	cutlinev1.Access_ListAccess_FullMethodName:   anyGrant,

	cutlinev1.Access_ConfirmNodeStopped_FullMethodName: requireAllKeys(access.Admin).markEffect(),

	cutlinev1.Namespaces_CreateNamespace_FullMethodName: requireAllKeys(access.Admin).markEffect(),
	cutlinev1.Namespaces_LoadNamespace_FullMethodName:   requireAllKeys(access.Admin).markEffect(),
	cutlinev1.Namespaces_DeleteNamespace_FullMethodName: requireAllKeys(access.Admin).markEffect(),
	// The handler omits the namespaces that the caller may not read.
	cutlinev1.Namespaces_ListNamespaces_FullMethodName: anyGrant,

	cutlinev1.Diagnostics_ListAuditRecords_FullMethodName: require(checkListAuditRecords),
	cutlinev1.Diagnostics_GetTopLoad_FullMethodName:       require(checkOperationQuery),
	cutlinev1.Diagnostics_ListSlowRequests_FullMethodName: require(checkOperationQuery),

	cutlinev1.Cluster_GetStatus_FullMethodName:    requireAllKeys(access.Read),
	cutlinev1.Cluster_DescribeNode_FullMethodName: require(checkDescribeNode),
	cutlinev1.Cluster_Bootstrap_FullMethodName:    requireAllKeys(access.Admin).markEffect(),
	cutlinev1.Cluster_Join_FullMethodName:         require(checkJoin).markEffect(),

	cutlinev1.Cluster_SetArchive_FullMethodName:        requireAllKeys(access.Admin).markEffect(),
	cutlinev1.Cluster_ListArchives_FullMethodName:      requireAllKeys(access.Admin),
	cutlinev1.Cluster_FinalizeUpgrade_FullMethodName:   requireAllKeys(access.Admin).markEffect(),
	cutlinev1.Cluster_ExchangeAddresses_FullMethodName: {check: checkExchangeAddresses, isUnmetered: true},

	// Package etcdapi checks the grant on the namespace of each call.
	etcdpb.Lease_LeaseGrant_FullMethodName:      perEtcdOperation,
	etcdpb.Lease_LeaseKeepAlive_FullMethodName:  anyWriteGrant.markRenewal(),
	etcdpb.Lease_LeaseRevoke_FullMethodName:     perEtcdOperation,
	etcdpb.Lease_LeaseTimeToLive_FullMethodName: perEtcdRead,
	etcdpb.Lease_LeaseLeases_FullMethodName:     perEtcdRead,
	etcdpb.KV_Range_FullMethodName:              perEtcdOperation,
	etcdpb.KV_RangeStream_FullMethodName:        perEtcdOperation,
	etcdpb.KV_Put_FullMethodName:                perEtcdOperation,
	etcdpb.KV_DeleteRange_FullMethodName:        perEtcdOperation,
	etcdpb.KV_Txn_FullMethodName:                perEtcdOperation,
	etcdpb.KV_Compact_FullMethodName:            perEtcdOperation,
	etcdpb.Watch_Watch_FullMethodName:           anyGrant,
	etcdpb.Cluster_MemberList_FullMethodName:    perEtcdRead,
	etcdpb.Maintenance_Status_FullMethodName:    perEtcdRead,
	etcdpb.Maintenance_Alarm_FullMethodName:     perEtcdRead,

	v3lockpb.Lock_Lock_FullMethodName:             perEtcdOperation,
	v3lockpb.Lock_Unlock_FullMethodName:           perEtcdOperation,
	v3electionpb.Election_Campaign_FullMethodName: perEtcdOperation,
	v3electionpb.Election_Proclaim_FullMethodName: perEtcdOperation,
	v3electionpb.Election_Resign_FullMethodName:   perEtcdOperation,
	v3electionpb.Election_Leader_FullMethodName:   perEtcdRead,
	v3electionpb.Election_Observe_FullMethodName:  anyGrant,

	healthv1.Health_Check_FullMethodName: {check: allowCertificate, isUnmetered: true},
	healthv1.Health_List_FullMethodName:  {check: allowCertificate, isUnmetered: true},
	healthv1.Health_Watch_FullMethodName: {check: allowCertificate, isUnmetered: true},

	reflectionv1.ServerReflection_ServerReflectionInfo_FullMethodName:      anyGrant,
	reflectionv1alpha.ServerReflection_ServerReflectionInfo_FullMethodName: anyGrant,
}

// permission is what one method requires.
type permission struct {
	// check runs before the handler, and again before each response, so that a
	// revocation ends the call. request is nil if the client streams its requests.
	check func(call *checkedCall, request any) *cutlinev1.Error
	// hasEffect omits the second check of a unary call, because a denial means that nothing has changed.
	hasEffect bool
	// filter, if set, returns response without what the caller may not see. It does not modify
	// response, which may be shared.
	filter func(rights *access.Rights, request, response any) any
	// The rate limit is charged for the call, unless countsOperations, and for each response,
	// unless the handler chargesResponses. isUnmetered disables both.
	countsOperations, chargesResponses, isUnmetered bool
	// isFeed charges responses through ChargeFeedResponse.
	isFeed bool
	// isRenewal lets the call pass a deficit that other calls have left.
	isRenewal bool
	// usesSpareUnits paces responses through WaitForSpareUnits.
	usesSpareUnits bool
}

// checkedCall is the context of a check.
type checkedCall struct {
	*access.Rights
	ctx    context.Context
	server *Server
	// pinScope is set by a check whose result holds only while a pin or schedule has this scope.
	pinScope *state.PinScope
}

var (
	// perOperation suits a method whose handler only passes operations to the keyBackend of
	// awaitRead or awaitChange, which checks each of them.
	perOperation = permission{check: allowCertificate, countsOperations: true, hasEffect: true}
	// Package etcdapi charges the calls of perEtcdOperation and perEtcdRead, and their sizes.
	perEtcdRead      = permission{check: allowCertificate, countsOperations: true, chargesResponses: true}
	perEtcdOperation = permission{check: allowCertificate, countsOperations: true, hasEffect: true, chargesResponses: true}

	anyGrant = permission{check: func(call *checkedCall, _ any) *cutlinev1.Error { return call.CheckAnyGrant() }}

	// pagedRead suits a method whose handler sends its responses through a pageSender.
	pagedRead = permission{check: requireRange(access.Read, pagedRequest.GetRange).check, chargesResponses: true}

	anyWriteGrant = permission{check: func(call *checkedCall, _ any) *cutlinev1.Error { return call.CheckAnyWriteGrant() }}
)

func allowCertificate(*checkedCall, any) *cutlinev1.Error { return nil }

func require[Request any](check func(*checkedCall, Request) *cutlinev1.Error) permission {
	return permission{check: func(call *checkedCall, request any) *cutlinev1.Error {
		if typed, hasType := request.(Request); hasType {
			return check(call, typed)
		}
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "the permission of this method does not accept a %T", request)
	}}
}

func requireKey[Request any](level cutlinev1.AccessLevel, getKey func(Request) []byte) permission {
	return require(func(call *checkedCall, request Request) *cutlinev1.Error {
		return call.CheckKey(level, getKey(request))
	})
}

func requireRange[Request any](level cutlinev1.AccessLevel, getRange func(Request) *cutlinev1.KeyRange) permission {
	return require(func(call *checkedCall, request Request) *cutlinev1.Error {
		return call.CheckRange(level, apimodel.ConvertRange(getRange(request)))
	})
}

func requirePrefix[Request any](level cutlinev1.AccessLevel, getPrefix func(Request) []byte) permission {
	return requireRange(level, func(request Request) *cutlinev1.KeyRange { return &cutlinev1.KeyRange{Prefix: getPrefix(request)} })
}

func requireAllKeys(level cutlinev1.AccessLevel) permission {
	return permission{check: func(call *checkedCall, _ any) *cutlinev1.Error { return call.CheckRange(level, keyspace.Range{}) }}
}

func (p permission) addFilter(filter func(rights *access.Rights, request, response any) any) permission {
	p.filter = filter
	return p
}

func (p permission) markEffect() permission {
	p.hasEffect = true
	return p
}

func (p permission) markFeed() permission {
	p.isFeed = true
	return p
}

func (p permission) markRenewal() permission {
	p.isRenewal = true
	return p
}

// filterResponse adapts a filter of one type of response.
func filterResponse[Response any](filter func(*access.Rights, Response) Response) func(*access.Rights, any, any) any {
	return func(rights *access.Rights, _, response any) any { return filter(rights, response.(Response)) }
}

// checkDescribeNode lets a member find out whether its disk is in the initial directory.
func checkDescribeNode(call *checkedCall, _ *cutlinev1.DescribeNodeRequest) *cutlinev1.Error {
	if call.server.getCaller(call.ctx).IsMember() {
		return nil
	}
	return call.CheckRange(access.Admin, keyspace.Range{})
}

// checkUpdateRestore refuses, before the first row, a certificate that the restored cluster would refuse.
func checkUpdateRestore(call *checkedCall, _ *cutlinev1.UpdateRestoreRequest) *cutlinev1.Error {
	if denial := call.CheckRange(access.Admin, keyspace.Range{}); denial != nil {
		return denial
	}
	return call.server.getCaller(call.ctx).CheckRestoringCertificate()
}

// checkExchangeAddresses cannot wait for the directory of the guard, which follows the first answer of a peer.
func checkExchangeAddresses(call *checkedCall, _ any) *cutlinev1.Error {
	if call.server.getCaller(call.ctx).MayBeMember() {
		return nil
	}
	return call.NewDenial("is no node of this cluster")
}

func checkJoin(call *checkedCall, request *cutlinev1.JoinRequest) *cutlinev1.Error {
	return call.CheckNode(request.Identity.GetName())
}

func checkUpdateAccess(call *checkedCall, request *cutlinev1.UpdateAccessRequest) *cutlinev1.Error {
	return call.CheckUpdate(request)
}

func checkGetCut(call *checkedCall, request *cutlinev1.GetCutRequest) *cutlinev1.Error {
	if write := request.GetContaining(); write != nil {
		return call.CheckKey(access.Read, write.Key)
	}
	return call.CheckAnyGrant()
}

// getPinLevel returns what creating, renewing or deleting a pin requires on its keys.
func getPinLevel(isTemporary bool) cutlinev1.AccessLevel {
	if isTemporary {
		return access.Read
	}
	return access.Admin
}

// checkCreatePin leaves the source pin to resolveSnapshotPin. That pin may be
// replaced before the change is applied. This is safe, because the root intersects its range with
// request.Range, so the new pin never holds or reveals a key outside the checked range.
func checkCreatePin(call *checkedCall, request *cutlinev1.CreatePinRequest) *cutlinev1.Error {
	return call.CheckRange(getPinLevel(request.Temporary), apimodel.ConvertRange(request.Range))
}
