package quota

import (
	"fmt"
	"maps"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A quota counts only live rows, but overwrites add history. Each node therefore compares the files of a prefix with its
// own free space. While they exceed the share of the prefix, it tells the voters of those cells, which refuse puts. A pause
// of its replicas would protect the disk only until a failover or a split made them copy what they have missed.
//
// A node that other data has nearly filled must not stop the prefix, though. As for a full disk, a cell then refuses puts
// if that node leads it, or if it has no majority without such nodes. Otherwise its leader lets the replica pause.

const (
	// The files of a prefix may take fileAllowanceFactor times its quota, which the bases of its live rows can need. Beyond
	// that, they may take half of the space that the others leave.
	fileAllowanceFactor = 4
	// A disk is nearly full if other data leaves a prefix less than 1/minSpaceDivisor of its capacity.
	minSpaceDivisor = 10
	// A prefix reaches its share when its files equal the free space. If it starts at maxFileToFreeRatio, other data has grown.
	maxFileToFreeRatio = 3
	// diskRefusalDuration exceeds a round in which one accountant does not answer.
	diskRefusalDuration = 2 * callTimeout
)

// diskUsage is the size of the local replicas of a prefix.
type diskUsage struct {
	fileBytes int64
	// missedBytes is what the paused replicas would add by catching up.
	missedBytes int64
}

// exceedsDiskShare reports whether prefix may not have usage on this node. The empty prefix has no neighbours.
func (s *Service) exceedsDiskShare(prefix string, usage diskUsage) bool {
	return s.limits.exceedsDiskShare(prefix, usage, s.config.GetAvailableBytes())
}

func (l limits) exceedsDiskShare(prefix string, usage diskUsage, availableBytes int64) bool {
	quotaBytes, fileBytes := l.bytesByPrefix[prefix], usage.fileBytes+usage.missedBytes
	return prefix != "" && quotaBytes > 0 && fileBytes/fileAllowanceFactor > quotaBytes &&
		fileBytes-fileAllowanceFactor*quotaBytes > availableBytes-usage.missedBytes
}

// isFilledByOtherData reports whether this node would lack space even if prefix, which has usage, had kept to its share.
func (s *Service) isFilledByOtherData(prefix string, usage diskUsage) bool {
	return s.lacksSpace(prefix, usage, s.config.GetAvailableBytes())
}

// isFilledByLog reports whether the WAL, which keeps the size of a burst, exceeds all other data, and would alone give
// prefix enough space above the reserve.
func (s *Service) isFilledByLog(prefix string, usage diskUsage) bool {
	logBytes, freeBytes := s.config.GetLogBytes(), s.config.GetFreeBytes()
	otherBytes := s.config.GetCapacityBytes() - freeBytes - usage.fileBytes - logBytes
	return otherBytes < logBytes && !s.lacksSpace(prefix, usage, logBytes-max(0, s.config.ReserveBytes-freeBytes))
}

// lacksSpace reports whether availableBytes is far below the level at which the share stops prefix, which has usage.
func (s *Service) lacksSpace(prefix string, usage diskUsage, availableBytes int64) bool {
	return availableBytes < s.config.GetCapacityBytes()/minSpaceDivisor-usage.fileBytes ||
		availableBytes < (usage.fileBytes-fileAllowanceFactor*s.limits.bytesByPrefix[prefix])/maxFileToFreeRatio
}

// updateStoppedPrefix reports whether prefix, which exceeds its share, must refuse puts even if its cells do not need this
// node. That holds until the excess ends or the disk reaches its reserve, because the WAL and the pending flushes of a
// burst of that prefix would pass for other data. isFilledByLog also covers a restart, and a burst that reaches the reserve.
func (s *Service) updateStoppedPrefix(prefix string, usage diskUsage) bool {
	s.isStopped[prefix] = s.isFilledByLog(prefix, usage) ||
		s.config.GetAvailableBytes() > 0 && (s.isStopped[prefix] || !s.isFilledByOtherData(prefix, usage))
	return s.isStopped[prefix]
}

// checkDiskShares measures the prefixes whose files may exceed their share. sizes holds all local replicas.
func (s *Service) checkDiskShares(sizes []replica.CellSize) {
	if s.pendingMeasurementCount > 0 {
		return
	}
	maxUsages, cells := make(map[string]diskUsage), make(map[string][]directory.GroupID)
	for _, cell := range sizes {
		for _, prefix := range s.limits.listPrefixes(cell.Range) {
			leaderFileBytes, _ := s.config.Replicas.GetDiskSharePause(cell.ID)
			usage := maxUsages[prefix]
			maxUsages[prefix] = diskUsage{fileBytes: usage.fileBytes + cell.FileBytes, missedBytes: usage.missedBytes + leaderFileBytes}
			cells[prefix] = append(cells[prefix], cell.ID)
		}
	}
	maps.DeleteFunc(s.isStopped, func(prefix string, _ bool) bool { return !s.exceedsDiskShare(prefix, maxUsages[prefix]) })
	for _, prefix := range slices.Sorted(maps.Keys(cells)) {
		if s.exceedsDiskShare(prefix, maxUsages[prefix]) {
			s.enforceDiskShare(prefix, cells[prefix])
		}
	}
}

// measureCells calls visit with the result of Manager.MeasureFiles for each of cells, and then done. Both run on Config.Loop.
func (s *Service) measureCells(
	cells []directory.GroupID, visit func(cell directory.GroupID, sizeBytes int64, voters []directory.NodeID), done func(),
) {
	remainingCount := len(cells)
	if remainingCount == 0 {
		done()
	}
	for _, cell := range cells {
		s.config.Replicas.MeasureFiles(cell, func(sizeBytes int64, voters []directory.NodeID) {
			s.config.Loop.Post(func() {
				visit(cell, sizeBytes, voters)
				remainingCount--
				if remainingCount == 0 {
					done()
				}
			})
		})
	}
}

// enforceDiskShare measures cells, which are the local ones of prefix, and notifies their voters of an excess.
func (s *Service) enforceDiskShare(prefix string, cells []directory.GroupID) {
	usage, requests := diskUsage{}, make(map[directory.NodeID][]byte)
	s.pendingMeasurementCount++
	s.measureCells(cells, func(cell directory.GroupID, sizeBytes int64, voters []directory.NodeID) {
		leaderFileBytes, _ := s.config.Replicas.GetDiskSharePause(cell)
		usage.fileBytes += sizeBytes
		usage.missedBytes += max(0, leaderFileBytes-sizeBytes)
		for _, voter := range voters {
			requests[voter] = codec.AppendUint(requests[voter], uint64(cell))
		}
	}, func() {
		s.pendingMeasurementCount--
		if s.exceedsDiskShare(prefix, usage) {
			s.sendDiskRefusals(prefix, s.updateStoppedPrefix(prefix, usage), requests)
		} else {
			delete(s.isStopped, prefix)
		}
	})
}

// sendDiskRefusals sends prefix and isUnconditional to each node, followed by its encoded cells. The response has the ID and
// the size of each cell whose local replica may pause. The next round repeats a failed call.
func (s *Service) sendDiskRefusals(prefix string, isUnconditional bool, encodedCells map[directory.NodeID][]byte) {
	for _, node := range slices.Sorted(maps.Keys(encodedCells)) {
		request := append(codec.AppendBool(codec.AppendBytes(nil, []byte(prefix)), isUnconditional), encodedCells[node]...)
		s.config.Endpoint.Call(node, peer.MethodRefuseHistory, request, callTimeout, func(response []byte, err error) {
			for reader := codec.NewReader(response); err == nil && reader.HasMore(); {
				cell, leaderFileBytes := directory.GroupID(reader.ReadUint()), reader.ReadInt()
				// Without puts a replica needs no pause, unless it has already missed more than its share.
				_, isPaused := s.config.Replicas.GetDiskSharePause(cell)
				if err = reader.Err(); err == nil && (isPaused || !isUnconditional) {
					s.config.Replicas.PauseForDiskShare(cell, leaderFileBytes, diskRefusalDuration)
				}
			}
		})
	}
}

// serveDiskRefusal runs on Config.Loop.
func (s *Service) serveDiskRefusal(from directory.NodeID, request []byte, respond func([]byte, error)) {
	reader, nodeName := codec.NewReader(request), ""
	if node := s.config.GetDirectory().GetNode(from); node != nil {
		nodeName = node.Name
	}
	refusal := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
		"the history of the prefix %q exceeds %d times its quota by more than the free disk space of node %q; wait until it "+
			"expires, shorten the retention, delete pins, or raise the quota with `cutline rule set --quota`",
		reader.ReadBytes(), fileAllowanceFactor, nodeName)
	isUnconditional := reader.ReadBool()
	var pausedCells []directory.GroupID
	for reader.HasMore() {
		cell := directory.GroupID(reader.ReadUint())
		if s.config.Replicas.RefuseHistory(cell, from, refusal, isUnconditional, diskRefusalDuration) {
			pausedCells = append(pausedCells, cell)
		}
	}
	var response []byte
	s.measureCells(pausedCells, func(cell directory.GroupID, sizeBytes int64, _ []directory.NodeID) {
		response = codec.AppendInt(codec.AppendUint(response, uint64(cell)), sizeBytes)
	}, func() { respond(response, reader.Err()) })
}

// CheckHistoryCopy returns an error if the older history of the local replica of cell would take a prefix beyond its
// share. writtenBytes of it are on the disk, and remainingBytes are not. It is safe for concurrent use.
func (s *Service) CheckHistoryCopy(cell directory.GroupID, writtenBytes, remainingBytes int64) error {
	cluster := s.config.GetDirectory()
	current, keys := collectLimits(cluster.Rules), s.config.Replicas.GetRange(cell)
	if recorded := cluster.FindCellByID(cell); recorded != nil && keys.Equal(keyspace.Range{}) {
		keys = recorded.Range // The replica has no checkpoint yet.
	}
	for _, prefix := range current.listPrefixes(keys) {
		usage := diskUsage{fileBytes: writtenBytes, missedBytes: remainingBytes}
		for _, local := range s.config.Replicas.ListSizes() {
			if keyspace.NewPrefixRange([]byte(prefix)).Includes(local.Range) {
				usage.fileBytes += local.FileBytes
			}
		}
		if current.exceedsDiskShare(prefix, usage, s.config.GetAvailableBytes()) {
			return fmt.Errorf("%d more bytes of history exceed the disk share of the prefix %q", remainingBytes, prefix)
		}
	}
	return nil
}
