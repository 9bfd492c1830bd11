package access

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"
	"github.com/muralto/cutline/internal/policy"
)

func TestRightsMatchPrefixes(t *testing.T) {
	// Bounds have at most 2 bytes, so these keys lie in every interval between two bounds.
	var allKeys [][]byte
	for allKeys = [][]byte{{}}; len(allKeys) < 1+5+25+125; {
		parent := allKeys[len(allKeys)/5]
		for _, last := range []byte{0, 1, 2, 3, 0xff} {
			allKeys = append(allKeys, append(slices.Clone(parent), last))
		}
	}
	bounds := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xff}), 0, 2)
	levels := rapid.SampledFrom([]cutlinev1.AccessLevel{Read, Write, Admin})
	rapid.Check(t, func(t *rapid.T) {
		request := new(cutlinev1.UpdateAccessRequest)
		for _, prefix := range rapid.SliceOfNDistinct(bounds, 1, 8, func(prefix []byte) string { return string(prefix) }).Draw(t, "prefixes") {
			request.Grants = append(request.Grants, &cutlinev1.Grant{Principal: "p", Prefix: prefix, Level: levels.Draw(t, "level")})
		}
		rules, err := policy.UpdateAccess(new(directory.Access), directory.AdminPrincipalID, request, directory.SupportedFeatureLevel)
		if err != nil {
			t.Fatal(err)
		}
		rights := newRights(certificates.Identity{Role: certificates.RoleClient, Name: "p"}, directory.GetPrincipalID(0), &rules)
		isGranted := func(level cutlinev1.AccessLevel, key []byte) bool {
			return slices.ContainsFunc(request.Grants, func(grant *cutlinev1.Grant) bool { return grant.Level >= level && bytes.HasPrefix(key, grant.Prefix) })
		}
		level, keys := levels.Draw(t, "required"), keyspace.Range{Start: bounds.Draw(t, "start"), End: bounds.Draw(t, "end")}
		isCovered, parts := isGranted(level, keys.Start), rights.ListReadableParts(keys)
		for _, key := range allKeys {
			isInParts := slices.ContainsFunc(parts, func(part keyspace.Range) bool { return part.Contains(key) })
			if rights.HasKey(level, key) != isGranted(level, key) || isInParts != (keys.Contains(key) && isGranted(Read, key)) {
				t.Fatalf("wrong answer for key %q; the readable parts are %v", key, parts)
			}
			isCovered = isCovered && (!keys.Contains(key) || isGranted(level, key))
		}
		// Adjacent prefixes leave a gap unless the second is the successor of the first.
		if actual := rights.HasRange(level, keys); actual && !isCovered || !actual && isCovered && !hasGap(rights, level, keys) {
			t.Fatalf("HasRange is %v; expected %v", actual, isCovered)
		}
	})
}

// hasGap reports whether keys holds the end of a granted range, which is itself not granted.
func hasGap(rights *Rights, level cutlinev1.AccessLevel, keys keyspace.Range) bool {
	return slices.ContainsFunc(rights.ranges[level], func(granted keyspace.Range) bool {
		return len(granted.End) > 0 && keys.Contains(granted.End) && !rights.HasKey(level, granted.End)
	})
}

type fixture struct {
	*Guard
	authority certtest.Authority
	current   *directory.Directory
	now       time.Duration
}

func newFixture(t testing.TB, request *cutlinev1.UpdateAccessRequest) *fixture {
	rules, err := policy.UpdateAccess(new(directory.Access), directory.AdminPrincipalID, request, directory.SupportedFeatureLevel)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{authority: certtest.NewAuthority(t), current: &directory.Directory{ClusterID: "cluster", Access: rules}}
	f.Guard = NewGuard(f.authority.IssueStore(certificates.RoleNode, "n1"),
		func() *directory.Directory { return f.current }, func() time.Duration { return f.now }, slog.New(slog.DiscardHandler))
	return f
}

func (f *fixture) openCaller(role certificates.Role, name string) *Caller {
	caller, err := f.OpenCaller(f.authority.T.Context(), f.authority.IssueState(role, name))
	f.authority.Require(nil, err)
	return caller
}

var serviceGrants = []*cutlinev1.Grant{
	{Principal: "dns", Prefix: []byte("dns/"), Level: Write}, {Principal: "dns", Prefix: []byte("vm/"), Level: Read},
	{Principal: "other", Prefix: []byte("dns/"), Level: Write},
}

