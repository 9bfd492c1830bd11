package checkpoint

import "github.com/muralto/cutline/internal/storage/volume"

// RunWithBallast runs task, whose writes to s may use the ballast of the volume, if there is one.
// See volume.Volume.RunWithBallast.
func (s *Store) RunWithBallast(task func() error) error {
	if dataVolume, hasBallast := s.fs.(*volume.Volume); hasBallast {
		return dataVolume.RunWithBallast(s.path, task)
	}
	return task()
}
