package mutation

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// mutationVariable is the environment variable that selects a mutation of a binary from buildMutants.
const mutationVariable = "ACTIVE_MUTATION"

// An insertion makes a function run its mutated body instead of its own, while its mutation is active.
type insertion struct {
	packageName string
	// offset is the start of the statements of the function in the unmodified file.
	offset    int
	statement string
}

// buildInsertion fails unless applied.original occurs once in source, within the body of a function.
func buildInsertion(source string, applied mutation) (insertion, error) {
	if count := strings.Count(source, applied.original); count != 1 {
		return insertion{}, fmt.Errorf("%s has %d occurrences of %q, expected 1", applied.path, count, applied.original)
	}
	file, err := parser.ParseFile(token.NewFileSet(), applied.path, source, parser.SkipObjectResolution)
	if err != nil {
		return insertion{}, err
	}
	getText := func(node ast.Node) string { return source[node.Pos()-file.FileStart : node.End()-file.FileStart] }
	for _, declaration := range file.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction || function.Body == nil || !strings.Contains(getText(function.Body), applied.original) {
			continue
		}
		body := strings.Replace(getText(function.Body), applied.original, applied.replacement, 1)
		call := formatTailCall(function.Type, body, getText)
		return insertion{
			packageName: file.Name.Name,
			offset:      int(function.Body.Lbrace-file.FileStart) + 1,
			statement:   fmt.Sprintf("if activeMutation == %q { %s };", applied.name, call),
		}, nil
	}
	return insertion{}, fmt.Errorf("%q is outside the function bodies of %s; mutate a use of it instead",
		applied.original, applied.path)
}

// formatTailCall returns statements that run body as a function literal, and return its results. The literal
// redeclares the parameters of signature, so that := in body assigns to the same variables as in the original.
func formatTailCall(signature *ast.FuncType, body string, getText func(ast.Node) string) string {
	var parameters, arguments []string
	for _, field := range signature.Params.List {
		for _, name := range field.Names {
			if name.Name == "_" {
				continue
			}
			parameters = append(parameters, name.Name+" "+getText(field.Type))
			if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
				arguments = append(arguments, name.Name+"...")
			} else {
				arguments = append(arguments, name.Name)
			}
		}
	}
	parameterList, argumentList := strings.Join(parameters, ", "), strings.Join(arguments, ", ")
	if signature.Results == nil {
		return fmt.Sprintf("func(%s) %s(%s); return", parameterList, body, argumentList)
	}
	return fmt.Sprintf("return func(%s) %s %s(%s)", parameterList, getText(signature.Results), body, argumentList)
}

func readSource(t *testing.T, path string) string {
	source, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	requireSuccess(t, err)
	return string(source)
}

// generateSources returns, by path, the files that add all of included to their packages. It omits an outdated
// mutation, whose own test fails in requireApplicable.
func generateSources(t *testing.T, included []mutation) map[string]string {
	sources, statements := map[string]string{}, map[string]map[int]string{}
	for _, applied := range included {
		inserted, err := buildInsertion(readSource(t, applied.path), applied)
		if err != nil {
			continue
		}
		if statements[applied.path] == nil {
			statements[applied.path] = map[int]string{}
		}
		statements[applied.path][inserted.offset] += inserted.statement
		sources[filepath.Join(filepath.Dir(applied.path), "active_mutation.go")] = fmt.Sprintf(
			`package %s; import "os"; var activeMutation = os.Getenv(%q)`, inserted.packageName, mutationVariable)
	}
	for path, byOffset := range statements {
		source := readSource(t, path)
		for _, offset := range slices.Backward(slices.Sorted(maps.Keys(byOffset))) {
			source = source[:offset] + byOffset[offset] + source[offset:]
		}
		sources[path] = source
	}
	return sources
}

// writeOverlay returns the path of a file for `go test -overlay` that adds all of included.
func writeOverlay(t *testing.T, included []mutation) string {
	outputDirectory, replacements := t.TempDir(), map[string]string{}
	for path, source := range generateSources(t, included) {
		replacements[path] = filepath.Join(outputDirectory, strings.ReplaceAll(path, "/", "-"))
		requireSuccess(t, os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	requireSuccess(t, err)
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	requireSuccess(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// requireApplicable fails if a change of the source has outdated applied, or if its result has a syntax error.
func requireApplicable(t *testing.T, applied mutation) {
	inserted, err := buildInsertion(readSource(t, applied.path), applied)
	requireSuccess(t, err)
	_, err = parser.ParseExpr("func() {" + inserted.statement + "}")
	requireSuccess(t, err)
}
