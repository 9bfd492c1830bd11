package cutlinev1

import "strings"

// TrimTimeZonePrefix removes the tzdata directory posix/ or right/ from name. Schedules of earlier releases may have one.
func TrimTimeZonePrefix(name string) string {
	return strings.TrimPrefix(strings.TrimPrefix(name, "right/"), "posix/")
}
