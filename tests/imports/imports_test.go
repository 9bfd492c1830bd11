// Package imports checks the direction of the imports between the packages of this module.
package imports

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "github.com/muralto/cutline/"

// layers lists directories from the lowest layer to the highest. A package belongs to the
// longest directory that contains it, and may import its own layer and the lower ones.
var layers = []string{
	"internal/platform",
	"internal/model",
	"api",
	"internal/apimodel",
	"internal/platform/certificates",
	"internal/flow",
	"internal/storage",
	"internal/archive/format",
	"internal/network",
	"internal/consensus",
	"internal/policy",
	"internal/leasing",
	"internal/twophase",
	"internal/cell",
	"internal/root",
	"internal/control/health",
	"internal/network/frames",
	"internal/frontend",
	"internal/control",
	"internal/archive",
	"internal/node",
	"internal/monitor",
	"internal/server",
	"client",
	"internal/proxy",
	"workloads",
	"internal/tools",
	"internal/cli",
	"cmd",
	"examples",
	"tests",
}

// clientDependencies lists the directories that a program links by importing the client.
var clientDependencies = []string{
	"api",
	"client",
	"internal/flow",
	"internal/model/freshness",
	"internal/model/keyspace",
	"internal/model/record",
	"internal/network/clientenv",
	"internal/network/connlimit",
	"internal/network/frames",
	"internal/network/socket",
	"internal/platform",
}

func isInDirectory(path, directory string) bool {
	return path == directory || strings.HasPrefix(path, directory+"/")
}

// findLayerIndex returns -1 if path is in no layer.
func findLayerIndex(path string) int {
	foundIndex := -1
	for index, directory := range layers {
		if isInDirectory(path, directory) && (foundIndex < 0 || len(directory) > len(layers[foundIndex])) {
			foundIndex = index
		}
	}
	return foundIndex
}

// listPackages returns the lines that `go list` prints for arguments.
func listPackages(t *testing.T, arguments ...string) []string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", append([]string{"list"}, arguments...)...)
	command.Dir = "../.."
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go list %v: %v", arguments, err)
	}
	return strings.Split(strings.TrimSpace(string(output)), "\n")
}

func TestImportsPointDownward(t *testing.T) {
	for _, line := range listPackages(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...") {
		paths := strings.Fields(line)
		importer := strings.TrimPrefix(paths[0], modulePrefix)
		layerIndex := findLayerIndex(importer)
		if layerIndex < 0 {
			t.Errorf("package %s is in no layer", importer)
			continue
		}
		for _, path := range paths[1:] {
			imported, isInModule := strings.CutPrefix(path, modulePrefix)
			if isInModule && findLayerIndex(imported) > layerIndex {
				t.Errorf("package %s imports %s, which is in a higher layer", importer, imported)
			}
		}
	}
}

func TestClientLinksNoServerCode(t *testing.T) {
	for _, path := range listPackages(t, "-deps", "./client") {
		dependency, isInModule := strings.CutPrefix(path, modulePrefix)
		isAllowed := slices.ContainsFunc(clientDependencies, func(directory string) bool {
			return isInDirectory(dependency, directory)
		})
		if isInModule && !isAllowed {
			t.Errorf("the client depends on %s", dependency)
		}
	}
}

// Tests use the memory file system of Pebble, whose error package links a crash-reporting client.
func TestServerLinksNoCrashReporter(t *testing.T) {
	for _, path := range listPackages(t, "-deps", "./cmd/cutline") {
		if isInDirectory(path, "github.com/cockroachdb") || isInDirectory(path, "github.com/getsentry") {
			t.Errorf("the binary depends on %s", path)
		}
	}
}
