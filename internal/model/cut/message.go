package cut

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A message holds a header, the hash of a cell list, optionally that list, and a column
// with one absolute position for each cell of the list. An arbitrary cell ID takes about
// 7 bytes and a rounded position 2 bits, so most messages omit the list.

const (
	// MaxRelayCount is how many root replicas may forward one region summary.
	MaxRelayCount = 2
	// maxListedCellCount bounds the memory for a malformed cell list.
	maxListedCellCount = 1 << 20
)

// ErrUnknownCellList means that a message omits a cell list that the decoder does not
// have. Such a message counts as lost.
var ErrUnknownCellList = errors.New("the message refers to an unknown cell list")

// Stream identifies the table from which a message was built.
type Stream struct {
	Origin directory.NodeID
	// Level is 0 for the cells that Origin leads, and rises by 1 with each aggregator.
	Level uint8
	// IsStandby selects the tree.
	IsStandby bool
}

// MessageHeader describes a node report or a summary.
type MessageHeader struct {
	Stream
	// RelayCount is the number of times that root replicas have forwarded the message.
	RelayCount  uint8
	HasCellList bool
}

// FinishRoundAsMessage is FinishRound with a message as its result. The message has the
// cell list if that changed in firstRound or later. It appends nothing if no row did.
func (t *ReportTable) FinishRoundAsMessage(buffer []byte, stream Stream, firstRound uint64) []byte {
	t.round++
	t.column = slices.Grow(t.column[:0], len(t.rows))[:len(t.rows)]
	isChanged := false
	for index := range t.rows {
		if row := &t.rows[index]; row.changeRound >= firstRound {
			t.column[index], isChanged = row.Position, true
		} else {
			t.column[index] = 0
		}
	}
	if !isChanged {
		return buffer
	}
	if t.cellList == nil {
		t.cellList = encodeCellList(t.rows)
		t.cellListHash = xxh3.Hash(t.cellList)
	}
	buffer = codec.AppendUint(codec.AppendBool(append(buffer, 0, stream.Level), stream.IsStandby), uint64(stream.Origin))
	buffer = binary.LittleEndian.AppendUint64(buffer, t.cellListHash)
	if t.cellListRound >= firstRound {
		buffer = codec.AppendBytes(buffer, t.cellList)
	} else {
		buffer = codec.AppendBytes(buffer, nil)
	}
	return AppendColumn(buffer, t.column, 0)
}

// EncodeMessage returns a message with reports and their cell list.
func EncodeMessage(stream Stream, reports []Report) []byte {
	var table ReportTable
	table.Merge(reports)
	return table.FinishRoundAsMessage(nil, stream, 0)
}

// IncrementRelayCount modifies message, whose header is valid.
func IncrementRelayCount(message []byte) { message[0]++ }

// encodeCellList encodes each run of consecutive IDs in one generation as its length,
// its distance from the previous run and the generation.
func encodeCellList(rows []reportRow) (buffer []byte) {
	var previous directory.GroupID
	for len(rows) > 0 {
		first, runLength := rows[0], 1
		for runLength < len(rows) && rows[runLength].Cell == rows[runLength-1].Cell+1 && rows[runLength].Generation == first.Generation {
			runLength++
		}
		buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(runLength)), uint64(first.Cell-previous))
		buffer, previous, rows = codec.AppendUint(buffer, uint64(first.Generation)), first.Cell, rows[runLength:]
	}
	return buffer
}

func decodeCellList(encoded []byte) (cells []listedCell, _ error) {
	var first directory.GroupID
	reader := codec.NewReader(encoded)
	for reader.HasMore() {
		runLength, distance, generation := reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
		if runLength > uint64(maxListedCellCount-len(cells)) {
			reader.Fail()
			break
		}
		first += directory.GroupID(distance)
		for offset := range directory.GroupID(runLength) {
			cells = append(cells, listedCell{id: first + offset, generation: uint32(generation)})
		}
	}
	return cells, reader.Err()
}

// DecodeHeader returns the header of message, and does not check its positions.
func DecodeHeader(message []byte) (MessageHeader, error) {
	reader := codec.NewReader(message)
	header, _, _ := readHeader(reader)
	return header, reader.Err()
}

