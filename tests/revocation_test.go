package tests

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/server"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestDecommissionRevokesEarlierCertificates(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	const running, stopped = "r00-n0", "r00-n1"
	c.addNode("z0")
	c.addNode("z1")
	c.runCommand("node", "decommission", running).requireExitCode(t, 0)
	c.killNodes(stopped)
	c.runCommand("node", "decommission", stopped).requireExitCode(t, 0)

	// Both nodes learn of their decommission, although no peer accepts them.
	runBinary(t, c.getNode(stopped).Command[1:]...).requireExitCode(t, 0)
	c.waitForStatus("the node has exited", func(*cutlinev1.Status) bool { return !c.IsRunning(running) })
	removed := c.getNode(running)
	_, err := os.Stat(filepath.Join(removed.DataDirectory, server.DecommissionedFileName))
	requireNoError(t, err)

	requireNoError(t, os.RemoveAll(removed.DataDirectory))
	runBinary(t, removed.Command[1:]...).requireMessage(t, 2, "the certificate was issued before")

	// The cluster cannot tell this certificate from an unused one whose issuer had its clock ahead.
	c.runCerts("node", running)
	refusal := runBinary(t, removed.Command[1:]...).requireExitCode(t, 2)
	incarnation := regexp.MustCompile(`--incarnation (\d+)`).FindStringSubmatch(refusal.stderr)
	if incarnation == nil {
		t.Fatalf("the refusal names no incarnation: %v", refusal)
	}
	c.runCerts("node", running, "--incarnation", incarnation[1])
	for _, description := range []string{"the new certificate has joined", "it has joined after a disk loss"} {
		c.restartNodes(running)
		c.waitForStatus(description, func(status *cutlinev1.Status) bool {
			return findNode(status, running).GetLive()
		})
		c.killNodes(running)
		c.runCerts("node", running) // A renewal keeps the incarnation.
		requireNoError(t, os.RemoveAll(removed.DataDirectory))
	}
}

func TestDecommissionRevokesRenewalFromClockAhead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	const name = "r00-n0"
	authority := devcluster.GetAuthority(c.directory)
	files := authority.GetFiles(certificates.Identity{Role: certificates.RoleNode, Name: name})
	signer, err := tls.LoadX509KeyPair(files.CAFile, filepath.Join(string(authority), "ca.key"))
	requireNoError(t, err)
	current, err := tls.LoadX509KeyPair(files.CertFile, files.KeyFile)
	requireNoError(t, err)
	current.Leaf.URIs = []*url.URL{{Scheme: "cutline", Opaque: fmt.Sprint("issued-at:", time.Now().Add(30*time.Minute).UnixMicro())}}
	renewed, err := x509.CreateCertificate(rand.Reader, current.Leaf, signer.Leaf, current.Leaf.PublicKey, signer.PrivateKey)
	requireNoError(t, err)
	c.killNodes(name)
	requireNoError(t, os.WriteFile(files.CertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: renewed}), 0o600))
	c.restartNodes(name)

	c.addNode("z0")
	c.runCommand("node", "decommission", name).requireExitCode(t, 0)
	c.waitForStatus("the node has exited", func(*cutlinev1.Status) bool { return !c.IsRunning(name) })
	removed := c.getNode(name)
	requireNoError(t, os.RemoveAll(removed.DataDirectory))
	runBinary(t, removed.Command[1:]...).requireMessage(t, 2, "the certificate was issued before")
}

func TestRevocationNeedsConfirmedStopOfUnreachableNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	const running, stopped = "r00-n0", "r00-n1"
	c.addNode("z0")
	c.addNode("z1")
	for _, prefix := range []string{"a/", "b/"} {
		c.runCommand("grant", "set", "tenant", prefix, "read").requireExitCode(t, 0)
	}
	c.runCommand("node", "decommission", running).requireExitCode(t, 0)
	c.waitForStatus("the node has exited", func(*cutlinev1.Status) bool { return !c.IsRunning(running) })
	c.runCommand("grant", "delete", "tenant", "a/").requireExitCode(t, 0)

	c.killNodes(stopped)
	c.runCommand("node", "confirm-stopped", stopped).requireExitCode(t, 4)
	c.runCommand("node", "confirm-stopped", "missing").requireExitCode(t, 3)
	c.runCommand("node", "decommission", stopped).requireExitCode(t, 0)
	c.runCommand("grant", "delete", "tenant", "b/").requireMessage(t, 6, "confirm-stopped")
	c.runCommand("node", "confirm-stopped", stopped).requireExitCode(t, 0)
	c.runCommand("grant", "delete", "tenant", "b/").requireExitCode(t, 3)
}
