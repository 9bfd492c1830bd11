package main

func mutatePlacement(mutate func(*Placement)) func(*History) bool {
	return func(history *History) bool {
		for name, placement := range history.Placements {
			mutate(&placement)
			history.Placements = map[string]Placement{name: placement}
			return true
		}
		return false
	}
}

// exceedStalenessBound moves a call of kind to 1 microsecond beyond its bound after a put that its first read lacks.
func exceedStalenessBound(kind string) func(*History) bool {
	return func(history *History) bool {
		return mutateCall(openLoopSpace, kind, func(call *Call) bool {
			if call.Bounds.MaxStaleness == 0 || len(call.Reads) == 0 {
				return false
			}
			for _, put := range history.Spaces[openLoopSpace].Calls {
				if put.Revision > call.Reads[0].Revision && call.Reads[0].Keys.Contains(put.Puts[0].Key) {
					call.CallTime = put.ReturnTime + call.Bounds.MaxStaleness + 1
					call.ReturnTime = call.CallTime
					return true
				}
			}
			return false
		})(history)
	}
}

func raiseMinRevision(call *Call) bool {
	if len(call.Reads) == 0 {
		return false
	}
	call.Bounds.MinRevision = call.Reads[len(call.Reads)-1].Revision + 1
	return true
}

func raiseOwnWrite(call *Call) bool {
	for _, read := range call.Reads {
		if read.Keys.Contains(call.Bounds.OwnWrite.Key) {
			call.Bounds.OwnWrite.Revision = read.Revision + 1
			return true
		}
	}
	return false
}

var globalKeyMutations = []Mutation{
	{"get beyond its staleness bound", "open-loop", "beyond the staleness", exceedStalenessBound("bounded-get")},
	{"page beyond its staleness bound", "open-loop", "beyond the staleness", exceedStalenessBound("bounded-list")},
	{"get below its minimum", "leases", "below the minimum", mutateCall(leaseSpace, "bounded-get", raiseMinRevision)},
	{"page below its minimum", "leases", "below the minimum", mutateCall(leaseSpace, "bounded-list", raiseMinRevision)},
	{"get without the own write", "leases", "without the own write", mutateCall(leaseSpace, "own-get", raiseOwnWrite)},
	{"list without the own write", "leases", "without the own write", mutateCall(leaseSpace, "own-list", raiseOwnWrite)},
	{"missing row in a bounded page", "transfers", "not exact", mutateCall(transferSpace, "bounded-list", removeReadRow)},
	{
		"stale cache",
		"transfers",
		"beyond the staleness",
		mutateCallIf(transferSpace, "cache-list", (*CallChecker).hasObservedOverwrite, delayCall),
	},
	{"missing voter", "placements", "replica count", mutatePlacement(func(p *Placement) { p.Regions = p.Regions[1:] })},
	{"shared zone", "placements", "in one zone", mutatePlacement(func(p *Placement) { p.ZoneCount-- })},
	{"majority in one region", "placements", "has a majority", mutatePlacement(func(p *Placement) {
		p.Regions = []string{"r00", "r00", "r01"}
	})},
	{"spanning cell in one region", "placements", "reported regions", mutatePlacement(func(p *Placement) {
		p.Regions = []string{"r00", "r00", "r00"}
		p.ReportedRegions = regionNames
	})},
}