func readHeader(reader *codec.Reader) (_ MessageHeader, listHash uint64, encodedList []byte) {
	prefix, isStandby, origin := reader.ReadFixed(2), reader.ReadBool(), reader.ReadUint()
	fixed, encodedList := reader.ReadFixed(8), reader.ReadBytes()
	if reader.Err() != nil {
		return MessageHeader{}, 0, nil
	}
	stream := Stream{Origin: directory.NodeID(origin), Level: prefix[1], IsStandby: isStandby}
	return MessageHeader{Stream: stream, RelayCount: prefix[0], HasCellList: len(encodedList) > 0}, binary.LittleEndian.Uint64(fixed), encodedList
}

// MessageDecoder remembers the last cell list of each stream. Its zero value is ready
// for use.
type MessageDecoder struct {
	lists   map[Stream]cellList
	column  []int64
	reports []Report
}

type cellList struct {
	hash  uint64
	cells []listedCell
}

type listedCell struct {
	id         directory.GroupID
	generation uint32
	// rowIndex is where MergeInto last found the cell in a table. It is only a hint.
	rowIndex uint32
}

// decodeColumn sets d.column to the position of each of the returned cells.
func (d *MessageDecoder) decodeColumn(message []byte) (MessageHeader, []listedCell, error) {
	reader := codec.NewReader(message)
	header, hash, encodedList := readHeader(reader)
	if err := reader.Err(); err != nil {
		return header, nil, err
	}
	list, isFound := d.lists[header.Stream]
	if !isFound || list.hash != hash {
		if !header.HasCellList {
			return header, nil, ErrUnknownCellList
		}
		cells, err := decodeCellList(encodedList)
		if err != nil {
			return header, nil, err
		}
		if d.lists == nil {
			d.lists = make(map[Stream]cellList)
		}
		list = cellList{hash: hash, cells: cells}
		d.lists[header.Stream] = list
	}
	d.column = slices.Grow(d.column[:0], len(list.cells))[:len(list.cells)]
	ReadColumn(reader, d.column, 0)
	if err := reader.Finish(); err != nil {
		return header, nil, err
	}
	return header, list.cells, nil
}

// Decode returns the reports of message, which are valid until the next call. The header
// is also valid with ErrUnknownCellList.
func (d *MessageDecoder) Decode(message []byte) (MessageHeader, []Report, error) {
	header, cells, err := d.decodeColumn(message)
	if err != nil {
		return header, nil, err
	}
	d.reports = d.reports[:0]
	for index, cell := range cells {
		if position := d.column[index]; position != 0 {
			d.reports = append(d.reports, Report{Cell: cell.id, Generation: cell.generation, Position: position})
		}
	}
	return header, d.reports, nil
}

// MergeInto is Decode followed by table.Merge. It searches for no row while the cells of the
// stream and of table stay the same.
func (d *MessageDecoder) MergeInto(table *ReportTable, message []byte) (isChanged bool, _ error) {
	_, cells, err := d.decodeColumn(message)
	rows, nextRowIndex := table.rows, 0
	d.reports = d.reports[:0]
	for index := range cells {
		cell, position := &cells[index], d.column[index]
		if position == 0 {
			continue
		}
		if !hasCellAt(rows, int(cell.rowIndex), cell.id) {
			cell.rowIndex = uint32(findRow(rows, cell.id, nextRowIndex))
		}
		if nextRowIndex = int(cell.rowIndex) + 1; !hasCellAt(rows, int(cell.rowIndex), cell.id) || rows[cell.rowIndex].Generation != cell.generation {
			d.reports = append(d.reports, Report{Cell: cell.id, Generation: cell.generation, Position: position})
		} else if row := &rows[cell.rowIndex]; position > row.Position {
			row.Position, row.changeRound, isChanged = position, table.round, true
		}
	}
	return table.Merge(d.reports) || isChanged, err
}

func hasCellAt(rows []reportRow, index int, cell directory.GroupID) bool {
	return index < len(rows) && rows[index].Cell == cell
}
