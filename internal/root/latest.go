package root

import "github.com/muralto/cutline/internal/cut"

// GetLatestCut returns the latest cut that the local root replica has applied, or nil.
func (s *Service) GetLatestCut() *cut.Cut {
	if running := s.machine.Load(); running != nil {
		if latest := running.latest.Load(); latest != nil && latest.Number > 0 {
			return latest
		}
	}
	return nil
}
