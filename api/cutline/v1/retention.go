package cutlinev1

import (
	"fmt"
	"time"
)

// DescribeWindow returns the default window as text, with the reason if it is shortened.
func (s *RetentionStatus) DescribeWindow() string {
	configured := time.Duration(s.GetConfiguredWindowMs()) * time.Millisecond
	if s.GetShrunkBy() == "" {
		return configured.String()
	}
	window := (time.Duration(s.WindowMs) * time.Millisecond).Round(time.Second)
	return fmt.Sprintf("%v, shortened from %v because the disk of node %q was nearly full", window, configured, s.ShrunkBy)
}
