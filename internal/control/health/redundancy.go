package health

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/muralto/cutline/internal/model/directory"
)

// checkRedundancy names the groups with a voter that does not catch up, is on a retired node or shares its zone, or
// without a mirror.
func (o *Observation) checkRedundancy() (warnings []string) {
	const lagFormat = "node %s does not catch up with the leader of "
	const retiredFormat = "a retired disk of node %s still counts as a voter of "
	for _, name := range o.Groups[directory.RootGroupID].LaggingNodes {
		warnings = append(warnings, fmt.Sprintf(lagFormat+"the root", name))
	}
	for _, name := range o.Groups[directory.RootGroupID].RetiredNodes {
		warnings = append(warnings, fmt.Sprintf(retiredFormat+"the root", name))
	}
	idsByCondition := make(map[string][]string)
	for _, cell := range o.Status.Cells {
		addConditions := func(format string, names []string) {
			for _, name := range names {
				condition := fmt.Sprintf(format, name)
				idsByCondition[condition] = append(idsByCondition[condition], strconv.FormatUint(cell.Id, 10))
			}
		}
		group := o.Groups[directory.GroupID(cell.Id)]
		addConditions(lagFormat, group.LaggingNodes)
		addConditions(retiredFormat, cell.RetiredReplicas)
		addConditions("region %s has no mirror of ", group.MissingMirrorRegions)
		addConditions("zone %s has several voters of ", group.SharedZones)
	}
	for _, condition := range slices.Sorted(maps.Keys(idsByCondition)) {
		warnings = append(warnings, condition+FormatNames("cell", idsByCondition[condition]))
	}
	return warnings
}
