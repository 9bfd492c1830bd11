package workload

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"
)

const minimalWorkload = `{
  "key_count": 1e3, "base_rate": 100, "duration_s": 1.5, "client_count": 2,
  "classes": [{"key_template": "k/{region}/{tenant}/{id}", "key_share": 1, "value": {"median_bytes": 50}, "mix": {"get": 1}}]
}`

func parseWorkload(t testing.TB, source string) *Workload {
	t.Helper()
	parsed, err := Parse([]byte(source))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func loadWorkload(t testing.TB, name string) *Workload {
	t.Helper()
	loaded, err := Load("../../../workloads/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestParseAppliesDefaults(t *testing.T) {
	expected := &Workload{
		Seed: 1, KeyCount: 1000, BaseRate: 100, Duration: 1500 * time.Millisecond, RegionCount: 1, ClientCount: 2, ClientsPerConnection: 1,
		Classes: []Class{{
			KeyTemplate: "k/{region}/{tenant}/{id}", KeyShare: 1, KeysPerTenant: 1000, TenantSkew: 1, ListLimit: 20,
			Value: &Value{MedianBytes: 50, MaxBytes: MaxValueBytes}, Mix: [OperationCount]float64{Get: 1},
		}},
	}
	for _, source := range []string{minimalWorkload, "\ufeff" + strings.ReplaceAll(minimalWorkload, "\n", "\r\n") + "\r\n"} {
		if actual := parseWorkload(t, source); !reflect.DeepEqual(actual, expected) {
			t.Errorf("parsed %+v; expected %+v", actual, expected)
		}
	}
}

func TestLoadReadsTheIncludedWorkloads(t *testing.T) {
	for name, expectedKeyBytes := range map[string]int{"control-plane": 43, "write-only": 48, "read-mostly": 48} {
		if actual := newDataset(t, loadWorkload(t, name)).KeySets[0].GetKeyBytes(); actual != expectedKeyBytes {
			t.Errorf("the first class of %s has keys of %d bytes; expected %d", name, actual, expectedKeyBytes)
		}
	}
}

func TestParseRejectsInvalidInput(t *testing.T) {
	const share, clients, mix = `"key_share": 1`, `"client_count": 2`, `"get": 1`
	const secondClass = `"classes": [{"key_share": 0, "counter_limit": 1, "key_template": `
	for _, testCase := range []struct{ old, replacement, expected string }{
		{minimalWorkload, " \n", "the file is empty"},
		{minimalWorkload, "[1]", "must hold one JSON object"},
		{"\n}", "\n} {}", "line 4: invalid character '{' after top-level value"},
		{"\n}", "", "line 3: unexpected end"},
		{share, share + ",", "line 3: invalid character ','"},
		{clients, `"Client_Count": 2`, `unknown field "Client_Count"`},
		{clients, `"seed": 2`, "required field client_count is missing"},
		{clients, clients + `, ` + clients, "field client_count appears twice"},
		{clients, `"client_count": 2.5`, "client_count is 2.5; it must be a 64-bit integer"},
		{clients, `"client_count": "2"`, `client_count is "2"; it must be an integer`},
		{clients, `"client_count": null`, "client_count is null"},
		{clients, clients + `, "region_count": 101`, "region_count is 101; it must be from 1 to 100"},
		{clients, clients + `, "warmup_s": -1`, "warmup_s: -1 seconds"},
		{clients, clients + `, "scans": [3]`, "scans[0] is 3; it must be an object"},
		{clients, clients + `, "scans": [{"prefix": "x", "period_s": 1}]`, "must be a prefix of a key_template"},
		{clients, clients + `, "scans": [{"prefix": "k/{reg", "period_s": 1}]`, "outside a placeholder"},
		{clients, clients + `, "scans": [{"prefix": "k/", "period_s": 0}]`, "scans[0].period_s is 0"},
		{`"base_rate": 100`, `"base_rate": 1e999`, "must be a finite number"},
		{share, `"key_share": 0.5`, "sum to 0.5"},
		{share, share + `, "id_order": "sorted"`, `classes[0].id_order is "sorted"`},
		{share, share + `, "tenant_skew": 0.5`, "classes[0].tenant_skew is 0.5"},
		{share, share + `, "remote_share": 1.5`, "classes[0].remote_share is 1.5"},
		{share, share + `, "counter_limit": 5`, "exactly one of classes[0].value and"},
		{share, share + `, "hot_spot": {"request_share": 0.1}`, "classes[0].hot_spot.key_count is missing"},
		{share, share + `, "phases": [{"duration_s": 0}]`, "classes[0].phases[0].duration_s is 0"},
		{"50", `50, "max_bytes": 65537`, "value.max_bytes is 65537"},
		{mix, `"update": 1`, `unknown field "classes[0].mix.update"`},
		{mix, `"get": 0`, "weights of all classes are 0"},
		{mix, mix + `, "cas": 2`, "at least mix.cas"},
		{mix, `"increment": 1`, "increment requires counter_limit"},
		{`"value": {"median_bytes": 50}, "mix": {"get"`, `"counter_limit": 1, "mix": {"put"`, "allows only get, list and increment"},
		{"{id}", "{id}/x", "last {id}"},
		{"k/{region}", "{region}", "it must be a literal"},
		{"k/", strings.Repeat("k", 228), "its keys have 257 bytes"},
		{`"classes": [`, secondClass + `"k/{region}{id}"},`, "must be unique"},
		{`"classes": [`, secondClass + `"k/r00/{region}{id}"},`, "must be unique"},
	} {
		_, err := Parse([]byte(strings.Replace(minimalWorkload, testCase.old, testCase.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("with %s the error is %v; expected %q", testCase.replacement, err, testCase.expected)
		}
	}
}

func TestFindPhaseRepeats(t *testing.T) {
	class := Class{Phases: []Phase{{3, 0.5}, {1, 2}}}
	for elapsed, expected := range map[time.Duration]Phase{0: {3, 0.5}, 3: {4, 2}, 4: {7, 0.5}, 11: {12, 2}} {
		if rateFactor, end := class.FindPhase(elapsed); (Phase{end, rateFactor}) != expected {
			t.Errorf("at %d the factor is %v until %d; expected %+v", elapsed, rateFactor, end, expected)
		}
	}
}

// FuzzParse also checks that every accepted workload yields valid keys and values.
func FuzzParse(f *testing.F) {
	f.Add([]byte(minimalWorkload))
	f.Add([]byte(strings.Replace(minimalWorkload, `"mix"`,
		`"read_theta": 100, "tenant_skew": 3, "keys_per_tenant": 1, "hot_spot": {"request_share": 0.5, "key_count": 9, "period_s": 1}, "mix"`, 1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := Parse(data)
		if err != nil {
			return
		}
		for _, keys := range newDataset(t, parsed).KeySets {
			region, index := keys.DrawStableKey(rand.New(rand.NewPCG(1, 2)), Get, 0, time.Second)
			key := keys.AppendKey(nil, region, index)
			if keys.GetListRange(key, region, index).StableCount == 0 {
				t.Fatalf("the tenant of key %q is empty", key)
			}
			if err := keys.VerifyValue(key, keys.AppendInitialValue(nil, key, region, index)); err != nil {
				t.Fatal(err)
			}
		}
	})
}
