package quota

import (
	"maps"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A quota counts only live rows, but overwrites add history. Each node therefore compares the files of a prefix with its
// own free space. While they exceed the share of the prefix, it tells the voters of those cells to refuse puts. The disk
// thus never fills for the other prefixes, whether the node leads, follows or mirrors these cells.

const (
	// The files of a prefix may take fileAllowanceFactor times its quota, which the bases of its live rows can need. Beyond
	// that, they may take half of the space that the others leave.
	fileAllowanceFactor = 4
	// diskRefusalDuration exceeds a round in which one accountant does not answer.
	diskRefusalDuration = 2 * callTimeout
)

// exceedsDiskShare reports whether prefix may not hold fileBytes on this node. The empty prefix has no neighbours.
func (s *Service) exceedsDiskShare(prefix string, fileBytes int64) bool {
	quotaBytes := s.limits.bytesByPrefix[prefix]
	return prefix != "" && quotaBytes > 0 && fileBytes/fileAllowanceFactor > quotaBytes &&
		fileBytes-fileAllowanceFactor*quotaBytes > s.config.GetAvailableBytes()
}

// checkDiskShares measures the prefixes whose files may exceed their share. sizes holds all local replicas.
func (s *Service) checkDiskShares(sizes []replica.CellSize) {
	if s.pendingMeasurementCount > 0 || s.config.GetDirectory().FeatureLevel < directory.FeatureLevelCorrectedApply {
		return
	}
	maxFileBytes, cells := make(map[string]int64), make(map[string][]directory.GroupID)
	for _, cell := range sizes {
		for _, prefix := range s.limits.listPrefixes(cell.Range) {
			maxFileBytes[prefix] += cell.FileBytes
			cells[prefix] = append(cells[prefix], cell.ID)
		}
	}
	for _, prefix := range slices.Sorted(maps.Keys(cells)) {
		if s.exceedsDiskShare(prefix, maxFileBytes[prefix]) {
			s.enforceDiskShare(prefix, cells[prefix])
		}
	}
}

// enforceDiskShare measures cells, which are the local ones of prefix, and notifies their voters of an excess.
func (s *Service) enforceDiskShare(prefix string, cells []directory.GroupID) {
	fileBytes, remainingCount, requests := int64(0), len(cells), make(map[directory.NodeID][]byte)
	s.pendingMeasurementCount++
	for _, cell := range cells {
		s.config.Replicas.MeasureFiles(cell, func(sizeBytes int64, voters []directory.NodeID) {
			s.config.Loop.Post(func() {
				fileBytes += sizeBytes
				for _, voter := range voters {
					requests[voter] = codec.AppendUint(requests[voter], uint64(cell))
				}
				remainingCount--
				if remainingCount > 0 {
					return
				}
				s.pendingMeasurementCount--
				if s.exceedsDiskShare(prefix, fileBytes) {
					s.sendDiskRefusals(prefix, requests)
				}
			})
		})
	}
}

// sendDiskRefusals sends prefix to each node, followed by its encoded cells. The next round repeats a failed call.
func (s *Service) sendDiskRefusals(prefix string, encodedCells map[directory.NodeID][]byte) {
	for _, node := range slices.Sorted(maps.Keys(encodedCells)) {
		request := append(codec.AppendBytes(nil, []byte(prefix)), encodedCells[node]...)
		s.config.Endpoint.Call(node, peer.MethodRefuseHistory, request, callTimeout, func([]byte, error) {})
	}
}

func (s *Service) serveDiskRefusal(from directory.NodeID, request []byte, respond func([]byte, error)) {
	reader, nodeName := codec.NewReader(request), ""
	if node := s.config.GetDirectory().GetNode(from); node != nil {
		nodeName = node.Name
	}
	refusal := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE,
		"the history of the prefix %q exceeds %d times its quota by more than the free disk space of node %q; wait until it "+
			"expires, shorten the retention, delete pins, or raise the quota with `cutline rule set --quota`",
		reader.ReadBytes(), fileAllowanceFactor, nodeName)
	for reader.HasMore() {
		s.config.Replicas.RefuseHistory(directory.GroupID(reader.ReadUint()), refusal, diskRefusalDuration)
	}
	respond(nil, reader.Err())
}
