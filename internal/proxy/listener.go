package proxy

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Listen listens on address, which is unix:PATH or a HOST:PORT on loopback. Whoever connects acts with the identity of the
// proxy, so it refuses every other address.
func Listen(address string) (net.Listener, error) {
	if path, isSocket := strings.CutPrefix(address, "unix:"); isSocket {
		// gRPC clients also write an absolute path as unix:///PATH.
		if strings.HasPrefix(path, "///") {
			path = path[len("//"):]
		}
		return listenOnSocket(path)
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, newInvalidError("the listen address %q is neither unix:PATH nor HOST:PORT: %v", address, err)
	}
	if !resolved.IP.IsLoopback() {
		return nil, newInvalidError("the listen address %q is not on loopback; every caller gets the grants of the proxy, "+
			"so it listens only on unix:PATH or on an address such as 127.0.0.1:7410", address)
	}
	return net.ListenTCP("tcp", resolved)
}

// socketListener removes its socket when it is closed, and then lets another proxy use the path.
type socketListener struct {
	net.Listener
	closeOnce func() error
}

func (l socketListener) Close() error { return l.closeOnce() }

// listenOnSocket holds a lock on the file PATH.lock until Close. Without that, two starting proxies could both find a
// stale socket, and the second could remove the new socket of the first.
func listenOnSocket(path string) (net.Listener, error) {
	if maxBytes := len(unix.RawSockaddrUnix{}.Path) - 1; path == "" || len(path) > maxBytes {
		return nil, newInvalidError("the socket path %q has %d bytes; it must have 1 to %d", path, len(path), maxBytes)
	}
	if path[0] == '@' {
		return nil, newInvalidError("the socket %q is abstract, so every user could open it; name a file", path)
	}
	lock, err := os.OpenFile(path+".lock", os.O_CREATE|os.O_RDWR|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock the socket %s: %w", path, err)
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil, errors.Join(fmt.Errorf("another proxy listens on %s", path), lock.Close())
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", lock.Name(), err), lock.Close())
	}
	if err := removeStaleSocket(path); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	listener, err := createPrivateSocket(path)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("listen on %s: %w", path, err), lock.Close())
	}
	return socketListener{listener, sync.OnceValue(func() error {
		_ = os.Remove(path) // The next proxy removes a socket that remains.
		return errors.Join(listener.Close(), lock.Close())
	})}, nil
}

// removeStaleSocket removes path if it is a socket on which no process listens. It fails for any other file.
func removeStaleSocket(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() != fs.ModeSocket:
		return newInvalidError("%s exists, and is not a socket", path)
	}
	connection, err := net.Dial("unix", path)
	if err == nil {
		return errors.Join(fmt.Errorf("another process listens on %s", path), connection.Close())
	}
	if !errors.Is(err, unix.ECONNREFUSED) {
		return fmt.Errorf("check whether a process listens on %s: %w", path, err)
	}
	return os.Remove(path)
}

// createPrivateSocket sets the mode of the socket between bind and listen, while nobody can connect. net.Listen does both
// at once, so another user could connect before a later chmod, and keep that connection.
func createPrivateSocket(path string) (net.Listener, error) {
	syscall.ForkLock.RLock()
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err == nil {
		unix.CloseOnExec(descriptor)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), path)
	defer func() { _ = file.Close() }() // The listener has its own descriptor.
	if err := unix.Bind(descriptor, &unix.SockaddrUnix{Name: path}); err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, err
	}
	if err := unix.Listen(descriptor, unix.SOMAXCONN); err != nil {
		return nil, err
	}
	return net.FileListener(file)
}
