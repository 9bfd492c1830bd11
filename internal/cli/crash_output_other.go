//go:build !linux

package cli

import "os"

// unblockCrashOutput changes nothing on the systems that serve only for development.
func unblockCrashOutput() (logOutput *os.File, err error) { return os.Stderr, nil }
