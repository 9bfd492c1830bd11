package node

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/muralto/cutline/internal/control/recovery"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/wal"
)

const (
	// nodeRecordGroup is the WAL group of the node's own record.
	nodeRecordGroup directory.GroupID = 0
	// nodeRecordInterval bounds how much a witness forgets in a crash.
	nodeRecordInterval = 500 * time.Millisecond
)

// nodeRecord is the state that a node keeps in the WAL beside its replicas.
type nodeRecord struct {
	Starts    []peer.Stamp     `json:"starts"`
	Witnessed []peer.Witnessed `json:"witnessed"`
	// LastTime is a recent valid cluster time, or 0.
	LastTime int64 `json:"last_time"`
	// PendingRecoveries holds those that the saved directory does not resolve.
	PendingRecoveries []recovery.Pending `json:"pending_recoveries,omitempty"`
}

func (r nodeRecord) encodeRecord() wal.Record {
	payload, err := json.Marshal(r)
	if err != nil {
		panic(fmt.Sprintf("encode the node record: %v", err))
	}
	return wal.Record{Group: nodeRecordGroup, IsBase: true, Payload: payload}
}

func decodeNodeRecord(records []wal.Record) (decoded nodeRecord, err error) {
	if len(records) != 1 || json.Unmarshal(records[0].Payload, &decoded) != nil {
		return decoded, fmt.Errorf("%w: the WAL has %d node records, and none that is valid", codec.ErrCorrupt, len(records))
	}
	return decoded, nil
}

// saveRecord appends the node record, and schedules the next one once it is durable.
func (n *Node) saveRecord() {
	n.record.Witnessed = n.endpoint.ListWitnessed()
	n.record.PendingRecoveries = n.listUnsavedRecoveries()
	if now, isValid := n.clock.GetClusterTime(); isValid {
		n.record.LastTime = now
	}
	n.log.Append([]wal.Record{n.record.encodeRecord()}, func() { n.controlLoop.PostAfter(nodeRecordInterval, n.saveRecord) })
}
