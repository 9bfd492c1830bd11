package feed

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A restore of v0.3 or earlier kept the ID of its target. The tokens of such a cluster end with its
// Directory.LegacyRestoredAt, which distinguishes them from the tokens that it issued before that restore.

// appendLegacyRestoreTime extends the token at buffer[start:].
func (t *tokenCodec) appendLegacyRestoreTime(buffer []byte, start int) []byte {
	return t.appendSuffix(buffer, start, legacyRestoreTimeSuffix, t.legacyRestoredAt)
}

// splitLegacyRestoreTime reverses appendLegacyRestoreTime. It returns an EXPIRED error if token precedes the restore.
func (t *tokenCodec) splitLegacyRestoreTime(token []byte) ([]byte, *cutlinev1.Error) {
	inner, restoredAt := t.splitSuffix(token, legacyRestoreTimeSuffix)
	if restoredAt < t.legacyRestoredAt {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
			"the start of the feed of %v is not retained: this cluster was restored later, at %d (%s)",
			t.keys, t.legacyRestoredAt, time.UnixMicro(t.legacyRestoredAt).UTC().Format(time.RFC3339))
	}
	t.legacyRestoredAt = restoredAt
	return inner, nil
}
