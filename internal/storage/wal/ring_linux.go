package wal

import (
	"errors"

	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// openRing returns an asyncWriter whose results make loop call handleResult. It runs on loop.
func openRing(loop *executor.EventLoop, handleResult func()) (asyncWriter, error) {
	ring, err := filesystem.NewRing()
	if err != nil {
		return nil, err
	}
	if err := loop.Watch(ring.GetDescriptor(), executor.Readable, func(executor.Events) { handleResult() }); err != nil {
		return nil, errors.Join(err, ring.Close())
	}
	return ring, nil
}