func TestOperationsNeedGrantsForAllTheirKeys(t *testing.T) {
	f := newFixture(t, &cutlinev1.UpdateAccessRequest{Grants: serviceGrants})
	buildTxn := func(nested *cutlinev1.TxnRequest) *cutlinev1.Operation {
		operation, err := (&cutlinev1.TxnRequest{
			Success: []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Read{Read: &cutlinev1.TxnRead{Key: []byte("dns/a")}}}},
			Failure: []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Txn{Txn: nested}}},
		}).BuildOperation()
		if err != nil {
			t.Fatal(err)
		}
		return operation
	}
	buildDelete := func(key, end string) *cutlinev1.TxnRequest {
		return &cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Delete{Delete: &cutlinev1.TxnDelete{Key: []byte(key), End: []byte(end)}}}}}
	}
	buildRows := func(lastKey string) *cutlinev1.Operation {
		return &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, Key: []byte("dns/a"),
			Value: cutlinev1.AppendBatchRow(cutlinev1.AppendBatchRow(nil, []byte("dns/a"), nil, 0), []byte(lastKey), nil, 0),
		}
	}
	buildList := func(start, end string) *cutlinev1.Operation {
		return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte(start), End: []byte(end)}
	}
	rights := f.openCaller(certificates.RoleClient, "dns").GetRights()
	for index, pair := range [][2]*cutlinev1.Operation{
		{buildList("vm/", "vm0"), buildList("vm/", "")},
		{buildList("dns/a", "dns/b"), buildList("dns/", "vm0")},
		{buildRows("dns/b"), buildRows("vm/a")},
		{buildTxn(buildDelete("dns/b", "dns0")), buildTxn(buildDelete("dns/b", "dns1"))},
		{buildTxn(&cutlinev1.TxnRequest{Conditions: []*cutlinev1.TxnCondition{buildCondition("vm/a")}}), buildTxn(buildDelete("vm/a", ""))},
		{buildTxn(buildDelete("dns/b", "")), buildTxn(&cutlinev1.TxnRequest{Conditions: []*cutlinev1.TxnCondition{buildCondition("secret")}})},
	} {
		if allowed, denied := rights.CheckOperation(pair[0]), rights.CheckOperation(pair[1]); allowed != nil || denied.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			t.Errorf("pair %d ended with %v and %v; expected success and a denial", index, allowed, denied)
		}
	}
	for value := range cutlinev1.OperationType_name {
		operation := &cutlinev1.Operation{Type: cutlinev1.OperationType(value), Key: []byte("vm/a")}
		if operation.Type.IsWrite() && operation.Type != cutlinev1.OperationType_OPERATION_TYPE_ADVANCE && rights.CheckOperation(operation) == nil {
			t.Errorf("a reader may execute %v", operation.Type)
		}
		// The certificate of a node has no grant, even if a principal has the same name.
		for _, name := range []string{"dns", cutlinev1.AdminPrincipal} {
			if f.openCaller(certificates.RoleNode, name).GetRights().CheckOperation(operation) == nil {
				t.Errorf("node %q may execute %v", name, operation.Type)
			}
		}
	}
}

func buildCondition(key string) *cutlinev1.TxnCondition {
	return &cutlinev1.TxnCondition{Key: []byte(key), Target: &cutlinev1.TxnCondition_Revision{}}
}

func buildPuts(count, valueBytes int) (operations []*cutlinev1.Operation) {
	for range count {
		operations = append(operations, &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("dns/a"), Value: make([]byte, valueBytes),
			Principal: directory.AdminPrincipalID, RequestId: make([]byte, cutlinev1.RequestIDBytes),
		})
	}
	return operations
}

func TestAdmissionSetsPrincipalAndScopesRequestID(t *testing.T) {
	f := newFixture(t, &cutlinev1.UpdateAccessRequest{Grants: serviceGrants})
	admit := func(name string) *cutlinev1.Operation {
		return f.openCaller(certificates.RoleClient, name).AdmitOperations(buildPuts(1, 0), nil)[0]
	}
	first, retry, other := admit("dns"), admit("dns"), admit("other")
	if first.Principal != 2 || other.Principal != 3 || !bytes.Equal(first.RequestId, retry.RequestId) || bytes.Equal(first.RequestId, other.RequestId) {
		t.Fatalf("the admitted operations are %v, %v and %v", first, retry, other)
	}
}

