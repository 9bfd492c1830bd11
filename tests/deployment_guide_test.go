package tests

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestDeploymentGuideBracketsIPv6Hosts(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../docs/deployment.md")
	requireNoError(t, err)
	assignments := regexp.MustCompile(`(?m)^(export CUTLINE_ENDPOINTS|host)=.*$`).FindAllString(string(guide), -1)
	command := exec.Command("sh", "-c", strings.Join(assignments, "\n")+"\necho \"$CUTLINE_ENDPOINTS $host\"")
	command.Dir = t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(command.Dir, "nodes.txt"), []byte("a r00 z0 fd00::1\nb r00 z1 b.example\n"), 0o600))
	output, err := command.Output()
	requireNoError(t, err)
	if expected := "[fd00::1]:7400,b.example:7400 [fd00::1]\n"; string(output) != expected {
		t.Errorf("the commands of the guide print %q, expected %q", output, expected)
	}
}
