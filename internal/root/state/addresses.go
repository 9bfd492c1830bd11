package state

import "github.com/muralto/cutline/internal/model/directory"

// updateAddresses ignores unknown disks and superseded addresses, so a delayed repetition changes nothing.
func (s *State) updateAddresses(announced []directory.Address) {
	next := s.Directory.Clone()
	next.Version++
	for _, address := range announced {
		if node := next.FindNodeByDisk(address.DiskID); node != nil && node.UpdateAddress(address) {
			s.Directory = next
		}
	}
}
