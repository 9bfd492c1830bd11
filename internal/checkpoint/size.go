package checkpoint

// GetSizeBytes returns the size of the files in the current manifest. It does no I/O.
func (s *Store) GetSizeBytes() (sizeBytes int64) {
	s.mutex.Lock()
	files := s.current.Manifest.Files
	s.mutex.Unlock()
	for _, file := range files {
		sizeBytes += file.Size
	}
	return sizeBytes
}
