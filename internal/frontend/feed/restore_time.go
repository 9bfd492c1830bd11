package feed

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// The start of a feed may name a state of the source of a later restore. The positions of the feed then pass
// Directory.RestoredAt, although its consumer still holds keys of the source. So a feed keeps its start, and its tokens
// carry the RestoredAt against which that was checked.

// unknownStartRevision precedes every restore. It stands for a resume token or a cut number.
const unknownStartRevision = 1

// checkRestoreTime must precede each response. It returns an EXPIRED error if a restore has expired s.startRevision.
func (s *subscription) checkRestoreTime() *cutlinev1.Error {
	restoredAt := s.consumer.hub.config.GetDirectory().RestoredAt
	if restoredAt <= s.restoredAt {
		return nil
	}
	if s.startRevision > 0 && s.startRevision < restoredAt {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
			"the start of the feed of %v is not retained: this cluster was restored later, at %d (%s)",
			s.keys, restoredAt, time.UnixMicro(restoredAt).UTC().Format(time.RFC3339))
	}
	s.restoredAt = restoredAt
	return nil
}
