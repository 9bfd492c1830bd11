package gateway

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// nodeUsage is what a node adds to a status about its resources and its load.
type nodeUsage struct {
	DiskFreeBytes int64                          `json:"disk_free_bytes"`
	MemoryBytes   int64                          `json:"memory_bytes"`
	HistoryBytes  int64                          `json:"history_bytes"`
	Loads         map[directory.GroupID]cellLoad `json:"loads,omitempty"`
	// PinBytes is set only on request.
	PinBytes map[string]int64 `json:"pin_bytes,omitempty"`
}

type cellLoad struct {
	ReadRate   uint64 `json:"r,omitempty"`
	WriteRate  uint64 `json:"w,omitempty"`
	TableBytes uint64 `json:"b,omitempty"`
}

// measureUsage calls done inline, or on a worker if withPins is set.
func (g *Gateway) measureUsage(withPins bool, done func(nodeUsage)) {
	replicas := g.config.Replicas
	usage := nodeUsage{DiskFreeBytes: g.config.GetDiskFreeBytes(), MemoryBytes: replicas.GetMemoryBytes(), Loads: map[directory.GroupID]cellLoad{}}
	_, usage.HistoryBytes = replicas.GetHistoryUsage()
	for _, load := range replicas.ListLoads() {
		usage.Loads[load.Cell] = cellLoad{ReadRate: uint64(load.ReadRate), WriteRate: uint64(load.WriteRate), TableBytes: uint64(load.TableBytes)}
	}
	if !withPins {
		done(usage)
		return
	}
	replicas.MeasurePins(func(bytesByName map[string]int64) {
		usage.PinBytes = bytesByName
		done(usage)
	})
}

// addUsage completes status, which describes current, with the usage in answers and with the retention.
func (g *Gateway) addUsage(status *cutlinev1.Status, current *directory.Directory, answers leaderAnswers) {
	usageByName, loads := map[string]nodeUsage{}, map[directory.GroupID]cellLoad{}
	for id, answer := range answers {
		if node := current.GetNode(id); node != nil && !node.Retired {
			usageByName[node.Name] = answer.Usage
		}
		// Each replica applies every write, and answers a part of the reads.
		for cell, load := range answer.Usage.Loads {
			total := loads[cell]
			loads[cell] = cellLoad{total.ReadRate + load.ReadRate, max(total.WriteRate, load.WriteRate), max(total.TableBytes, load.TableBytes)}
		}
	}
	for _, node := range status.Nodes {
		usage := usageByName[node.Name]
		node.DiskFreeBytes, node.MemoryBytes, node.HistoryBytes = uint64(usage.DiskFreeBytes), uint64(usage.MemoryBytes), uint64(usage.HistoryBytes)
	}
	for _, cell := range status.Cells {
		load := loads[directory.GroupID(cell.Id)]
		cell.ReadsPerS, cell.WritesPerS, cell.TableBytes = load.ReadRate, load.WriteRate, load.TableBytes
	}
	summary := g.config.Replicas.GetRetention().Summary
	status.Retention = &cutlinev1.RetentionStatus{
		ConfiguredWindowMs: uint64(current.Retention.Milliseconds()), WindowMs: uint64(summary.DefaultWindow.Milliseconds()),
		ShrunkBy: summary.ShrunkBy, OldestCut: summary.OldestCut.Number, OldestSealedAt: summary.OldestCut.SealedAt,
	}
}

// MeasurePins asks every node what pins cost, and passes them with their DiskBytes to done.
func (g *Gateway) MeasurePins(pins []*cutlinev1.Pin, timeout time.Duration, done func(*cutlinev1.ListPinsResponse, error)) {
	current := g.routes.Load().directory
	g.collectLeaders(current, true, timeout, func(answers leaderAnswers) {
		response, sizes := &cutlinev1.ListPinsResponse{Pins: pins}, map[string]int64{}
		for index := range current.Nodes {
			node := &current.Nodes[index]
			answer, hasAnswered := answers[node.ID]
			if !hasAnswered && !node.Retired {
				response.UnreachableNodes = append(response.UnreachableNodes, node.Name)
			}
			for name, size := range answer.Usage.PinBytes {
				sizes[name] += size
			}
		}
		for _, pin := range pins {
			pin.DiskBytes = uint64(sizes[pin.Name])
		}
		done(response, nil)
	})
}
