package certificates

import "time"

// SetWallClock must precede WatchFiles and WatchPeer.
func (s *Store) SetWallClock(getTime func() time.Time) { s.clock.getTime = getTime }
