package policy

import (
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestConvertedNamespaceKeepsSettingsOfSourcePrefix(t *testing.T) {
	source, namespaces := []byte("/registry/"), []byte("~cutline/etcd/r1/")
	for name, test := range map[string]struct {
		rules    []directory.Rule
		expected string
	}{
		"no rule":      {nil, "none"},
		"other region": {[]directory.Rule{{Prefix: source, Region: "r2"}}, "none"},
		"mirror": {
			[]directory.Rule{{Prefix: source, Region: "r1", Mirrors: []string{"r0"}, Retention: time.Minute}}, "[] [r0] 0 60000",
		},
		"mirror in the region of the namespace": {[]directory.Rule{{Prefix: source, Mirrors: []string{"r1"}}}, "[] [r0] 0 0"},
		"nested rule": {
			[]directory.Rule{{Prefix: []byte("/registry/secrets/"), Region: "r1", Mirrors: []string{"r2"}, Retention: 2 * time.Hour}},
			"[] [r2] 0 7200000",
		},
		"voters": {[]directory.Rule{{Prefix: source, VoterRegions: []string{"r1", "r0", "r2"}, ReplicaCount: 5}}, "[r1 r0 r2] [] 5 0"},
		"stricter rule of the namespaces": {
			[]directory.Rule{
				{Prefix: source, Region: "r1", Mirrors: []string{"r0"}},
				{Prefix: []byte("~cutline/etcd/"), Mirrors: []string{"r0", "r2"}, Retention: 2 * time.Hour},
			}, "none",
		},
	} {
		cluster := &directory.Directory{
			Retention: time.Hour, Nodes: []directory.Node{{Region: "r0"}, {Region: "r1"}, {Region: "r2"}},
			Rules: append([]directory.Rule{{Region: "r0", ReplicaCount: 3}, {Prefix: namespaces, Region: "r1"}}, test.rules...),
		}
		actual := "none"
		if rule := PlanConversionRule(cluster, &directory.Namespace{Region: "r1", ID: 7, SourcePrefix: hex.EncodeToString(source)}); rule != nil {
			actual = fmt.Sprint(rule.VoterRegions.GetRegions(), rule.Mirrors.GetRegions(), rule.GetReplicaCount(), rule.GetRetentionMs())
		}
		if actual != test.expected {
			t.Errorf("%s: the voter regions, mirrors, replica count and retention are %s; expected %s", name, actual, test.expected)
		}
	}
}
