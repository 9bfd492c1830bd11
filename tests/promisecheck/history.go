package main

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/muralto/cutline/client"
)

// Outcome is the class of the response to an Operation.
type Outcome string

const (
	outcomeSucceeded       Outcome = "succeeded"
	outcomeConditionFailed Outcome = "condition-failed"
	outcomeNotFound        Outcome = "not-found"
	outcomeRefused         Outcome = "refused"
	outcomeDenied          Outcome = "denied"
	outcomeUnknown         Outcome = "unknown"
)

// WriteType is the effect of a Write.
type WriteType string

const (
	writePut       WriteType = "put"
	writeDelete    WriteType = "delete"
	writeIncrement WriteType = "increment"
)

// Row is one version of a key. Revision is 0 for an absent key.
type Row struct {
	Key, Value               string
	Revision, CreateRevision int64
	Version                  uint64
}

// KeyRevision names one version of a key.
type KeyRevision struct {
	Key      string
	Revision int64
}

// Write is one requested change. Value and the magnitude of Delta encode the operation ID.
type Write struct {
	Type       WriteType
	Key, Value string
	Delta      int64
	// Bound limits the result of an increment to [-Bound, Bound].
	Bound int64
	// Counter is the result of an acknowledged increment.
	Counter int64
}

// Operation is one request with its response. Reads observe the state before Writes.
type Operation struct {
	ID          int64
	Kind, Group string
	// Transport is empty for the blocking methods of the Go client.
	Transport string
	// Conditions holds the expected revision of each key.
	Conditions []KeyRevision
	Writes     []Write
	Reads      []Row
	// Cause is a write that happened before this operation, on a key that is never deleted.
	Cause KeyRevision
	// AfterRevision is the exclusive lower bound of Revision.
	AfterRevision, Revision int64
	CallTime, ReturnTime    time.Duration
	Outcome                 Outcome
}

// Change is one write as a feed delivered it.
type Change struct {
	Row
	Deleted  bool
	Cut      uint64
	Previous Row
}

// Cut holds the Positions of the consecutive ranges that begin at Starts.
type Cut struct {
	Number              uint64
	Watermark, SealedAt int64
	Starts              []string
	Positions           []int64
}

// CutObservation is the hash of a cut as one client received it.
type CutObservation struct{ Number, Hash uint64 }

// CutLookup is the cut that WaitForCut returned for a write.
type CutLookup struct {
	Write KeyRevision
	Cut   uint64
}

// Snapshot is the result of a read at Cut, or as of AsOf if Cut is 0.
type Snapshot struct {
	Source string
	Keys   client.Range
	Cut    uint64
	AsOf   int64
	Rows   []Row
	// IsComplete is false if an error ended the read after Rows.
	IsComplete bool
	IsPinned   bool
	PinName    string
}

// Interval holds the states at two cuts and the changes between them.
type Interval struct {
	From, To Snapshot
	Changes  []Change
}

// Progress is the end of a feed update: ChangeCount changes are complete through Position,
// which is a cut number in a change feed and a revision in a watch.
type Progress struct {
	ChangeCount int
	Position    int64
}

// Feed is everything that one consumer received.
type Feed struct {
	Name               string
	IsWatch, IsOrdered bool
	Changes            []Change
	Progress           []Progress
}

// KeyHistory is the result of Client.History.
type KeyHistory struct {
	Key      string
	CallTime time.Duration
	Changes  []Change
}

// Episode is one injected fault. The cluster was healthy again at EndTime.
type Episode struct {
	Fault              string
	StartTime, EndTime time.Duration
}

// Violation is one broken promise.
type Violation struct{ Check, Message string }

// History is the record of one run. Cuts and Log, the whole change feed, are the reference of the checks.
type History struct {
	StartUnixMicroseconds int64
	CutQueries            []CutQuery
	UsesRecovery          bool
	LostIntervals         []LostInterval
	LostCuts              []LostCuts
	// FormerCuts has the lost cuts that a stream has received.
	FormerCuts map[uint64]Cut
	// NamespacePrefix is the native prefix of etcdSpace.
	NamespacePrefix  string
	InDoubtReports   []InDoubtReport
	Spaces           [keySpaceCount]CallHistory
	Revocations      []Revocation
	Placements       map[string]Placement
	Operations       []Operation
	CutStreams       [][]CutObservation
	CutLookups       []CutLookup
	Snapshots        []Snapshot
	Intervals        []Interval
	Feeds            []*Feed
	Partitions       []*Feed
	Pages            []SnapshotPage
	Counts           []SnapshotCount
	Diffs            []SnapshotDiff
	Reverted         RevertHistory
	Audit            AuditHistory
	KeyHistories     []KeyHistory
	ExpiredScanCount int
	Episodes         []Episode
	Violations       []Violation
	Cuts             []Cut
	Log              []Change
}

