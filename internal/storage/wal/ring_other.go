//go:build !linux

package wal

import (
	"errors"

	"github.com/muralto/cutline/internal/platform/executor"
)

func openRing(*executor.EventLoop, func()) (asyncWriter, error) { return nil, errors.ErrUnsupported }
