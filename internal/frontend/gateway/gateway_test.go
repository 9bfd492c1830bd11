package gateway

import (
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestWriteIsRefusedOnlyIfEveryAttemptWas(t *testing.T) {
	conditionFailed := &cutlinev1.Result{Revision: 5, Error: &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED}}
	for name, test := range map[string]struct {
		first, later *cutlinev1.Result
		expected     cutlinev1.ErrorCode
	}{
		"all refused":              {newFailure(unavailable, ""), newFailure(unavailable, ""), unavailable},
		"unknown, then refused":    {newFailure(unknown, ""), newFailure(unavailable, ""), unknown},
		"no reply, then overload":  {nil, newFailure(overloaded, ""), unknown},
		"no reply, then success":   {nil, &cutlinev1.Result{Revision: 5}, 0},
		"unknown, then cell error": {newFailure(unknown, ""), conditionFailed, conditionFailed.Error.Code},
	} {
		f := newFixture(t)
		f.answer = func(attemptIndex int) *cutlinev1.Result {
			return proto.CloneOf([]*cutlinev1.Result{test.first, test.later}[min(attemptIndex, 1)])
		}
		f.startPut()
		f.awaitResults(t, 1)
		if result := f.results[0]; result.Id != 7 || result.Error.GetCode() != test.expected {
			t.Errorf("%s: result is %v, expected code %v", name, result, test.expected)
		}
		if last := f.attempts[len(f.attempts)-1]; len(f.attempts) < 2 || !proto.Equal(last, f.attempts[0]) {
			t.Errorf("%s: attempt %d is %v, and the first %v", name, len(f.attempts), last, f.attempts[0])
		}
	}
}

func TestAdmissionRefusesExcessAndRecovers(t *testing.T) {
	f := newFixture(t)
	f.getLink(2).inFlightBytes = maxInFlightBytes - 2*callOverheadBytes
	f.startPut()
	f.startPut()
	f.scheduler.RunFor(retryInterval)
	if len(f.results) != 1 || f.results[0].Error.GetCode() != overloaded {
		t.Fatalf("immediate results are %v, expected one OVERLOADED", f.results)
	}
	f.getLink(2).inFlightBytes -= maxInFlightBytes - 2*callOverheadBytes
	f.awaitResults(t, 2)
}

func TestUnknownLeaderHintIsIgnored(t *testing.T) {
	f := newFixture(t)
	f.leaderHint, f.answer = 1000, func(int) *cutlinev1.Result { return newFailure(unavailable, "") }
	f.startPut()
	f.awaitResults(t, 1)
	f.checkLinkCount(t)
}

func FuzzDecodePageRequest(f *testing.F) {
	f.Add(encodePageRequest(replica.PageRequest{Cell: 2, Position: 3, DigestOnly: true, Range: keyspace.NewPrefixRange([]byte("key"))}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if request, err := decodePageRequest(payload); err == nil {
			if repeated, err := decodePageRequest(encodePageRequest(request)); err != nil || !reflect.DeepEqual(repeated, request) {
				t.Fatalf("%+v became %+v, error %v", request, repeated, err)
			}
		}
	})
}

func FuzzDecodePage(f *testing.F) {
	f.Add(encodePage(&replica.Page{}))
	f.Add(encodePage(&replica.Page{Rows: []*cutlinev1.Row{{Key: []byte("a")}}, Digest: [2]uint64{1, 2}, RowCount: 1, NextKey: []byte("b")}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if page, err := decodePage(payload); err == nil {
			if repeated, err := decodePage(encodePage(page)); err != nil || string(encodePage(repeated)) != string(encodePage(page)) {
				t.Fatalf("%+v became %+v, error %v", page, repeated, err)
			}
		}
	})
}
