package root

import (
	"encoding/json"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	// The result of ExportCuts ends at maxExportBytes, and one of its segments at maxExportSegmentCutCount.
	maxExportBytes           = 2 << 20
	maxExportSegmentCutCount = 256
)

// UpdateArchive applies update at most once.
func (c *Client) UpdateArchive(authorID uint32, update state.ArchiveUpdate, timeout time.Duration, done func(error)) {
	c.applyChange(nil, state.Change{Archive: &update, AuthorID: authorID}, timeout, done)
}

// ReportArchive records the result of a round of uploads.
func (c *Client) ReportArchive(report state.ArchiveReport, timeout time.Duration, done func(error)) {
	c.applyChange(nil, state.Change{ArchiveReport: &report}, timeout, done)
}

// ListArchives sees every change that was acknowledged before the call.
func (c *Client) ListArchives(timeout time.Duration, done func(*cutlinev1.ListArchivesResponse, error)) {
	startCall(c, nil, timeout, newRead(callListArchives, nil), unmarshalMessage[cutlinev1.ListArchivesResponse], done)
}

// ListArchivePins sees every pin that was acknowledged before the call.
func (c *Client) ListArchivePins(timeout time.Duration, done func([]state.ArchivePin, error)) {
	decode := func(body []byte) (pins []state.ArchivePin, _ error) { return pins, codec.DecodeJSON(body, &pins) }
	startCall(c, nil, timeout, newRead(callListArchivePins, nil), decode, done)
}

// ExportSettings returns an encoded format.Settings. It needs no majority of the root.
func (c *Client) ExportSettings(timeout time.Duration, done func([]byte, error)) {
	startCall(c, nil, timeout, newRead(callExportSettings, nil), func(body []byte) ([]byte, error) { return body, nil }, done)
}

// ExportCuts returns some consecutive cuts from the first one above afterNumber that the log has, which may have expired
// for clients. Their seal times and positions are at most maxTime. The result is empty if there is no such cut.
func (c *Client) ExportCuts(afterNumber uint64, maxTime int64, timeout time.Duration, done func([]cut.Segment, error)) {
	argument := codec.AppendInt(codec.AppendUint(nil, afterNumber), maxTime)
	startCall(c, nil, timeout, newRead(callExportCuts, argument), func(body []byte) (segments []cut.Segment, _ error) {
		reader := codec.NewReader(body)
		for reader.HasMore() {
			segments = append(segments, reader.ReadBytes())
		}
		return segments, reader.Err()
	}, done)
}

// DescribeArchives returns the status of the archives on the local root replica, or nil if there is none.
func (s *Service) DescribeArchives() *cutlinev1.ListArchivesResponse {
	running := s.machine.Load()
	if running == nil {
		return nil
	}
	now, _ := s.config.Clock.GetClusterTime()
	return running.changedState.Load().DescribeArchives(now)
}

func (m *machine) serveArchiveCall(incoming *request, callType uint64, argument []byte) {
	respond := func(encodeBody func(snapshot *state.State) []byte) {
		snapshot := *m.state
		m.service.config.ReadWorkers.Post(func() { incoming.sendBody(encodeBody(&snapshot)) })
	}
	switch callType {
	case callListArchives:
		m.confirmRead(incoming, func() {
			now, _ := m.service.config.Clock.GetClusterTime()
			incoming.sendBody(marshalMessage(m.state.DescribeArchives(now)))
		})
	case callListArchivePins:
		m.confirmRead(incoming, func() {
			respond(func(snapshot *state.State) []byte {
				encoded, _ := json.Marshal(snapshot.ListArchivePins()) // It has only numbers and bytes.
				return encoded
			})
		})
	case callExportSettings:
		incoming.response.isProvisional = !m.isCurrent()
		schedules := m.listPinSchedules().Schedules
		respond(func(snapshot *state.State) []byte {
			settings := format.Settings{Directory: snapshot.Directory, Schedules: schedules}
			for index := range snapshot.Pins {
				if pin := &snapshot.Pins[index]; pin.RenewalTTL == 0 {
					settings.Pins = append(settings.Pins, pin.BuildMessage())
				}
			}
			return settings.Encode()
		})
	case callExportCuts:
		m.serveExportCuts(incoming, codec.NewReader(argument))
	}
}

func (m *machine) serveExportCuts(incoming *request, argument *codec.Reader) {
	first := max(argument.ReadUint()+1, m.state.GetOldestLoggedCut(), m.state.Directory.GetFirstCut(0))
	maxTime := argument.ReadInt()
	incoming.response.isProvisional = !m.isCurrent()
	if first > m.state.Latest.Number {
		incoming.sendBody(nil)
		return
	}
	var body []byte
	var builder *cut.SegmentBuilder
	var lastNumber uint64
	finishSegment := func() []byte {
		if builder != nil {
			body = codec.AppendBytes(body, builder.GetSegment())
		}
		return body
	}
	m.respondWithCutScan(incoming, first, func(current *cut.Cut) bool {
		if max(current.SealedAt, current.HighestPosition) > maxTime || builder != nil && current.Number != lastNumber+1 {
			return false
		}
		// The log reuses current, and the builder retains it.
		if added := current.Clone(); builder == nil || current.Number%maxExportSegmentCutCount == 0 || !builder.Append(added) {
			finishSegment()
			builder = cut.NewSegmentBuilder(added)
		}
		lastNumber = current.Number
		return len(body) < maxExportBytes
	}, finishSegment)
}
