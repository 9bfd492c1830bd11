package mutation

import (
	"slices"
	"strings"
	"testing"
)

// runScriptedMutations requires each of scripted to fail its scenario, a test in the package that selectPackage
// returns. Without -mutations, it only requires that each still applies.
func runScriptedMutations(t *testing.T, scripted []mutation, selectPackage func(scenario string) string) {
	t.Parallel()
	edits := slices.Clone(scripted)
	for _, applied := range scripted {
		if applied.secondGuard != nil {
			edit := *applied.secondGuard
			edit.name = applied.name
			requireApplicable(t, edit)
			edits = append(edits, edit)
		}
	}
	overlayPath, binaries := writeOverlay(t, edits), map[string]*mutantBinary{}
	for _, applied := range scripted {
		packagePath := selectPackage(applied.scenario)
		if *isEnabled && binaries[packagePath] == nil {
			binaries[packagePath] = buildMutants(t, overlayPath, packagePath)
		}
		binary := binaries[packagePath]
		t.Run(applied.name, func(t *testing.T) {
			t.Parallel()
			requireApplicable(t, applied)
			if !*isEnabled {
				t.Skip("the mutation applies; running it needs -mutations")
			}
			binary.requirePassWithoutMutation(t, applied.scenario)
			if applied.needsViolation {
				found := findAnyViolation(t, mutant{binary, applied.name}, applied.scenario)
				if found == nil {
					t.Fatalf("%s found no safety violation", applied.scenario)
				}
				t.Logf("| %s | %s | %s |\n%s", applied.name, found.testName, found.checkName, found.message)
				return
			}
			err := runCommand(mutant{binary, applied.name}.buildCommand(t.Context(), applied.scenario))
			if err == nil || !strings.Contains(err.Error(), "--- FAIL: "+applied.scenario) {
				t.Fatalf("%s did not fail; its error is %v", applied.scenario, err)
			}
		})
	}
}
