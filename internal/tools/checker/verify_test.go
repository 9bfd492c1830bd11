package checker

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestCorrectHistoriesPass(t *testing.T) {
	for seed := range uint64(40) {
		store := newReferenceStore()
		store.runRandomWorkload(rand.New(rand.NewPCG(seed, 0)), 3000)
		if report := store.finishAndVerify(Options{}); !report.IsPassed() || report.RequestCounts["put/unknown"] == 0 {
			t.Fatalf("seed %d:\n%v", seed, report)
		}
	}
}

func TestAlteredSnapshotRowsAreCaught(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		store := newReferenceStore()
		store.runRandomWorkload(random, 1500)
		write := store.putKey("0/register0", "last")
		read := store.scanCut(store.sealCut())
		for index := range read.Rows {
			if read.Rows[index].Key == write.Key {
				read.Rows = append(read.Rows[:index], read.Rows[index+1:]...)
				break
			}
		}
		if report := store.finishAndVerify(Options{}); report.Promises[PromiseCutRead].ViolationCount == 0 {
			t.Fatalf("seed %d: a missing row was accepted:\n%v", seed, report)
		}
	}
}

func markUnknown(operation *Operation) {
	operation.Outcome, operation.Revision, operation.Counter = OutcomeUnknown, 0, 0
}

func markExpired(read *SnapshotRead) { read.Outcome, read.Rows = OutcomeExpired, nil }

