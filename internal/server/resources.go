package server

import (
	"cmp"
	"fmt"

	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// The default disk reserve is a tenth of the disk, up to this size.
const maxDefaultDiskReserveBytes = 2 << 30

func getBudgets(options Options) (node.Budgets, error) {
	space, err := filesystem.System.GetDiskUsage(options.DataDirectory)
	if err != nil {
		return node.Budgets{}, fmt.Errorf("measure the disk: %w", err)
	}
	return node.Budgets{
		DiskReserveBytes:   cmp.Or(options.DiskReserveBytes, int64(min(space.TotalBytes/10, maxDefaultDiskReserveBytes))),
		MayShrinkRetention: options.MayShrinkRetention,
	}, nil
}
