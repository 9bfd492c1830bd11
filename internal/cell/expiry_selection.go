package cell

import (
	"iter"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/codec"
)

// CommandExpire ends the first records of the ExpirySelection in its value. Only a leader proposes it. It needs
// directory.FeatureLevelExpiryGrace.
const CommandExpire cutlinev1.OperationType = 49

const (
	// maxExcludedRangeCount bounds the ranges of one index in an ExpirySelection, and maxExaminedCount the entries that
	// SelectExpiry reads from one index. Beyond either, the later deadlines wait for another command.
	maxExcludedRangeCount = 256
	maxExaminedCount      = 4096
)

// deadlineRange includes both its measured times.
type deadlineRange struct{ first, last int64 }

// ExpirySelection is the records that a leader considers due: those whose deadline has passed at a cluster time,
// without the ranges of deadlines whose commit delay has not. The ranges are in ascending order.
type ExpirySelection struct {
	clusterTime                  int64
	excludedLeases, excludedKeys []deadlineRange
	// DiscardsValues is namespace.Target.DiscardsValues for the keys of the etcd leases among the records.
	DiscardsValues bool
}

// SelectExpiry returns the records that are due at clusterTime. The result is valid only for a clusterTime that
// exceeds the revision of no unapplied entry by more than TimingTolerance, because their commit delays are unknown.
func (c *Cell) SelectExpiry(clusterTime int64) *ExpirySelection {
	lastDeadline := c.getLastDueDeadline(clusterTime)
	return &ExpirySelection{
		clusterTime:    clusterTime,
		excludedLeases: c.listDelayedRanges(c.leases.scanDeadlines, lastDeadline),
		excludedKeys:   c.listDelayedRanges(c.scanKeyDeadlines, lastDeadline),
	}
}

// listDelayedRanges returns ranges that hold each deadline through lastDeadline whose commit delay has not passed.
func (c *Cell) listDelayedRanges(scanFrom deadlineScanner, lastDeadline int64) (ranges []deadlineRange) {
	maxGracePeriod := max(minGracePeriod, c.expiry.grace.reported.length, c.timing.slowCommits.length)
	firstDeadline := max(lastDeadline-maxGracePeriod, endedLeaseBasis) + 1
	lastExamined := min(lastDeadline, c.timing.lastDelayedDeadline)
	if firstDeadline > lastExamined {
		return nil
	}
	examinedCount, followsDelayed := 0, false
	for entry := range scanFrom(firstDeadline) {
		if entry.deadline > lastExamined {
			break
		}
		examinedCount++
		isOverLimit := examinedCount > maxExaminedCount || len(ranges) == maxExcludedRangeCount-1
		isDelayed := min(entry.commitDelay, c.getGracePeriod(entry.deadline)) > lastDeadline-entry.deadline
		if !isDelayed && !isOverLimit {
			followsDelayed = false
			continue
		}
		if len(ranges) == 0 || !followsDelayed && ranges[len(ranges)-1].last < entry.deadline {
			ranges = append(ranges, deadlineRange{first: entry.deadline})
		}
		if isOverLimit {
			ranges[len(ranges)-1].last = lastExamined
			break
		}
		ranges[len(ranges)-1].last = entry.deadline
		followsDelayed = true
	}
	return ranges
}

// scanSelectedKeys yields the keys of the records of selection, as scanIndex does. Leases come first, so that a backlog
// of keys delays no lock.
func (c *Cell) scanSelectedKeys(selection *ExpirySelection) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		lastDeadline := c.getLastDueDeadline(selection.clusterTime)
		if yieldKeysExcept(c.leases.scanDeadlines, selection.excludedLeases, lastDeadline, yield) {
			yieldKeysExcept(c.scanKeyDeadlines, selection.excludedKeys, lastDeadline, yield)
		}
	}
}

// yieldKeysExcept yields the keys of an index whose deadline is at most lastDeadline and in no range of excluded. It
// returns false once yield does.
func yieldKeysExcept(scanFrom deadlineScanner, excluded []deadlineRange, lastDeadline int64, yield func([]byte) bool) bool {
	firstDeadline := int64(endedLeaseBasis + 1)
	for index := 0; index <= len(excluded); index++ {
		next := deadlineRange{first: lastDeadline + 1}
		if index < len(excluded) {
			next = excluded[index]
		}
		for entry := range scanFrom(firstDeadline) {
			if entry.deadline >= next.first || entry.deadline > lastDeadline {
				break
			}
			if !yield(entry.getKey()) {
				return false
			}
		}
		firstDeadline = next.last + 1
	}
	return true
}

// Encode returns the value of a CommandExpire.
func (s *ExpirySelection) Encode() []byte {
	buffer := codec.AppendInt(nil, s.clusterTime)
	for _, ranges := range [][]deadlineRange{s.excludedLeases, s.excludedKeys} {
		buffer = codec.AppendUint(buffer, uint64(len(ranges)))
		for _, excluded := range ranges {
			buffer = codec.AppendInt(codec.AppendInt(buffer, excluded.first), excluded.last-excluded.first)
		}
	}
	if s.DiscardsValues {
		buffer = codec.AppendBool(buffer, true)
	}
	return buffer
}

func decodeExpirySelection(encoded []byte) (*ExpirySelection, error) {
	reader := codec.NewReader(encoded)
	selection := &ExpirySelection{clusterTime: reader.ReadInt()}
	for _, ranges := range []*[]deadlineRange{&selection.excludedLeases, &selection.excludedKeys} {
		previousLast := int64(endedLeaseBasis)
		for range reader.ReadCount() {
			first := reader.ReadInt()
			last := first + reader.ReadInt()
			if first <= previousLast || last < first || last > maxTime {
				reader.Fail()
			}
			*ranges = append(*ranges, deadlineRange{first: first, last: last})
			previousLast = last
		}
	}
	selection.DiscardsValues = reader.HasMore() && reader.ReadBool()
	return selection, reader.Finish()
}

// applyExpire executes a CommandExpire.
func (c *Cell) applyExpire(write *command, observer Observer) Outcome {
	selection, _ := decodeExpirySelection(write.value) // readCommand has checked it.
	c.expireRecords(c.scanSelectedKeys(selection), selection.DiscardsValues, observer)
	return Outcome{revision: c.revision}
}

func (c *command) needsExpiryGrace() bool {
	return c.operationType == CommandExpire || c.operationType == CommandReportCommits
}

// checkExpiryCommand fails reader unless decoded, a CommandExpire or a CommandReportCommits, has a valid value.
func checkExpiryCommand(reader *codec.Reader, decoded *command) {
	var err error
	if decoded.operationType == CommandExpire {
		_, err = decodeExpirySelection(decoded.value)
	} else {
		_, _, err = decodeCommitReport(decoded.value)
	}
	if err != nil {
		reader.Fail()
	}
}