// Each case starts after an acknowledged put of key "a" with value "first".
var violationCases = []struct {
	name     string
	expected Promise
	run      func(s *referenceStore)
}{
	{"lost put", PromiseDurable, func(s *referenceStore) { delete(s.versions, "a") }},
	{"lost overwrite", PromiseDurable, func(s *referenceStore) {
		s.putKey("a", "second")
		s.versions["a"] = s.versions["a"][:1]
	}},
	{"lost delete", PromiseDurable, func(s *referenceStore) {
		s.deleteKey("a")
		s.versions["a"] = s.versions["a"][:1]
	}},
	{"unacknowledged write in a cut is lost", PromiseDurable, func(s *referenceStore) {
		markUnknown(s.putKey("a", "second"))
		s.scanCut(s.sealCut())
		s.versions["a"] = s.versions["a"][:1]
	}},
	{"lost put that is overwritten unread", PromiseLinearizable, func(s *referenceStore) {
		s.putKey("a", "second")
		s.versions["a"] = s.versions["a"][:1]
		s.putKey("a", "third")
	}},
	{"stale get", PromiseLinearizable, func(s *referenceStore) {
		stale := s.getKey("a")
		s.putKey("a", "second")
		read := s.getKey("a")
		read.Rows, read.Revision = stale.Rows, stale.Revision
	}},
	{"get of a future write", PromiseLinearizable, func(s *referenceStore) {
		early := s.getKey("a")
		s.putKey("a", "second")
		late := s.getKey("a")
		early.Rows, early.Revision = late.Rows, late.Revision
	}},
	{"list omits a row", PromiseLinearizable, func(s *referenceStore) { s.listKeys().Rows = nil }},
	{"list out of order", PromiseLinearizable, func(s *referenceStore) {
		s.putKey("b", "second")
		rows := s.listKeys().Rows
		rows[0], rows[1] = rows[1], rows[0]
	}},
	{"put ignores if_revision", PromiseLinearizable, func(s *referenceStore) { s.putKey("a", "second").IfRevision = new(int64(7)) }},
	{"put ignores if_absent", PromiseLinearizable, func(s *referenceStore) { s.putKey("a", "second").IfRevision = new(int64(0)) }},
	{"true condition fails", PromiseLinearizable, func(s *referenceStore) {
		request := newPut("a", "second")
		request.IfRevision = new(int64(7))
		s.executeRequest(request).IfRevision = new(s.revision)
	}},
	{"delete of a present key is not found", PromiseLinearizable, func(s *referenceStore) { s.deleteKey("b").Key = "a" }},
	{"increment exceeds its bound", PromiseLinearizable, func(s *referenceStore) {
		s.executeRequest(newIncrement("c", 5)).Max = new(int64(4))
	}},
	{"unknown increment applies twice", PromiseLinearizable, func(s *referenceStore) {
		markUnknown(s.executeRequest(newIncrement("c", 5)))
		s.applyRequest(newIncrement("c", 5))
	}},
	{"refused increment applies", PromiseLinearizable, func(s *referenceStore) {
		s.executeRequest(newIncrement("c", 5)).Outcome = OutcomeRefused
	}},
	{"refused put applies", PromiseRefusal, func(s *referenceStore) { s.putKey("a", "second").Outcome = OutcomeRefused }},
	{"acknowledged put applies twice", PromiseAtMostOnce, func(s *referenceStore) { s.applyRequest(newPut("a", "first")) }},
	{"unknown put applies twice", PromiseAtMostOnce, func(s *referenceStore) {
		markUnknown(s.putKey("a", "second"))
		s.getKey("a")
		s.applyRequest(newPut("a", "second"))
	}},
	{"revision decreases", PromiseRevisionOrder, func(s *referenceStore) { s.putKey("a", "second").Revision -= 1000 }},
	{"after_revision is ignored", PromiseCausalOrder, func(s *referenceStore) {
		write := s.putKey("z", "second")
		write.AfterRevision = write.Revision
	}},
	{"stream skips a cut", PromiseCutDense, func(s *referenceStore) {
		s.cutCount++
		s.sealCut().ExpectedNumber = 1
	}},
	{"cut is not found", PromiseCutDense, func(s *referenceStore) {
		s.cutCount++
		s.history.Cuts = append(s.history.Cuts, &CutObservation{ExpectedNumber: 1, Outcome: OutcomeNotFound, Return: s.now})
	}},
	{"position decreases", PromiseCutMonotonic, func(s *referenceStore) {
		s.sealCut().Ranges[1].Position++
		s.sealCut()
	}},
	{"cut changes", PromiseCutFinal, func(s *referenceStore) {
		s.sealCut()
		s.cutCount--
		s.sealCut().Ranges[1].Position++
	}},
	{"write below a published position", PromiseCutFinal, func(s *referenceStore) {
		s.sealCut().Ranges[0].Position += 1000
		s.putKey("a", "second")
	}},
	{"wrong watermark", PromiseCutSummary, func(s *referenceStore) { s.sealCut().Watermark-- }},
	{"lagging range is not named", PromiseCutSummary, func(s *referenceStore) { s.sealCut().SealedAt += lagThreshold + 1 }},
	{"write reaches no cut", PromiseCutInclusion, func(s *referenceStore) {
		s.putKey("a", "second")
		s.listKeys()
		s.revision--
	}},
	{"awaited cut lacks the write", PromiseCutInclusion, func(s *referenceStore) {
		cut := s.sealCut()
		cut.WriteKey, cut.WriteRevision = "a", s.putKey("a", "second").Revision
	}},
	{"awaited cut is not the first", PromiseCutInclusion, func(s *referenceStore) {
		s.sealCut()
		cut := s.sealCut()
		cut.WriteKey, cut.WriteRevision = "a", s.revision
	}},
	{"scan omits a write", PromiseCutRead, func(s *referenceStore) { s.scanCut(s.sealCut()).Rows = nil }},
	{"later unknown delete does not explain an omission", PromiseCutRead, func(s *referenceStore) {
		s.putKey("b", "second")
		read := s.scanCut(s.sealCut())
		read.Rows = read.Rows[1:]
		markUnknown(s.deleteKey("a"))
	}},
	{"scan has a newer write", PromiseCutRead, func(s *referenceStore) {
		cut := s.sealCut()
		s.putKey("a", "second")
		s.scanSnapshot(cut.Number, s.revision)
	}},
	{"scan has a deleted row", PromiseCutRead, func(s *referenceStore) {
		position := s.revision
		s.deleteKey("a")
		s.scanSnapshot(s.sealCut().Number, position)
	}},
	{"replicas disagree about an unknown write", PromiseCutRead, func(s *referenceStore) {
		position := s.revision
		markUnknown(s.putKey("a", "second"))
		cut := s.sealCut()
		s.scanSnapshot(cut.Number, position)
		s.scanCut(cut)
	}},
	{"scan has a key that was never written", PromiseCutRead, func(s *referenceStore) {
		read := s.scanCut(s.sealCut())
		read.Rows = append(read.Rows, Row{Key: "b", Revision: 1})
	}},
	{"as-of read has an effect without its cause", PromiseAsOfRead, func(s *referenceStore) {
		effect := newPut("z", "second")
		effect.AfterRevision = s.revision
		read := s.scanSnapshot(0, s.executeRequest(effect).Revision)
		read.Rows = read.Rows[1:]
	}},
	{"recent cut expires", PromiseRetention, func(s *referenceStore) { markExpired(s.scanCut(s.sealCut())) }},
	{"cut expires in the window of a rule", PromiseRetention, func(s *referenceStore) {
		s.history.Windows = append(s.history.Windows, &Window{Retention: 3 * time.Hour, KeptFrom: s.now - Timestamp(time.Second)})
		cut := s.sealCut()
		s.now += Timestamp(time.Hour)
		markExpired(s.scanCut(cut))
	}},
	{"pinned cut expires", PromiseRetention, func(s *referenceStore) {
		cut := s.sealCut()
		s.history.Pins = append(s.history.Pins, &Pin{Name: "pin", Cut: cut.Number, LiveFrom: s.now})
		s.now += Timestamp(time.Hour)
		markExpired(s.scanCut(cut))
	}},
}