// Recorder collects a History from concurrent goroutines.
type Recorder struct {
	startTime time.Time
	mutex     sync.Mutex
	history   History
}

func createRecorder() *Recorder {
	now := time.Now()
	history := History{StartUnixMicroseconds: now.UnixMicro(), Placements: map[string]Placement{}}
	return &Recorder{startTime: now, history: history}
}

func (r *Recorder) getElapsed() time.Duration { return time.Since(r.startTime) }

func (r *Recorder) updateHistory(update func(*History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.history)
}

func (r *Recorder) logEvent(format string, arguments ...any) {
	fmt.Printf("%s %6.1fs %s\n", time.Now().UTC().Format("15:04:05.000"), r.getElapsed().Seconds(),
		fmt.Sprintf(format, arguments...))
}

func (r *Recorder) addViolation(check, format string, arguments ...any) {
	violation := Violation{check, fmt.Sprintf(format, arguments...)}
	r.logEvent("violation of %s: %s", check, violation.Message)
	r.updateHistory(func(history *History) { history.Violations = append(history.Violations, violation) })
}

func saveHistory(path string, history *History) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	return errors.Join(gob.NewEncoder(writer).Encode(history), writer.Flush(), file.Close())
}

func loadHistory(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	history := &History{}
	return history, gob.NewDecoder(bufio.NewReader(file)).Decode(history)
}

func formatValue(operationID int64) string { return "v" + strconv.FormatInt(operationID, 10) }

// parseValue returns the operation ID in value, or 0.
func parseValue(value string) int64 {
	digits, hasPrefix := strings.CutPrefix(value, "v")
	if !hasPrefix {
		return 0
	}
	operationID, _ := strconv.ParseInt(digits, 10, 64)
	return operationID
}

// largeValuePeriod is the value of -large-period.
var largeValuePeriod int64

func getPaddingLength(value string) int {
	if operationID := parseValue(value); largeValuePeriod > 0 && operationID%largeValuePeriod == 0 {
		return []int{20 << 10, 70 << 10, 17 << 10, 260 << 10, 33 << 10, 900 << 10}[operationID/largeValuePeriod%6]
	}
	if parseValue(value)%64 == 0 {
		return 8192
	}
	return 48
}

// paddingSource has incompressible and compressible parts. Each value takes its padding from its own offset.
var paddingSource = func() []byte {
	source := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	for index := 2 << 20; index < len(source); index++ {
		source[index] = source[index%97]
	}
	return source
}()

func getPadding(value string) []byte {
	offset := int(parseValue(value) * 7919 % (3 << 20))
	return paddingSource[offset : offset+getPaddingLength(value)]
}

func padValue(value string) []byte { return append([]byte(value+"."), getPadding(value)...) }

// unpadValue removes the padding of stored only if it is the expected one.
func unpadValue(stored []byte) string {
	prefix, padding, _ := bytes.Cut(stored, []byte("."))
	value := string(prefix)
	if parseValue(value) <= 0 {
		return string(stored)
	}
	if !bytes.Equal(padding, getPadding(value)) {
		return fmt.Sprintf("invalid padding: %q has %d bytes", value, len(stored))
	}
	return value
}

func convertRow(row client.Row) Row {
	return Row{row.Key, unpadValue(row.Value), row.Revision, row.CreateRevision, row.Version}
}

func convertChange(change client.Change) Change {
	converted := Change{Row: convertRow(change.Row), Deleted: change.Deleted, Cut: change.Cut}
	if change.Previous != nil {
		converted.Previous = convertRow(*change.Previous)
	}
	return converted
}

func convertCut(cut client.Cut) Cut {
	converted := Cut{Number: cut.Number, Watermark: cut.Watermark, SealedAt: cut.SealedAt}
	for _, keys := range cut.Ranges {
		converted.Starts = append(converted.Starts, keys.Start)
		converted.Positions = append(converted.Positions, keys.Position)
	}
	return converted
}

func (c *Cut) computeHash() uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, *c)
	return hash.Sum64()
}

// getPosition returns the position of key, or 0 if key is below the first range.
func (c *Cut) getPosition(key string) int64 {
	index := sort.Search(len(c.Starts), func(index int) bool { return c.Starts[index] > key })
	if index == 0 {
		return 0
	}
	return c.Positions[index-1]
}
