//go:build !linux

package clock

import "time"

// readBootTime returns 0, so no suspend is measured.
func readBootTime() time.Duration { return 0 }