func TestViolationsAreCaught(t *testing.T) {
	for _, testCase := range violationCases {
		t.Run(testCase.name, func(t *testing.T) {
			store := newReferenceStore()
			store.putKey("a", "first")
			testCase.run(store)
			if report := store.finishAndVerify(Options{}); report.Promises[testCase.expected].ViolationCount == 0 || report.IsPassed() {
				t.Fatalf("expected a violation of %s:\n%v", testCase.expected, report)
			}
		})
	}
}

func TestOldCutMayExpireAfterItsPin(t *testing.T) {
	store := newReferenceStore()
	store.putKey("a", "first")
	cut := store.sealCut()
	store.history.Pins = append(store.history.Pins, &Pin{Name: "pin", Cut: cut.Number, LiveFrom: store.now, LiveUntil: store.now + 1})
	store.now += Timestamp(time.Hour)
	markExpired(store.scanCut(cut))
	if report := store.finishAndVerify(Options{}); !report.IsPassed() {
		t.Fatal(report)
	}
}

func TestManyUnknownWritesAreTractable(t *testing.T) {
	store := newReferenceStore()
	for index := range 50 {
		store.history.BeginOperation("client", newPut("a", fmt.Sprint("unknown", index)), store.advanceClock())
	}
	for index := range 200 {
		store.putKey("a", fmt.Sprint("value", index))
		store.getKey("a")
	}
	if report := store.finishAndVerify(Options{StepLimit: 2_000_000}); !report.IsPassed() {
		t.Fatal(report)
	}
}

func TestEachOfManyUnknownWritesTakesEffectAtMostOnce(t *testing.T) {
	const writeCount = 130
	for _, effectCount := range []int{0, 64, 66, writeCount, writeCount + 1} {
		store := newReferenceStore()
		store.executeRequest(newIncrement("n", 1))
		for range writeCount {
			store.history.BeginOperation("client", newIncrement("n", 1), store.advanceClock())
		}
		for range effectCount {
			store.applyRequest(newIncrement("n", 1))
		}
		report, isValid := store.finishAndVerify(Options{}), effectCount <= writeCount
		if report.IsPassed() != isValid || (report.Promises[PromiseLinearizable].ViolationCount == 0) != isValid {
			t.Errorf("with %d effects of %d unknown increments:\n%v", effectCount, writeCount, report)
		}
	}
}

