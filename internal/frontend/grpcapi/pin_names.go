package grpcapi

import (
	"cmp"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/root/state"
)

// This file translates between the names in requests and responses, and the full names in the root
// (root/state/pin_names.go). A caller can name a pin or a schedule if it may read one of its keys.

// namedRange is a pin or a schedule.
type namedRange interface {
	GetName() string
	GetRange() *cutlinev1.KeyRange
}

func isAdministrator(rights *access.Rights) bool {
	return rights.HasRange(access.Admin, keyspace.Range{})
}

func isPartlyReadable(rights *access.Rights, entry namedRange) bool {
	return len(rights.ListReadableParts(apimodel.ConvertRange(entry.GetRange()))) > 0
}

func isOwnEntry(rights *access.Rights, entry namedRange) bool {
	return entry.GetName() == state.QualifyName(rights.GetName(), state.GetShortName(entry.GetName()))
}

// hasName reports whether name can denote entry. The temporary pin of another principal has only its full name.
func hasName(rights *access.Rights, entry namedRange, name string) bool {
	if entry.GetName() == name {
		return true
	}
	pin, _ := entry.(*cutlinev1.Pin)
	return state.GetShortName(entry.GetName()) == name && (!pin.GetTemporary() || isOwnEntry(rights, entry))
}

// resolveName returns the one of entries that name denotes in a request for keys, or nil. Of several, it takes those
// that overlap keys, then that of the caller, and then the one whose full name is name.
func resolveName[Entry namedRange](
	rights *access.Rights, entries []Entry, name string, keys keyspace.Range,
) (resolved Entry, failure *cutlinev1.Error) {
	candidates := selectElements(entries, func(entry Entry) bool {
		return hasName(rights, entry, name) && isPartlyReadable(rights, entry)
	})
	for _, isPreferred := range []func(Entry) bool{
		func(entry Entry) bool { return keys.Overlaps(apimodel.ConvertRange(entry.GetRange())) },
		func(entry Entry) bool { return isOwnEntry(rights, entry) },
		func(entry Entry) bool { return entry.GetName() == name },
	} {
		if slices.ContainsFunc(candidates, isPreferred) {
			candidates = selectElements(candidates, isPreferred)
		}
	}
	switch len(candidates) {
	case 0:
		return resolved, nil
	case 1:
		return candidates[0], nil
	default:
		return resolved, newAmbiguityError(name, candidates[0], candidates[1])
	}
}

func newAmbiguityError(name string, first, second namedRange) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
		"name %q is ambiguous; use a full name, such as %q or %q", name, first.GetName(), second.GetName())
}

// checkUniqueDeletion fails if the caller may delete several of entries by name. A repetition of the deletion, as after an
// unknown outcome, would delete the second one.
func checkUniqueDeletion[Entry namedRange](rights *access.Rights, entries []Entry, name string) *cutlinev1.Error {
	deletable := selectElements(entries, func(entry Entry) bool {
		return hasName(rights, entry, name) && rights.HasRange(access.Admin, apimodel.ConvertRange(entry.GetRange()))
	})
	if len(deletable) > 1 {
		return newAmbiguityError(name, deletable[0], deletable[1])
	}
	return nil
}

// newNameShortener returns a function that gives the name under which the caller sees one of entries: the short name,
// if that denotes it. An administrator of all keys sees full names, which its deletions require.
func newNameShortener[Entry namedRange](rights *access.Rights, entries []Entry) func(Entry) string {
	if isAdministrator(rights) {
		return Entry.GetName
	}
	namesakes := map[string][]Entry{}
	for _, entry := range entries {
		if shortName := state.GetShortName(entry.GetName()); hasName(rights, entry, shortName) && isPartlyReadable(rights, entry) {
			namesakes[shortName] = append(namesakes[shortName], entry)
		}
	}
	return func(entry Entry) string {
		shortName := state.GetShortName(entry.GetName())
		if hasName(rights, entry, shortName) && (len(namesakes[shortName]) == 1 || isOwnEntry(rights, entry)) {
			return shortName
		}
		return entry.GetName()
	}
}

func (c *checkedCall) fetchNamesakes(name string) ([]*cutlinev1.Pin, *cutlinev1.Error) {
	namesakes, err := awaitRead(c.ctx, c.server, func(backend *storeBackend, done func([]*cutlinev1.Pin, error)) {
		backend.root.FindPins(name, getTimeout(c.ctx), done)
	})
	if err != nil {
		return nil, cutlinev1.ConvertError(err)
	}
	return namesakes, nil
}

// fetchPin returns the pin that name denotes in a request for keys.
func (c *checkedCall) fetchPin(name string, keys keyspace.Range) (*cutlinev1.Pin, *cutlinev1.Error) {
	namesakes, failure := c.fetchNamesakes(name)
	if failure != nil {
		return nil, failure
	}
	return c.resolvePin(namesakes, name, keys)
}

// resolvePin is resolveName for pins. A pin without a readable key counts as absent.
func (c *checkedCall) resolvePin(namesakes []*cutlinev1.Pin, name string, keys keyspace.Range) (*cutlinev1.Pin, *cutlinev1.Error) {
	pin, failure := resolveName(c.Rights, namesakes, name, keys)
	if pin == nil {
		return nil, cmp.Or(failure, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "pin %q does not exist", name))
	}
	return pin, nil
}