func TestNodeWithoutRulesRefusesInsteadOfDenying(t *testing.T) {
	f := newFixture(t, &cutlinev1.UpdateAccessRequest{Grants: serviceGrants})
	service, admin := f.openCaller(certificates.RoleClient, "dns"), f.openCaller(certificates.RoleClient, cutlinev1.AdminPrincipal)
	current := f.current
	f.current = nil
	if err := service.GetRights().CheckAnyGrant(); err.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE || !admin.GetRights().HasRange(Admin, keyspace.Range{}) {
		t.Fatalf("the check of a service ended with %v, or the administrator was refused", err)
	}
	if f.current = current; service.GetRights().CheckAnyGrant() != nil {
		t.Fatal("the service is still refused")
	}
}

func TestRateLimitIsSharedByConnectionsOfOnePrincipal(t *testing.T) {
	f := newFixture(t, &cutlinev1.UpdateAccessRequest{Grants: serviceGrants, Limits: []*cutlinev1.RateLimit{{Principal: "dns", Rate: 100}, {Principal: "*", Rate: 500}}})
	checkAdmitted := func(name string, valueBytes, expectedCount int) {
		t.Helper()
		admitted := f.openCaller(certificates.RoleClient, name).AdmitOperations(buildPuts(1000, valueBytes), func(result *cutlinev1.Result) {
			if result.Error.Code != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED || result.Error.RetryAfterMs == 0 {
				t.Fatalf("the refusal is %v", result.Error)
			}
		})
		if len(admitted) != expectedCount {
			t.Fatalf("%s got %d operations at %v; expected %d", name, len(admitted), f.now, expectedCount)
		}
	}
	checkAdmitted("dns", 0, 100)
	checkAdmitted("dns", 0, 0)
	checkAdmitted("other", 0, 500)
	checkAdmitted(cutlinev1.AdminPrincipal, 0, 1000)
	f.now += 250 * time.Millisecond
	checkAdmitted("dns", 0, 25)
	f.now += time.Hour
	checkAdmitted("dns", 10*UnitBytes, 10)
	// Large responses leave a deficit.
	f.openCaller(certificates.RoleClient, "dns").ChargeUnits(200)
	f.now += 2 * time.Second
	checkAdmitted("dns", 0, 0)
	f.now += 500 * time.Millisecond
	checkAdmitted("dns", 0, 50)
}

func TestCacheProbesAndOtherOperationsHaveSeparateBuckets(t *testing.T) {
	const rate = 100
	f := newFixture(t, &cutlinev1.UpdateAccessRequest{Grants: serviceGrants, Limits: []*cutlinev1.RateLimit{{Principal: "dns", Rate: rate}}})
	checkAdmitted := func(probeCount, putCount, expectedProbeCount, expectedPutCount int) {
		t.Helper()
		var operations []*cutlinev1.Operation
		for range probeCount {
			operations = append(operations, &cutlinev1.Operation{
				Type: cutlinev1.OperationType_OPERATION_TYPE_DESCRIBE_CELL, Key: []byte("dns/"), End: []byte("dns0"),
			})
		}
		operations = append(operations, buildPuts(putCount, 0)...)
		admitted := f.openCaller(certificates.RoleClient, "dns").AdmitOperations(operations, func(result *cutlinev1.Result) {
			if result.Error.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED || result.Error.RetryAfterMs == 0 {
				t.Fatalf("the refusal is %v", result.Error)
			}
		})
		counts := map[bool]int{}
		for _, operation := range admitted {
			counts[operation.Type.IsWrite()]++
		}
		if counts[false] != expectedProbeCount || counts[true] != expectedPutCount {
			t.Fatalf("%d probes and %d puts were admitted; expected %d and %d", counts[false], counts[true], expectedProbeCount, expectedPutCount)
		}
	}
	checkAdmitted(5*rate, 10, rate, 10)
	checkAdmitted(10, 5*rate, 0, rate-10)
	f.now += time.Second
	checkAdmitted(0, 5*rate, 0, rate)
	checkAdmitted(10, 10, 10, 0)
}
