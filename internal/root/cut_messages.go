package root

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

const cutMessageCount = 32

// cutMessages lets the streams of one range share the message for each recent cut. It is safe for concurrent use.
type cutMessages struct {
	slots [cutMessageCount]atomic.Pointer[cutMessage]
}

type cutMessage struct {
	source *packedCut
	// ranges is the encoding of a request with only that field.
	ranges    string
	message   *cutlinev1.Cut
	sizeBytes int
}

// listMessages returns the messages for a prefix of cuts, and the size of those that were not cached.
func (m *cutMessages) listMessages(
	cuts []*packedCut, ranges *cutlinev1.KeyRange, cluster *directory.Directory,
) (messages []*cutlinev1.Cut, builtBytes int) {
	encodedRanges := string(marshalMessage(&cutlinev1.WatchCutsRequest{Ranges: ranges}))
	rangesHash, listedBytes := xxh3.HashString(encodedRanges), 0
	for _, source := range cuts[:min(len(cuts), maxListCutCount)] {
		slot := &m.slots[(rangesHash+source.Number)%cutMessageCount]
		cached := slot.Load()
		if cached == nil || cached.source != source || cached.ranges != encodedRanges {
			message := buildCutMessage(source.Cut, ranges, cluster)
			cached = &cutMessage{source: source, ranges: encodedRanges, message: message, sizeBytes: message.SizeVT()}
			builtBytes += cached.sizeBytes
			slot.Store(cached)
		}
		messages = append(messages, cached.message)
		listedBytes += cached.sizeBytes
		if listedBytes >= maxListBytes {
			break
		}
	}
	return messages, builtBytes
}
