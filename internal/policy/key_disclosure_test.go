package policy

import (
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

// The rules can conflict after the root has withdrawn a group depth in favor of the previous one.
func TestRuleConflictNamesOnlyKeysOfTheChangedPrefix(t *testing.T) {
	cluster := &directory.Directory{Rules: []directory.Rule{
		{Region: "r00", ReplicaCount: 3},
		{Prefix: []byte("secret/"), GroupDepth: 1},
		{Prefix: []byte("secret/merger/"), Region: "r01"},
	}}
	for prefix, isNamed := range map[string]bool{"public/": false, "secret/": true} {
		_, err := UpdateRules(cluster, RuleUpdate{Prefix: []byte(prefix), RetentionMs: new(uint64(1000))})
		if err == nil || strings.Contains(err.Error(), "secret/merger/") != isNamed {
			t.Errorf("the update of %q ended with %v; expected a conflict (naming its key: %v)", prefix, err, isNamed)
		}
	}
}
