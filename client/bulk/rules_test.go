package bulk

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// resolveRule returns the effective settings of key under rules.
func resolveRule(rules []Rule, key string) (resolved Rule) {
	for length := range len(key) + 1 {
		resolved.addInnerRule(findRule(rules, key[:length]))
	}
	return resolved
}

func TestRestoredRulesApplyExactlyToTheKeysOfTheBackup(t *testing.T) {
	prefixes := []string{"", "a/", "a/b", "a/b/", "a/b/c/", "a/d/", "e/"}
	rapid.Check(t, func(t *rapid.T) {
		keys := client.Prefix(rapid.SampledFrom(prefixes).Draw(t, "prefix"))
		var backedUp []Rule
		for _, prefix := range prefixes {
			if !client.Prefix(prefix).Intersect(keys).IsEmpty() {
				backedUp = append(backedUp, Rule{
					Prefix: []byte(prefix), Region: rapid.SampledFrom([]string{"", "r00", "r01"}).Draw(t, "region"),
					RetentionMs: rapid.Int64Range(0, 2).Draw(t, "retention"), GroupDepth: rapid.Uint32Range(0, 2).Draw(t, "depth"),
					Mirrors: rapid.SampledFrom([][]string{nil, {"r02"}, {"r03"}}).Draw(t, "mirrors"),
				})
			}
		}
		planned, _ := planRules(backedUp, nil, keys)
		for _, prefix := range prefixes {
			var expected Rule
			key := prefix + "key"
			if keys.Contains(key) {
				expected = resolveRule(backedUp, key)
			}
			if actual := resolveRule(planned, key); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("key %q has the settings %+v; expected %+v", key, actual, expected)
			}
		}
		if repeated, conflicts := planRules(backedUp, planned, keys); len(repeated)+len(conflicts) > 0 {
			t.Fatalf("a repetition sets the rules %+v, and reports conflicts at %q", repeated, conflicts)
		}
	})
}

func TestEnclosingRuleDoesNotOverrideInnerRuleOfTarget(t *testing.T) {
	existing := []Rule{{Prefix: []byte("tenants/"), RetentionMs: 720}}
	planned, conflicts := planRules([]Rule{{RetentionMs: 10}}, existing, client.Prefix("tenants/acme/"))
	if len(planned) > 0 || !slices.Equal(conflicts, []string{"tenants/"}) {
		t.Fatalf("the planned rules are %+v, with conflicts at %q; expected none, and one conflict", planned, conflicts)
	}
}

func TestRateLimitOfPrincipalWithOtherKeysIsNotRestored(t *testing.T) {
	restorer := settingsRestorer{keys: client.Prefix("a/"), result: new(RestoreResult)}
	settings := Settings{RateLimits: []*cutlinev1.RateLimit{{Principal: "inside", Rate: 1}, {Principal: "outside", Rate: 1}}}
	existing := &cutlinev1.ListAccessResponse{Grants: []*cutlinev1.Grant{
		{Principal: "inside", Prefix: []byte("a/b/")}, {Principal: "outside", Prefix: []byte("b/")},
	}}
	if limits := restorer.removeSharedLimits(settings, existing).RateLimits; len(limits) != 1 || limits[0].Principal != "inside" {
		t.Fatalf("the restored limits are %v; expected only that of the principal inside", limits)
	}
}

func TestBackupReplacesDefaultsOfInit(t *testing.T) {
	const hourMs = 3_600_000
	listed := []client.Rule{
		{Region: "a", Retention: time.Hour, Inherited: []string{"retention_ms"}},
		{Prefix: "b/", Region: "b", Inherited: []string{"retention_ms"}},
		{Prefix: "c/", Region: "b", Inherited: []string{"retention_ms"}},
	}
	moved := Rule{Prefix: []byte("b/"), Region: "a", Mirrors: []string{"b"}}
	settings := Settings{Rules: []Rule{{Region: "a"}, moved, {Prefix: []byte("c/"), Region: "a"}}}
	for defaultMs, expected := range map[int64][]Rule{
		720 * hourMs: {{Prefix: []byte{}, RetentionMs: 720 * hourMs}, moved}, hourMs: {moved}, hourMs / 2: {moved}, 0: {moved},
	} {
		settings.DefaultRetentionMs = defaultMs
		rules, existing := settings.listRulesWithDefault(findDefaultRetention(listed)), selectRules(listed, client.Prefix(""))
		unsetRegionalRules(existing, rules)
		planned, conflicts := planRules(rules, existing, client.Prefix(""))
		if !reflect.DeepEqual(planned, expected) || !slices.Equal(conflicts, []string{"c/"}) {
			t.Errorf("with a default of %d ms, the rules are %+v and the conflicts %q; expected %+v and c/", defaultMs, planned, conflicts, expected)
		}
	}
}

func TestPrefixBelowDeletedRegionalRuleKeepsItsRegion(t *testing.T) {
	listed := []client.Rule{{Region: "r00"}, {Prefix: "r01/", Region: "r01"}}
	for _, prefix := range []string{"r01/", "r01/a/"} {
		for _, isLive := range []bool{false, true} {
			restorer := settingsRestorer{keys: client.Prefix(prefix), isLive: isLive, result: new(RestoreResult)}
			restorer.hasRows = func(client.Range) (bool, error) { return true, nil }
			existing := selectRules(listed, restorer.keys)
			rules, err := restorer.clearRegionalRules(existing, []Rule{{Region: "r00"}})
			requireNoError(t, err)
			planned, conflicts := planRules(rules, existing, restorer.keys)
			if isMoved := findRule(planned, prefix).Region == "r00"; isMoved == isLive || (len(conflicts) > 0) != isLive {
				t.Errorf("prefix %q with isLive %t has the rules %+v, and conflicts at %q", prefix, isLive, planned, conflicts)
			}
		}
	}
}
