package tests

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// No command revokes a client certificate, and neither does the issue of its successor.
func TestKnownBugReplacedClientCertificateStaysValid(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	files := c.newPrincipal("service", c.ListEndpoints(), "a/", "write").files
	copyFile := func(path string) string { return writeTemporaryFile(t, string(readFile(t, path))) }
	replaced := client.TLSFiles{CAFile: files.CAFile, CertFile: copyFile(files.CertFile), KeyFile: copyFile(files.KeyFile)}
	c.changeAccess("grant", "delete", "service", "a/")
	identity := certificates.Identity{Role: certificates.RoleClient, Name: "service"}
	_, err := devcluster.GetAuthority(c.directory).Issue(identity, nil, time.Hour)
	requireNoError(t, err)
	c.changeAccess("grant", "set", "service", "a/", "write")
	c.runCommand(append([]string{"put", "a/key", "value"}, listTLSArguments(replaced)...)...).requireExitCode(t, 0)
}

// hasFileWithText looks for either half of text, because a sector boundary of the WAL can divide one.
func hasFileWithText(t *testing.T, directory, text string) (isFound bool) {
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !isFound && entry.Type().IsRegular() {
			content, middle := readFile(t, path), len(text)/2
			isFound = bytes.Contains(content, []byte(text[:middle])) || bytes.Contains(content, []byte(text[middle:]))
		}
		return err
	}))
	return isFound
}

func TestKnownBugDataDirectoriesAndBackupsAreNotEncrypted(t *testing.T) {
	t.Parallel()
	source, secret := startCluster(t, devcluster.Config{UsesTLS: true}), rand.Text()
	source.runWrite("put", "a/key", secret)
	backupDirectory := source.createBackup()
	source.waitUntilReplicated()
	source.killNodes(source.listNames()...)
	requireEqual(t, "whether a data file has the value", hasFileWithText(t, source.ListNodes()[0].DataDirectory, secret), true)

	// The target has no certificate or key of the source.
	target := startCluster(t, devcluster.Config{})
	target.runCommand("restore", backupDirectory, "--prefix", "a/").requireExitCode(t, 0)
	target.requireValues(map[string]string{"a/key": secret})
}

func TestKnownBugReaderDetectsPinOfAnotherPrincipal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	reader := c.newPrincipal("reader", c.ListEndpoints(), "a/", "read")
	c.runWrite("put", "a/key", "value")
	c.runCommand("pin", "create", "audit", "--cut", fmt.Sprint(c.waitForCompleteCut().GetCut())).requireExitCode(t, 0)
	reader.runCommand("get", "a/key", "--pin", "audit").requireExitCode(t, 0)
	reader.runCommand("get", "a/key", "--pin", "absent").requireExitCode(t, 3)
}
