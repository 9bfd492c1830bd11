package state

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // A root leader must know every zone, whatever its system has.

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// timeZoneNames lists the zones of time/tzdata, which has no function for that. It is the output of
// `zipinfo -1 $(go env GOROOT)/lib/time/zoneinfo.zip`.
//
//go:embed time_zone_names.txt
var timeZoneNames string

// loadTimeZone accepts only names that every node can load. time.LoadLocation also accepts any zone file of the host.
func loadTimeZone(name string) (*time.Location, error) {
	if name != "" && !slices.Contains(strings.Fields(timeZoneNames), name) {
		return nil, fmt.Errorf("time zone %q is not an IANA name such as Europe/Berlin", name)
	}
	return time.LoadLocation(name)
}

// ResolveTimeZone returns the zone of a stored schedule, for which an earlier release may have accepted a host's
// file. It cannot fail, because no history is collected until the next pin is planned. If isExact is false, the zone
// is the UTC offset of the newest pin of schedule.
func (s *State) ResolveTimeZone(schedule *Schedule) (zone *time.Location, isExact bool) {
	if loaded, err := time.LoadLocation(cutlinev1.TrimTimeZonePrefix(schedule.TimeZone)); err == nil {
		return loaded, true
	}
	for _, pin := range slices.Backward(s.Pins) {
		pinTime, err := time.Parse(time.RFC3339, strings.TrimPrefix(pin.Name, schedule.getPinPrefix()))
		if err == nil && pin.Schedule == schedule.Name {
			return time.FixedZone(pinTime.Zone()), false
		}
	}
	return time.UTC, false
}
