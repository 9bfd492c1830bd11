package root

import (
	"bytes"
	"math"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

// serveFetch answers a fetchRequest on a root replica.
func (m *machine) serveFetch(incoming *request, argument []byte) {
	fetch, err := decodeFetchRequest(argument)
	if err != nil {
		incoming.sendError(newInvalid("decode the fetch of cuts: %v", err))
		return
	}
	sendCut := func(found *cut.Cut, err *cutlinev1.Error) {
		if err != nil {
			incoming.sendError(err)
		} else {
			m.sendBatch(incoming, fetch, []*cut.Cut{found})
		}
	}
	if fetch.mode == fetchConfirmed {
		m.serveCurrentCut(incoming, sendCut)
		return
	}
	m.waitForCut(incoming, cut.Query{MinNumber: fetch.number}, func() {
		if fetch.mode == fetchNumber {
			m.findByNumber(fetch.number, sendCut)
		} else if recent := m.log.ListRecent(fetch.number); recent != nil {
			m.sendBatch(incoming, fetch, recent)
		} else {
			incoming.response.isProvisional = !m.isCurrent()
			sendCut(m.state.Latest, nil)
		}
	})
}

func (m *machine) sendBatch(incoming *request, fetch *fetchRequest, cuts []*cut.Cut) {
	header := batchHeader{epochStart: getEpochStart(m.state.Directory), floorNumber: m.state.Floor.Number}
	getLostThrough := m.getLostThrough
	m.respondOnWorker(incoming, func() []byte {
		batch := &cutBatch{batchHeader: header}
		batch.lostThrough = getLostThrough()
		for _, source := range cuts {
			batch.cuts = append(batch.cuts, m.getPackedCut(source))
		}
		return batch.encodeBatch(fetch.knownLayouts)
	})
}

// getPackedCut encodes a cut once for the nodes that fetch it at about the same time. It is safe for concurrent use.
func (m *machine) getPackedCut(source *cut.Cut) *packedCut {
	slot := &m.packedCuts[source.Number%fetchedCutCount]
	packed := slot.Load()
	if packed == nil || packed.Cut != source {
		packed = packCut(source, m.getLayout(source.Positions.Starts))
		slot.Store(packed)
	}
	return packed
}

// getLayout is safe for concurrent use. Consecutive cuts share the array of starts until the cells change. A cut from
// the log has an array of its own, mostly with the same keys.
func (m *machine) getLayout(starts [][]byte) *cutLayout {
	layout := m.lastLayout.Load()
	hasEqualLength := layout != nil && len(layout.starts) == len(starts)
	if !hasEqualLength || &layout.starts[0] != &starts[0] && !slices.EqualFunc(layout.starts, starts, bytes.Equal) {
		layout = newCutLayout(starts)
		m.lastLayout.Store(layout)
	}
	return layout
}

// findLostThrough returns a revision above which state.State.CheckLostRevision accepts every revision of every key.
func findLostThrough(cluster *directory.Directory) (lostThrough int64) {
	for index := range cluster.Cells {
		cell := &cluster.Cells[index]
		if !cell.HasCurrentLosses() {
			return math.MaxInt64
		}
		if cell.Losses != nil {
			for _, lost := range cell.Losses.Intervals {
				lostThrough = max(lostThrough, lost.Through)
			}
		}
	}
	return lostThrough
}
