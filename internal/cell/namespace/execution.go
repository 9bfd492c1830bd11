package namespace

// Read evaluates the operation with the key prefix and the value encoded. It returns the encoded Response, and the
// number of rows that it has visited.
func Read(rows Rows, prefix, encoded []byte) (encodedResponse []byte, visitedCount int) {
	request, target, isValid := decodeRequest(prefix, encoded)
	if !isValid {
		return (&Response{Status: StatusMalformed}).encode(0), 0
	}
	e := takeEditor(rows, prefix)
	defer e.releaseEditor()
	v := &e.view
	v.budget = budget{maxVisitedCount: maxVisitedRows, maxBytes: PageBytes, isRead: true}
	v.loadState(&target)
	response := Response{Status: v.checkPhase()}
	if response.Status == StatusOK {
		response.Status = v.executeRead(&request, &response)
	}
	switch {
	case response.Status == StatusDiscontinued && request.Kind == KindDescribe && v.hasSuspendedLease():
		response.Revision, response.Floor, response.IsPending = v.state.revision, v.state.floor, v.isPending()
		response.LiveBytes, response.HasMore = v.state.getLiveBytes(), true
		return response.encode(0), v.visitedCount
	case v.lacksValue && v.isPending() && request.Kind == KindTxn:
		response.Status = StatusPending
	case v.lacksValue:
		response.Status = StatusCompacted
	}
	return v.encodeResponse(&response), v.visitedCount
}

func (v *view) executeRead(request *Request, response *Response) Status {
	scan := &request.Scan
	isSnapshotRead := request.Kind == KindScan || request.Kind == KindReadEvents
	if isSnapshotRead && scan.Snapshot.Revision <= v.state.purgedRevision {
		return StatusCompacted
	}
	switch request.Kind {
	case KindTxn:
		return v.readTxn(request.Txn, response)
	case KindDescribe:
		response.LiveBytes, response.HistoryBytes = v.state.getLiveBytes(), v.state.historyBytes
	case KindScan:
		response.Results = []OperationResult{{Page: v.scanPage(*scan)}}
	case KindReadEvents:
		v.readEvents(scan, response)
	case KindReadLease:
		if scan.RowLimit > 0 && v.isPending() {
			return StatusPending // Attachments have no history.
		}
		id := request.Leases[0].ID
		response.Leases = []Lease{v.findLease(id)}
		if scan.RowLimit > 0 {
			response.Keys, response.NextKey = v.listAttachedKeys(id, scan.Keys.Start, PageBytes)
		}
	case KindListLeases:
		v.listLeases(scan.Keys.Start, response)
	default:
		return StatusMalformed
	}
	return StatusOK
}

func (v *view) encodeResponse(response *Response) []byte {
	if response.Status != StatusOK {
		*response = Response{Status: response.Status}
	}
	response.Revision, response.Floor = v.state.revision, v.state.floor
	response.IsPending = v.isPending()
	return response.encode(len(v.encodedRows))
}

// Apply executes the write with the key prefix and the value encoded, and returns the encoded Response.
func Apply(store Store, prefix, encoded []byte) []byte {
	request, target, isValid := decodeRequest(prefix, encoded)
	if !isValid {
		return (&Response{Status: StatusMalformed}).encode(0)
	}
	e := newEditor(store, &target)
	defer e.releaseEditor()
	e.budget = budget{maxVisitedCount: maxWriteVisitedRows, maxBytes: writePageBytes}
	var response Response
	response.Status = e.executeWrite(&request, &response)
	e.finishCommand()
	return e.encodeResponse(&response)
}

// executeWrite handles the kinds that change the phase, and passes the others to executeOpenWrite.
func (e *editor) executeWrite(request *Request, response *Response) Status {
	isLoadable := !e.isStored && e.state.phase != phaseTruncated || e.state.phase == phaseLoading
	switch {
	case e.store.HasIntent() && (request.Kind == KindDestroy || request.Kind == KindPurge && e.state.phase != phaseOpen):
		e.executeNextStep()
		response.HasMore = true
		return StatusOK
	case e.store.HasIntent() && e.state.phase == phaseDiscontinued && request.Kind == KindRenewLeases:
		// Deadlines run during the remaining steps. A renewal keeps the state row, so the namespace stays discontinued.
		return e.executeOpenWrite(request, response)
	case e.store.HasIntent() && e.state.phase != phaseOpen:
		return StatusDiscontinued
	case request.Kind == KindDestroy:
		e.state = state{phase: phaseDestroyed}
		response.HasMore = e.deleteRows()
		return StatusOK
	case request.Kind == KindLoad && isLoadable && request.Revision == StartRefill:
		// Until the namespace opens, its revision identifies the refill.
		e.state = state{phase: phaseLoading, revision: e.store.GetRevision(), floor: noFloor}
		response.HasMore = e.deleteRows()
		return StatusOK
	case (request.Kind == KindLoad || request.Kind == KindFinishLoad) && isLoadable && request.Revision != 0 && request.Revision != e.state.revision:
		return StatusSuperseded
	case request.Kind == KindLoad && isLoadable:
		return e.loadRows(request)
	case e.isEmptied && request.Kind != KindFinishLoad:
		return StatusEmptied
	case request.Kind == KindFinishLoad && isLoadable && e.suspendsLeases && e.hasSuspendedLease():
		e.state.phase = phaseDiscontinued
		return StatusOK
	case e.suspendsLeases && e.state.phase == phaseDiscontinued && e.hasSuspendedLease():
		// A repeated request of the load must not start the leases.
		return StatusOpen
	case request.Kind == KindFinishLoad && isLoadable, e.state.phase == phaseDiscontinued:
		e.reopen()
	}
	if status := e.checkPhase(); status != StatusOK {
		return status
	}
	switch {
	case e.isPending() && request.Kind == KindPurge:
		e.executeNextStep()
		response.HasMore = e.isPending()
		return StatusOK
	case e.isPending() && (request.Kind == KindTxn || request.Kind == KindRevokeLease):
		return StatusPending
	}
	initialHistoryBytes := e.state.historyBytes
	status := e.executeOpenWrite(request, response)
	if request.Kind == KindCompact || request.Kind == KindPurge {
		response.HasMore = e.purgeEvents(maxPurgeBytes)
	} else {
		e.purgeAfterWrite(initialHistoryBytes)
	}
	return status
}

func (e *editor) executeOpenWrite(request *Request, response *Response) Status {
	switch request.Kind {
	case KindTxn:
		return e.writeTxn(request.Txn, response)
	case KindGrantLease:
		return e.grantLease(request.Leases[0])
	case KindRevokeLease:
		return e.revokeLease(request.Leases[0].ID)
	case KindRenewLeases:
		response.Leases = e.renewLeases(request.Leases)
	case KindCompact:
		return e.compactHistory(request.Revision)
	case KindLoad:
		return StatusOpen
	case KindPurge, KindFinishLoad:
	default:
		return StatusMalformed
	}
	return StatusOK
}
