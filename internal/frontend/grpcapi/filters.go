package grpcapi

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// cutRequest is a GetCutRequest or a WatchCutsRequest.
type cutRequest interface{ GetRanges() *cutlinev1.KeyRange }

// filterCut narrows the ranges of a cut to the readable keys, because a boundary between cells
// is a key, or the start of one.
func filterCut(rights *access.Rights, request, response any) any {
	full := response.(*cutlinev1.Cut)
	if rights.HasRange(access.Read, keyspace.Range{}) {
		return full
	}
	requestedKeys := apimodel.ConvertRange(request.(cutRequest).GetRanges())
	return &cutlinev1.Cut{
		Number:    full.Number,
		Watermark: full.Watermark,
		SealedAt:  full.SealedAt,
		Lagging:   clipPositions(rights, full.Lagging, keyspace.Range{}),
		Ranges:    clipPositions(rights, full.Ranges, requestedKeys),
		Horizon:   full.Horizon,

		SnapshotRanges: clipPositions(rights, full.SnapshotRanges, requestedKeys),
	}
}

// clipPositions returns the readable parts of positions that overlap requestedKeys. A readable part
// outside requestedKeys would show that both lie in one cell, and a binary search over requestedKeys
// would then reveal an unreadable boundary of that cell.
func clipPositions(
	rights *access.Rights, positions []*cutlinev1.RangePosition, requestedKeys keyspace.Range,
) (clipped []*cutlinev1.RangePosition) {
	for _, position := range positions {
		for _, keys := range rights.ListReadableParts(keyspace.Range{Start: position.Start, End: position.End}) {
			if keys.Overlaps(requestedKeys) {
				part := &cutlinev1.RangePosition{Start: keys.Start, End: keys.End, Position: position.Position}
				clipped = append(clipped, part)
			}
		}
	}
	return clipped
}

// hideRules leaves the rules that apply to some readable key.
func hideRules(rights *access.Rights, full *cutlinev1.ListRulesResponse) *cutlinev1.ListRulesResponse {
	return &cutlinev1.ListRulesResponse{Rules: selectElements(full.Rules, func(rule *cutlinev1.Rule) bool {
		return len(rights.ListReadableParts(keyspace.NewPrefixRange(rule.Prefix))) > 0
	})}
}

// hideBoundaries leaves the boundaries that are readable keys.
func hideBoundaries(rights *access.Rights, full *cutlinev1.ListBoundariesResponse) *cutlinev1.ListBoundariesResponse {
	return &cutlinev1.ListBoundariesResponse{Keys: selectElements(full.Keys, func(key []byte) bool {
		return rights.HasKey(access.Read, key)
	})}
}

// hideRoutes narrows the routes to the keys that the caller may read, because a boundary can be any key.
func hideRoutes(rights *access.Rights, full *cutlinev1.ListRoutesResponse) *cutlinev1.ListRoutesResponse {
	visible := &cutlinev1.ListRoutesResponse{NamesPools: full.NamesPools}
	for _, route := range full.Routes {
		for _, part := range rights.ListGrantedParts(access.Read, keyspace.Range{Start: route.Start, End: route.End}) {
			narrowed := route.CloneVT()
			narrowed.Start, narrowed.End = part.Start, part.End
			visible.Routes = append(visible.Routes, narrowed)
		}
	}
	return visible
}

func selectElements[Element any](elements []Element, isSelected func(Element) bool) []Element {
	return slices.DeleteFunc(slices.Clone(elements), func(element Element) bool { return !isSelected(element) })
}

func hideSettings(rights *access.Rights, response *cutlinev1.GetSettingsResponse) *cutlinev1.GetSettingsResponse {
	visible := &cutlinev1.GetSettingsResponse{Rules: hideRules(rights, response.Rules), Confirmed: response.Confirmed}
	visible.ChangeCount = response.ChangeCount
	if response.Schedules != nil {
		visible.Schedules = hidePinSchedules(rights, response.Schedules)
	}
	return visible
}
