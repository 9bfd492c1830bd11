package root

import (
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A request is one of these bytes, followed by the argument of the call. The values
// are part of the peer protocol.
const (
	// callGetCut takes a GetCutRequest, and returns a Cut.
	callGetCut = 1 + iota
	// callListCuts takes a WatchCutsRequest, and returns length-prefixed Cuts.
	callListCuts
	// callGetPin takes a pin name, and returns a Pin.
	callGetPin
	// callListPins takes a full or short pin name, or nothing for all pins, and returns a ListPinsResponse.
	callListPins
	// callSync takes a syncRequest. It returns the length-prefixed update of the directory, empty unless it is newer,
	// and the retention, unless the caller has it.
	callSync
	// callPrepare takes a state.Change, and returns it with the fields that depend on
	// the state of the root. It has no effect, and any replica with a leader answers.
	callPrepare
	// callCommit takes a prepared state.Change, and returns the created Pin, the
	// directory after a join or a placement change, or nothing. Only the leader answers.
	callCommit
	// callListRules returns a ListRulesResponse.
	callListRules
	// callListPinSchedules returns a ListPinSchedulesResponse.
	callListPinSchedules
	// callGetSettings returns a GetSettingsResponse, which is provisional unless it is confirmed.
	callGetSettings
	// callGetDirectoryVersion returns the confirmed version of the directory. It needs directory.FeatureLevelNamespaces.
	callGetDirectoryVersion
	// callFetchCuts takes a fetchRequest, and returns a cutBatch. It needs directory.FeatureLevelPushedCuts.
	callFetchCuts
	// callFeedTree is callFetchCuts for the subscription of a node at the top of the tree. A region has at most a few,
	// and all its readers depend on them, so they have no budget that other readers could exhaust.
	callFeedTree
	// callListAuditRecords takes a ListAuditRecordsRequest, and returns its response. It needs
	// directory.FeatureLevelAuditLog.
	callListAuditRecords
	// callListPackedCuts is callListCuts, but returns a cutBatch. It needs directory.FeatureLevelPackedCutLists.
	callListPackedCuts
	// These are the methods of Client with the same names. They need directory.FeatureLevelArchive.
	callListArchives
	callListArchivePins
	callExportSettings
	callExportCuts
)

func readsCuts(callType uint64) bool {
	return slices.Contains([]uint64{callGetCut, callListCuts, callListPackedCuts, callFetchCuts, callFeedTree, callExportCuts}, callType)
}

// flagNoWait, in the first byte of a request, makes a replica fail a request for a
// future cut at once.
const flagNoWait = 0x40

// flagLarge, in the first byte of a request, selects its readClass.
const flagLarge = 0x20

// maxWait is how long a replica holds a request for a future cut. The client then
// asks again, which bounds the life of a request that its caller has abandoned.
const maxWait = time.Second

// response is the answer of a replica to any call.
type response struct {
	// leader is the leader that the replica can reach, or 0.
	leader    directory.NodeID
	rootIndex uint64
	// isProvisional marks a true answer that another replica may have a newer one for.
	isProvisional bool
	// isPending marks the end of the wait for a future cut on a replica that is receiving cuts.
	isPending bool
	// isDelayed marks each answer of a replica with a slow link to its leader. It needs
	// directory.FeatureLevelCorrectedApply.
	isDelayed bool
	// isFromSource is not encoded. It marks the answer of a source in the tree.
	isFromSource bool
	err          *cutlinev1.Error
	body         []byte
}

// reasonShift puts the reason of an error above the 32 bits of its code, which are all that v0.3 reads.
const reasonShift = 32

// The flags of a response share one field, which is the bool isPending in earlier releases.
const (
	responseFlagPending = 1 << iota
	responseFlagDelayed
)

func (r *response) encodeResponse() []byte {
	var flags uint64
	if r.isPending {
		flags |= responseFlagPending
	}
	if r.isDelayed {
		flags |= responseFlagDelayed
	}
	buffer := codec.AppendUint(codec.AppendUint(make([]byte, 0, 32+len(r.body)), uint64(r.leader)), r.rootIndex)
	buffer = codec.AppendUint(codec.AppendBool(buffer, r.isProvisional), flags)
	buffer = codec.AppendUint(buffer, uint64(r.err.GetReason())<<reasonShift|uint64(r.err.GetCode()))
	if r.err != nil {
		return append(buffer, r.err.Message...)
	}
	return append(buffer, r.body...)
}

func decodeResponse(encoded []byte) (*response, error) {
	reader := codec.NewReader(encoded)
	decoded := &response{
		leader: directory.NodeID(reader.ReadUint()), rootIndex: reader.ReadUint(),
		isProvisional: reader.ReadBool(),
	}
	flags := reader.ReadUint()
	decoded.isPending, decoded.isDelayed = flags&responseFlagPending != 0, flags&responseFlagDelayed != 0
	if status := reader.ReadUint(); status != 0 {
		decoded.err = &cutlinev1.Error{
			Code: cutlinev1.ErrorCode(uint32(status)), Reason: cutlinev1.ErrorReason(status >> reasonShift),
			Message: string(reader.ReadRest()),
		}
	}
	decoded.body = reader.ReadRest()
	return decoded, reader.Err()
}

// request is a call in progress on a replica. It is finished exactly once, on any
// goroutine.
type request struct {
	from     directory.NodeID
	payload  []byte
	canWait  bool
	response response
	// queue is nil for a request of classNone.
	queue *readQueue
	send  func(encoded []byte)
}

func (r *request) sendBody(body []byte) {
	r.response.body = body
	r.send(r.response.encodeResponse())
}

func (r *request) sendError(err *cutlinev1.Error) {
	r.response.err = err
	r.send(r.response.encodeResponse())
}

func marshalMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return encoded
}

func newInvalid(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}

func newUnavailable(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}

func newOutcomeUnknown(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, format, arguments...)
}

func newDecodeError(err error) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "decode the response of the root: %v", err)
}

func newOverloaded() *cutlinev1.Error {
	err := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, "the root has too many requests")
	err.RetryAfterMs = uint32(maxRetryDelay.Milliseconds())
	return err
}
