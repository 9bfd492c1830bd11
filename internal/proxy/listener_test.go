package proxy

import (
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newSocketPath avoids t.TempDir, whose path may exceed the limit of a socket.
func newSocketPath(t *testing.T) string {
	directory, err := os.MkdirTemp("", "proxy-")
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(directory)) })
	return filepath.Join(directory, "proxy.sock")
}

func requireRefusal(t *testing.T, address, expectedMessage string) {
	t.Helper()
	if _, err := Listen(address); err == nil || !strings.Contains(err.Error(), expectedMessage) {
		t.Errorf("Listen(%q) returned %v; expected an error with %q", address, err, expectedMessage)
	}
}

func TestListenRefusesAddressesThatOthersReach(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "unix:@abstract", "unix:", "unix:/" + strings.Repeat("a", 200), "/path", ""} {
		if _, err := Listen(address); cutlinev1.FindError(err).GetCode() != cutlinev1.ErrorCode_ERROR_CODE_INVALID {
			t.Errorf("Listen(%q) returned %v; expected an invalid address", address, err)
		}
	}
	listener, err := Listen("127.0.0.1:0")
	requireNoError(t, err)
	requireNoError(t, listener.Close())
}

func TestSocketIsPrivateAndHasOneOwner(t *testing.T) {
	path := newSocketPath(t)
	listener, err := Listen("unix://" + path)
	requireNoError(t, err)
	info, err := os.Lstat(path)
	requireNoError(t, err)
	if expected := fs.ModeSocket | 0o600; info.Mode() != expected {
		t.Errorf("the mode of the socket is %v; expected %v", info.Mode(), expected)
	}
	requireRefusal(t, "unix:"+path, "another proxy listens")
	requireNoError(t, listener.Close())

	successor, err := Listen("unix:" + path)
	requireNoError(t, err)
	// A second Close must not remove the socket of the successor.
	requireNoError(t, listener.Close())
	connection, err := net.Dial("unix", path)
	requireNoError(t, err)
	requireNoError(t, connection.Close())
	requireNoError(t, successor.Close())
}

func TestListenReplacesOnlyStaleSocket(t *testing.T) {
	path := newSocketPath(t)
	requireNoError(t, os.WriteFile(path, []byte("data"), 0o600))
	requireRefusal(t, "unix:"+path, "is not a socket")
	requireNoError(t, os.Remove(path))

	foreign, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	requireNoError(t, err)
	requireRefusal(t, "unix:"+path, "another process listens")
	foreign.SetUnlinkOnClose(false)
	requireNoError(t, foreign.Close())
	listener, err := Listen("unix:" + path)
	requireNoError(t, err)
	requireNoError(t, listener.Close())
}
