package writer

import (
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
)

// The old region archives a cell that moves to a region without an archive, through the time of the move:
//  1. The root records a directory.Departure together with the move, and keeps the history of its keys.
//  2. The rounds of the old region continue to ask the replicas for those keys.
//  3. The nodes of the new region may have no access to the store. A replica therefore collects its tables in memory,
//     and sends them to the coordinator. It returns the longer chains only once the coordinator has stored all tables.
//  4. The root removes the departure after a report that has reached its time. The next round omits the keys.

const (
	// relayedTableBytes keeps the messages between two regions short.
	relayedTableBytes = 1 << 20
	// An upload with maxRelayedBytes adds only one more step to each chain. A base is relayed whole.
	maxRelayedBytes = 16 << 20
)

// addDepartedKeys handles cell, which is in another region. open holds the open chains of all keys.
func (r *round) addDepartedKeys(recorded *directory.Directory, cell *directory.Cell, open []format.Chain) {
	var departed []keyspace.Range
	if archive := recorded.FindArchive(r.archive.Region); archive != nil {
		for _, departure := range archive.Departures {
			if departure.Keys.Overlaps(cell.Range) {
				departed = append(departed, departure.Keys.Intersect(cell.Range))
			}
		}
	}
	hasArchive := recorded.FindArchive(cell.Region) != nil
	// This node can learn of a move before the root has recorded it.
	for _, source := range recorded.ListOverlappingCells(cell.Range) {
		if !hasArchive && source.Region == r.archive.Region {
			departed = append(departed, source.Range.Intersect(cell.Range))
		}
	}
	for _, keys := range keyspace.NewSet(departed) {
		r.addCell(cell, keys, open, r.service.config.Endpoint.GetNodeID())
	}
	// A recovery in another region records no departure, because the old region may never return.
	if hasArchive || len(departed) > 0 || cell.Recovery == nil {
		return
	}
	for _, chain := range open {
		if chain.Keys.Overlaps(cell.Range) && chain.Through < cell.Recovery.LostThrough {
			r.addGaps(format.Gap{Keys: chain.Keys.Intersect(cell.Range), After: chain.Through, Before: r.time})
		}
	}
}

// storeTableRequest asks a coordinator to write one table.
type storeTableRequest struct {
	target
	Name    string `json:"name"`
	Content []byte `json:"content"`
}

// relayTables sends u.relayed to the coordinator, one table at a time.
func (u *upload) relayTables(done func(error)) {
	if len(u.relayed) == 0 {
		done(nil)
		return
	}
	timeout := u.deadline - u.service.config.Clock.GetElapsed()
	if timeout <= 0 {
		done(newUnavailableError("the relay of the tables has not finished within %v", u.request.Timeout))
		return
	}
	callJSON(u.service, u.request.Relay, peer.MethodStoreTable, &u.relayed[0], timeout, func(_ struct{}, err error) {
		if err != nil {
			done(newUnavailableError("relay a table: %v", err))
			return
		}
		u.relayed = u.relayed[1:]
		u.service.config.UploadWorkers.Post(func() { u.relayTables(done) })
	})
}

func (s *Service) serveStoreTable(request *storeTableRequest, done func(struct{}, error)) {
	s.config.UploadWorkers.Post(func() {
		store, err := s.openArchive(s.ctx, request.target)
		if err == nil {
			err = store.Put(s.ctx, request.Name, request.Content)
		}
		if err != nil {
			err = newUnavailableError("%v", err)
		}
		done(struct{}{}, err)
	})
}