// resolveSnapshotPin replaces the name of a pin in each snapshot of request by its full name.
func (c *checkedCall) resolveSnapshotPin(request any) *cutlinev1.Error {
	var snapshots []*cutlinev1.Snapshot
	switch typed := request.(type) {
	case interface{ GetSnapshot() *cutlinev1.Snapshot }:
		snapshots = append(snapshots, typed.GetSnapshot())
	case *cutlinev1.DiffRequest:
		snapshots = append(snapshots, typed.From, typed.To)
	case *cutlinev1.RevertRequest:
		snapshots = append(snapshots, typed.From, typed.To)
	}
	for _, snapshot := range snapshots {
		if failure := c.qualifyPin(snapshot, request); failure != nil {
			return failure
		}
	}
	return nil
}

func (c *checkedCall) qualifyPin(snapshot *cutlinev1.Snapshot, request any) *cutlinev1.Error {
	if snapshot.GetPin() == "" {
		return nil
	}
	var keys keyspace.Range
	switch typed := request.(type) {
	case interface{ GetRange() *cutlinev1.KeyRange }:
		keys = apimodel.ConvertRange(typed.GetRange())
	case interface{ GetKey() []byte }:
		keys = keyspace.NewKeyRange(typed.GetKey())
	}
	pin, failure := c.fetchPin(snapshot.GetPin(), keys)
	if failure == nil {
		snapshot.Selector = &cutlinev1.Snapshot_Pin{Pin: pin.Name}
	}
	return failure
}

// checkPinChange checks the deletion or renewal of the pin with *name, which it replaces by the full name.
func (c *checkedCall) checkPinChange(name *string) *cutlinev1.Error {
	if err := c.CheckAnyGrant(); err != nil || isAdministrator(c.Rights) {
		return err
	}
	requestedName := *name
	namesakes, failure := c.fetchNamesakes(requestedName)
	if failure != nil {
		return failure
	}
	pin, failure := c.resolvePin(namesakes, requestedName, keyspace.Range{})
	if failure = cmp.Or(failure, checkUniqueDeletion(c.Rights, namesakes, requestedName)); failure != nil {
		return failure
	}
	*name = pin.Name
	return c.checkOwner(pin.Temporary, pin.Range, requestedName)
}

func checkDeletePin(call *checkedCall, request *cutlinev1.DeletePinRequest) *cutlinev1.Error {
	return call.checkPinChange(&request.Name)
}

func checkRenewPin(call *checkedCall, request *cutlinev1.RenewPinRequest) *cutlinev1.Error {
	return call.checkPinChange(&request.Name)
}

// checkDeletePinSchedule is checkPinChange for a schedule. It denies the deletion of an absent one.
func checkDeletePinSchedule(call *checkedCall, request *cutlinev1.DeletePinRequest) *cutlinev1.Error {
	if err := call.CheckAnyGrant(); err != nil || isAdministrator(call.Rights) {
		return err
	}
	listed, err := (&storeService{server: call.server}).ListPinSchedules(call.ctx, nil)
	if err != nil {
		return cutlinev1.ConvertError(err)
	}
	requestedName := request.Name
	schedule, failure := resolveName(call.Rights, listed.Schedules, requestedName, keyspace.Range{})
	failure = cmp.Or(failure, checkUniqueDeletion(call.Rights, listed.Schedules, requestedName))
	request.Name = schedule.GetName()
	return cmp.Or(failure, call.checkOwner(false, schedule.GetRange(), requestedName))
}

// checkOwner is CheckRange for the keys of the pin or schedule with name, which it does not reveal.
func (c *checkedCall) checkOwner(isTemporary bool, keys *cutlinev1.KeyRange, name string) *cutlinev1.Error {
	c.pinScope = &state.PinScope{Keys: apimodel.ConvertRange(keys), IsTemporary: isTemporary, DeleterID: c.GetPrincipalID()}
	level := getPinLevel(isTemporary)
	if c.HasRange(level, c.pinScope.Keys) {
		return nil
	}
	return c.NewDenial("has no %s grant for all keys of %.256q", level.GetName(), name)
}

// filterPins leaves the pins whose keys are readable. Any reader of its keys may renew a temporary pin, so its random
// name is listed only for their administrators. A pin that the request names is cut to the readable keys instead.
func filterPins(rights *access.Rights, request, response any) any {
	full := response.(*cutlinev1.ListPinsResponse)
	listRequest, _ := request.(*cutlinev1.ListPinsRequest)
	requestedName := listRequest.GetName()
	visible := &cutlinev1.ListPinsResponse{UnreachableNodes: full.UnreachableNodes}
	shortenName := newNameShortener(rights, full.Pins)
	for _, pin := range full.Pins {
		keys := apimodel.ConvertRange(pin.Range)
		parts := rights.ListReadableParts(keys)
		isListed := rights.HasRange(access.Admin, keys) || !pin.Temporary && rights.HasRange(access.Read, keys)
		if len(parts) == 0 || !isListed && requestedName == "" {
			continue
		}
		shown := pin.CloneVT()
		shown.Name = cmp.Or(requestedName, shortenName(pin))
		if shown.Name != pin.Name {
			shown.Schedule = state.GetShortName(pin.Schedule)
		}
		if !rights.HasRange(access.Read, keys) {
			shown.Range = &cutlinev1.KeyRange{Start: parts[0].Start, End: parts[len(parts)-1].End}
			shown.DiskBytes = 0
		}
		visible.Pins = append(visible.Pins, shown)
	}
	return visible
}

func hidePinSchedules(rights *access.Rights, full *cutlinev1.ListPinSchedulesResponse) *cutlinev1.ListPinSchedulesResponse {
	visible := new(cutlinev1.ListPinSchedulesResponse)
	shortenName := newNameShortener(rights, full.Schedules)
	for _, schedule := range full.Schedules {
		if rights.HasRange(access.Read, apimodel.ConvertRange(schedule.Range)) {
			shown := schedule.CloneVT()
			shown.Name = shortenName(schedule)
			visible.Schedules = append(visible.Schedules, shown)
		}
	}
	return visible
}
