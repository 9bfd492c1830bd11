package certificates_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"
)

const (
	roleNode   = certificates.RoleNode
	roleClient = certificates.RoleClient
)

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	checkSuccess(t, err)
	return content
}

func writeFile(t *testing.T, path string, content []byte) {
	t.Helper()
	checkSuccess(t, os.WriteFile(path, content, 0o600))
}

func checkSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkMessage(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v; expected one with %q", err, expected)
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func TestHalfWrittenFileKeepsPreviousVersion(t *testing.T) {
	authority := certtest.NewAuthority(t)
	authority.Require(authority.Rotate(time.Hour))
	files := authority.IssueFiles(roleNode, "n1")
	store, err := certificates.Load(files)
	checkSuccess(t, err)
	reloaded, previousKey := store.GetReloadSignal(), readFile(t, files.KeyFile)
	authority.IssueFiles(roleNode, "n1")
	for _, path := range []string{files.CAFile, files.CertFile, files.KeyFile} {
		content := readFile(t, path)
		for length := range len(content) - 1 {
			if writeFile(t, path, content[:length]); store.Reload() == nil || isClosed(reloaded) {
				t.Fatalf("the first %d of %d bytes of %s were accepted", length, len(content), path)
			}
		}
		writeFile(t, path, content)
	}
	nextKey := readFile(t, files.KeyFile)
	writeFile(t, files.KeyFile, previousKey)
	checkMessage(t, store.Reload(), "does not match")
	writeFile(t, files.KeyFile, nextKey)
	if checkSuccess(t, store.Reload()); !isClosed(reloaded) {
		t.Fatal("the complete files were not loaded")
	}
}

func TestUnusableFilesAreNamed(t *testing.T) {
	authority := certtest.NewAuthority(t)
	node, client := authority.IssueFiles(roleNode, "n1"), authority.IssueFiles(roleClient, "n1")
	foreign := certtest.NewAuthority(t).IssueFiles(roleNode, "n1")
	for expected, files := range map[string]certificates.Files{
		"TLS needs three files":           {CAFile: node.CAFile},
		"no such file":                    {CAFile: node.CAFile, CertFile: node.CertFile + "x", KeyFile: node.KeyFile},
		"has no complete certificate":     {CAFile: node.CAFile, CertFile: node.KeyFile, KeyFile: node.CertFile},
		"signed by unknown authority":     {CAFile: foreign.CAFile, CertFile: node.CertFile, KeyFile: node.KeyFile},
		`client "n1", not of node "n1"`:   client,
		`node "n2", not of node "n1"`:     authority.IssueFiles(roleNode, "n2"),
		"must have either OU=cutline-nod": {CAFile: node.CAFile, CertFile: node.CAFile, KeyFile: strings.TrimSuffix(node.CAFile, "crt") + "key"},
	} {
		_, err := certificates.LoadNode(files, "n1", "127.0.0.1")
		checkMessage(t, err, expected)
	}
	_, err := certificates.LoadNode(node, "n1", "n1.example.com")
	checkMessage(t, err, "does not name the advertised host n1.example.com")

	store, err := certificates.Load(node)
	checkSuccess(t, err)
	writeFile(t, node.CertFile, readFile(t, client.CertFile))
	writeFile(t, node.KeyFile, readFile(t, client.KeyFile))
	checkMessage(t, store.Reload(), `is now the certificate of client "n1"`)
}

func TestFilesFromOtherEditorsLoad(t *testing.T) {
	files := certtest.NewAuthority(t).IssueFiles(roleClient, "dns")
	for _, path := range []string{files.CAFile, files.CertFile, files.KeyFile} {
		content := append([]byte("\ufeff"), append(readFile(t, path), "\n# comment\n"...)...)
		writeFile(t, path, bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n")))
	}
	_, err := certificates.Load(files)
	checkSuccess(t, err)
}

func TestAuthorityGuardsItsFiles(t *testing.T) {
	authority := certtest.NewAuthority(t)
	if _, err := authority.Create(time.Hour); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second authority was created with the error %v", err)
	}
	for _, name := range []string{"", "../x", "a b", "*", strings.Repeat("n", 65)} {
		_, err := authority.Issue(certificates.Identity{Role: roleClient, Name: name}, nil, time.Hour)
		checkMessage(t, err, "must have 1 to 64")
	}
	_, err := authority.Issue(certificates.Identity{Role: roleNode, Name: "n1"}, []string{"host:7400"}, time.Hour)
	checkMessage(t, err, "must not have a port")
	info, err := os.Stat(authority.IssueFiles(roleClient, "dns").KeyFile)
	if checkSuccess(t, err); info.Mode().Perm() != 0o600 {
		t.Errorf("a key has mode %v", info.Mode())
	}
}

func TestPeerIsTrustedUntilExpiryOrRemovalOfItsAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		authority := certtest.NewAuthority(t)
		store := authority.IssueStore(roleNode, "n1")
		go store.WatchFiles(ctx, slog.New(slog.DiscardHandler))
		previous := store.WatchPeer(ctx, authority.IssueState(roleClient, "dns"))

		authority.Require(authority.Rotate(2 * time.Hour))
		next := authority.IssueState(roleClient, "dns")
		if store.IsPeerTrusted(next) {
			t.Fatal("an authority is trusted before it is loaded")
		}
		// The node's own certificate still needs the previous authority.
		bothAuthorities := readFile(t, authority.GetCAFile())
		authority.Require(authority.RemovePrevious())
		if time.Sleep(time.Second); previous.Err() != nil || !store.IsRejectingFiles() {
			t.Fatal("the node dropped the authority of its own certificate")
		}
		writeFile(t, authority.GetCAFile(), bothAuthorities)
		authority.IssueFiles(roleNode, "n1")
		if time.Sleep(time.Second); previous.Err() != nil || !store.IsPeerTrusted(next) || store.IsRejectingFiles() {
			t.Fatal("the node does not trust both authorities")
		}
		authority.Require(authority.RemovePrevious())
		renewed := store.WatchPeer(ctx, next)
		if time.Sleep(time.Second); previous.Err() == nil || renewed.Err() != nil {
			t.Fatal("the node does not trust only the new authority")
		}
		if remaining := time.Until(store.GetExpiry()); remaining != time.Hour-2*time.Second {
			t.Errorf("the certificate expires in %v", remaining)
		}
		cancel()
		renewed = store.WatchPeer(t.Context(), next)
		if time.Sleep(time.Hour); renewed.Err() == nil {
			t.Fatal("an expired certificate is still trusted")
		}
		_, err := certificates.Load(authority.GetFiles(store.GetIdentity()))
		checkMessage(t, err, "has expired")
	})
}
