package feed

import (
	"bytes"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestLegacyRestoreExpiresOnlyEarlierTokens(t *testing.T) {
	newCodec := func(restoredAt int64) *tokenCodec {
		return new(newTokenCodec(changesToken, &directory.Directory{ClusterID: "cluster", LegacyRestoredAt: restoredAt}, keyspace.Range{}))
	}
	for issuerRestoredAt, isExpired := range map[int64]bool{0: true, 40: true, 50: false, 60: false} {
		issuer := newCodec(issuerRestoredAt)
		expected := issuer.appendToken(nil, 7, nil)
		inner, err := newCodec(50).splitLegacyRestoreTime(issuer.appendLegacyRestoreTime(bytes.Clone(expected), 0))
		if (err.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED) != isExpired || !isExpired && !bytes.Equal(inner, expected) {
			t.Errorf("a token with restore time %d gives %x and error %v; expected %x, expired: %v", issuerRestoredAt, inner, err, expected, isExpired)
		}
	}
}