func TestInconclusiveHistoriesFail(t *testing.T) {
	for expectedReason, verify := range map[string]func(s *referenceStore) *Report{
		"exceeded 1 steps": func(s *referenceStore) *Report { return s.finishAndVerify(Options{StepLimit: 1}) },
		"the minimum is 1": func(s *referenceStore) *Report { return s.finishAndVerify(Options{MinimumCounts: NewMinimumCounts(1)}) },
		"no operation":     func(*referenceStore) *Report { return Verify(&History{}, Options{}) },
		"no linearizable read": func(s *referenceStore) *Report {
			s.sealCut()
			return Verify(&s.history, Options{})
		},
		"ranges were not recorded": func(s *referenceStore) *Report {
			s.scanSnapshot(99, s.revision)
			return s.finishAndVerify(Options{})
		},
		"no recovery": func(s *referenceStore) *Report {
			s.history.Failures = []string{"no recovery"}
			return s.finishAndVerify(Options{})
		},
	} {
		store := newReferenceStore()
		store.putKey("a", "first")
		if report := verify(store); report.IsPassed() || report.ViolationCount != 0 || !strings.Contains(report.String(), expectedReason) {
			t.Errorf("expected the reason %q:\n%v", expectedReason, report)
		}
	}
}

func encodeSampleHistory(t testing.TB) (*History, []byte) {
	store := newReferenceStore()
	store.putKey("binary\x00\xff\"\\", "\x80<é>")
	store.runRandomWorkload(rand.New(rand.NewPCG(1, 2)), 60)
	store.scanCut(store.sealCut())
	store.history.Pins = []*Pin{{Name: "pin", Cut: 1, LiveFrom: 2}}
	store.history.Failures = []string{"failure"}
	var encoded bytes.Buffer
	if err := store.history.Encode(&encoded); err != nil {
		t.Fatal(err)
	}
	return &store.history, encoded.Bytes()
}

func TestHistoryEncodingRoundTrip(t *testing.T) {
	expected, encoded := encodeSampleHistory(t)
	decoded, err := DecodeHistory(bytes.NewReader(encoded))
	if err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("the decoded history differs; error %v", err)
	}
	lastLineOffset := bytes.LastIndexByte(encoded[:len(encoded)-1], '\n')
	if _, err := DecodeHistory(bytes.NewReader(encoded[:lastLineOffset])); err == nil {
		t.Fatal("a truncated history was accepted")
	}
}

func FuzzDecodeAndVerify(f *testing.F) {
	_, encoded := encodeSampleHistory(f)
	f.Add(encoded)
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		if history, err := DecodeHistory(bytes.NewReader(encoded)); err == nil {
			Verify(history, Options{StepLimit: 10_000})
		}
	})
}

// The subsets of 30 distinct increments are too many to search, so only their prefixes can explain the last result.
func TestLostSuffixOfIncrementsIsTractable(t *testing.T) {
	for wrongBy, isExpectedToPass := range map[int64]bool{0: true, -5: false} {
		store := newReferenceStore()
		for index := range 30 {
			if increment := newIncrement("a", 2<<index); index < 3 {
				markUnknown(store.executeRequest(increment))
			} else {
				store.history.BeginOperation("client", increment, store.advanceClock())
			}
		}
		store.executeRequest(newIncrement("a", 1)).Counter += wrongBy
		store.getKey("a")
		if report := store.finishAndVerify(Options{StepLimit: 100_000}); report.IsPassed() != isExpectedToPass {
			t.Errorf("a counter that is wrong by %d has the report %v", wrongBy, report)
		}
	}
}
