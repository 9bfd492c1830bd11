package placement

import (
	"bytes"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/policy"
)

// No cell can split at a longer prefix, so the cell of such a rule would stay misplaced.
func TestRulePrefixIsLimitedLikeKey(t *testing.T) {
	cluster := buildValidDirectory(t, buildIdentities(2, 3, 3), buildUniformLayout(3, 1))
	for length, expectedCode := range map[int]cutlinev1.ErrorCode{
		cutlinev1.MaxKeyBytes:     cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED,
		cutlinev1.MaxKeyBytes + 1: cutlinev1.ErrorCode_ERROR_CODE_INVALID,
	} {
		_, err := policy.UpdateRules(cluster, policy.RuleUpdate{Prefix: bytes.Repeat([]byte{'p'}, length), Region: &cluster.Nodes[5].Region})
		if cutlinev1.FindError(err).GetCode() != expectedCode {
			t.Errorf("a prefix of %d bytes returns %v; expected %v", length, err, expectedCode)
		}
	}
}
