package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

// rowKeyCount is the number of values that the first part of a row's key takes.
const rowKeyCount = 1000

// rowCommand is one OPERATION_TYPE_WRITE_ROWS. The History has a put for each of its rows.
type rowCommand struct {
	operation *cutlinev1.Operation
	puts      []*checker.Operation
	result    *cutlinev1.Result
}

// rowLoad writes batches of rows, and never sends a key again that may have been stored.
type rowLoad struct {
	*scenario
	commands []*rowCommand
	// counts is keyed by the name of a case that the run must reach.
	counts map[string]int
}

// drawKeys returns new keys in ascending order, which span the boundaries of the splits.
func (l *rowLoad) drawKeys() (keys []string) {
	l.counts["batch"]++
	for index := range 1 + l.random.IntN(48) {
		keys = append(keys, fmt.Sprintf("%s/%d-%d", l.formatNumberedKey(l.random.IntN(rowKeyCount)), l.counts["batch"], index))
	}
	slices.Sort(keys)
	return keys
}

// writeRows sends keys as package bulk does: those from next_key on go into a new command.
func (l *rowLoad) writeRows(client *Client, keys []string, done func()) {
	command := &rowCommand{operation: &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, Key: []byte(keys[0]), TimeoutMs: uint32(serverTimeout.Milliseconds()),
		RequestId: binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, l.random.Uint64()), l.random.Uint64()),
		Deadline:  l.GetTrueTime() + writeLifetime.Microseconds(),
	}}
	for _, key := range keys {
		put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: client.newValue()}
		command.operation.Value = cutlinev1.AppendBatchRow(command.operation.Value, put.Key, put.Value, 0)
		command.puts = append(command.puts, l.History.BeginOperation(client.name, put, l.GetTimestamp()))
	}
	l.commands = append(l.commands, command)
	client.startAttempt(command.operation, 1, func(result *cutlinev1.Result) {
		command.result = result
		storedCount := len(keys)
		if len(result.NextKey) != 0 {
			storedCount = slices.Index(keys, string(result.NextKey))
			l.counts["divided command"]++
		}
		l.require(result.Error != nil || storedCount > 0 && int64(storedCount) == result.Counter, "the write of %q returned %v", keys, result)
		for index, put := range command.puts {
			if index < storedCount {
				put.Finish(&cutlinev1.Result{Revision: result.Revision, Error: result.Error}, l.GetTimestamp())
			} else {
				put.Finish(&cutlinev1.Result{Error: cutlinev1.ConvertError(ErrNotSent)}, l.GetTimestamp())
			}
		}
		if result.Error != nil {
			done()
			return
		}
		l.Scheduler.Schedule(chooseDuration(l.random, 0, writeLifetime/2), func() { l.repeatCommand(client, command) })
		if storedCount == len(keys) {
			done()
		} else {
			l.writeRows(client, keys[storedCount:], done)
		}
	})
}

// repeatCommand retries an acknowledged command, as if its response had been lost.
func (l *rowLoad) repeatCommand(client *Client, command *rowCommand) {
	first := command.result
	isSplit := l.FindCell(command.operation.Key).ID != l.FindCell([]byte(command.puts[first.Counter-1].Key)).ID
	client.startAttempt(command.operation, maxAttemptCount, func(result *cutlinev1.Result) {
		if result.Error != nil {
			return
		}
		l.require(result.Revision == first.Revision && result.Counter == first.Counter && bytes.Equal(result.NextKey, first.NextKey),
			"the retry of the write of %q returned %v; expected %v", command.operation.Key, result, first)
		if isSplit {
			l.counts["retry across a split"]++
		}
	})
}

// checkRows requires that rows holds a leading part of each command, stored once and at one
// revision. That part is what the result names, if the result is known.
func (l *rowLoad) checkRows(rows []checker.Row) {
	rowsByValue := make(map[checker.ByteString]checker.Row)
	for _, row := range rows {
		l.require(row.Version == 1 && row.CreateRevision == row.Revision, "row %+v was stored more than once", row)
		rowsByValue[row.Value] = row
	}
	totalCount := 0
	for _, command := range l.commands {
		storedCount, revision := 0, rowsByValue[command.puts[0].Value].Revision
		for index, put := range command.puts {
			if row, isStored := rowsByValue[put.Value]; isStored {
				l.require(index == storedCount && row.Key == put.Key && row.Revision == revision,
					"row %d of a command is %+v; expected key %q, revision %d and no gap", index, row, put.Key, revision)
				storedCount++
			}
		}
		result := command.result
		l.require(command.puts[0].Outcome == checker.OutcomeUnknown || int64(storedCount) == result.Counter && revision == result.Revision,
			"the write of %q stored %d rows at revision %d, but returned %v", command.operation.Key, storedCount, revision, result)
		totalCount += storedCount
	}
	l.require(totalCount == len(rows), "%d of %d rows belong to a command", totalCount, len(rows))
}

// The checker also compares the rows with the snapshots that the load reads during the faults.
func TestRowsAreStoredOnceThroughFaultsAndSplits(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 4}, func(s *scenario) {
		load := &rowLoad{scenario: s, counts: make(map[string]int)}
		for index := range 2 {
			client := s.NewClient(fmt.Sprint("rows-", index), s.Nodes...)
			s.workload.runClient(client, func(done func()) { load.writeRows(client, load.drawKeys(), done) })
		}
		faulty := &injector{Cluster: s.Cluster}
		for range 8 {
			s.Scheduler.RunFor(chooseDuration(s.random, 300*time.Millisecond, time.Second))
			key := s.formatNumberedKey(s.random.IntN(rowKeyCount))
			owner := s.FindCell([]byte(key)).ID
			leader, followers := s.getRoles(owner)
			victims := chooseElement(s.random, [][]*Node{{leader}, {leader}, followers[:1], s.Nodes})
			s.Scheduler.Schedule(chooseStepDelay(faulty), func() { faulty.interruptNodes(victims, "a write of rows", owner, owner) })
			s.splitAt(key, s.Nodes...)
			s.Scheduler.RunFor(maxFaultDuration / 2)
			s.Heal()
			s.waitForHealth()
		}
		s.StopLoad()
		s.Scheduler.RunFor(writeLifetime)
		s.require(load.counts["divided command"] > 0 && load.counts["retry across a split"] > 0, "the run reached only the cases %v", load.counts)
		final := Target{AsOf: s.waitForPut(RecoveryTimeout, GetKeyPrefix(s.cell)+"final", s.Nodes...).Revision}
		for _, member := range s.Nodes {
			load.checkRows(s.requireScan(final, getScenarioRange(s.cell), member).Rows)
		}
	})
}
