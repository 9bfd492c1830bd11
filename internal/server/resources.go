package server

import (
	"cmp"
	"fmt"

	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

const (
	// By default the stored data may use this share of the memory. The rest is for
	// logs, queues and garbage.
	defaultMemoryPercent = 60
	// The default disk reserve is a tenth of the disk, up to this size.
	maxDefaultDiskReserveBytes = 2 << 30
)

func getMemoryBudget(options Options, machineBytes int64) int64 {
	return cmp.Or(options.MemoryBudgetBytes, machineBytes/100*defaultMemoryPercent)
}

func getBudgets(options Options) (node.Budgets, error) {
	memoryBytes, err := getMemoryBytes()
	if err != nil {
		return node.Budgets{}, fmt.Errorf("measure the memory: %w", err)
	}
	space, err := filesystem.System.GetDiskUsage(options.DataDirectory)
	if err != nil {
		return node.Budgets{}, fmt.Errorf("measure the disk: %w", err)
	}
	return node.Budgets{
		MemoryBytes:        getMemoryBudget(options, memoryBytes),
		DiskReserveBytes:   cmp.Or(options.DiskReserveBytes, int64(min(space.TotalBytes/10, maxDefaultDiskReserveBytes))),
		MayShrinkRetention: options.MayShrinkRetention,
	}, nil
}
