package replica

import (
	"time"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
)

// These methods implement multiraft.HistoryMachine. The end of a gap replaces files, so it runs between two runs of maintenance.

func (r *replica) GetHistoryGap() multiraft.HistoryGap {
	gap := r.history.GetLastMissingInterval()
	return multiraft.HistoryGap{IsOpen: gap.IsOpen(), After: gap.After, Before: gap.Before}
}

func (r *replica) PrepareFill(complete *checkpoint.Manifest) (isChanged bool) {
	return r.history.PrepareFill(complete)
}

func (r *replica) FillGap(complete *checkpoint.Version, done func(error)) {
	// This replaces a pending AbandonGap.
	r.maintenance.gapTask = func() { done(r.history.FillGap(complete)) }
}

func (r *replica) AbandonGap() {
	r.maintenance.gapTask = func() {
		gap := r.history.GetGap()
		if err := r.history.AbandonGap(); err != nil {
			r.config.Logger.Warn("could not record the loss of older history", "cell", r.id, "error", err)
		} else if gap.IsOpen() {
			r.config.Logger.Error("no replica has the older history of a cell; reads of it now fail as expired", "cell", r.id,
				"after_revision", gap.After, "before_revision", gap.Before, "before", time.UnixMicro(gap.Before).UTC())
		}
	}
}

// CellGap is the history.Gap of the local replica of Cell.
type CellGap struct {
	Cell directory.GroupID
	history.Gap
}

// ListHistoryGaps returns the replicas that lack history or have lost some, by ID.
func (m *Manager) ListHistoryGaps() (gaps []CellGap) {
	for _, hosted := range m.registry.Load().sorted {
		if gap := hosted.history.GetGap(); gap != (history.Gap{}) {
			gaps = append(gaps, CellGap{Cell: hosted.id, Gap: gap})
		}
	}
	return gaps
}
