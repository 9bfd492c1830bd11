package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// These tests run the loads and the independent faults of TestRandomFaults beside one condition that it omits. Each runs
// one seed, and -scenario-seeds selects more.

func newConditionOptions() scenarioOptions {
	config := Config{RegionCount: 3, CellsPerRegion: 2}
	config.Tuning = node.Tuning{RetainedLogBytes: 4 << 10, Balancer: randomBalancerSettings}
	return scenarioOptions{Config: config}
}

// runFaultRounds runs two rounds of faults, and step once for each interval. If isReached is still false after the first
// round, it must become true on the healed cluster before the second.
func (s *scenario) runFaultRounds(description string, isReached func() bool, interval time.Duration, step func()) {
	s.startAllLoads()
	s.StartRangeQueryLoad()
	i, isStopped := newInjector(s.Cluster), false
	var repeatStep func()
	repeatStep = func() {
		if !isStopped {
			step()
			s.Scheduler.Schedule(interval, repeatStep)
		}
	}
	repeatStep()
	for range 2 {
		stopSplits, stopMerges, stopPlacementEvents := i.startSplits(), i.startMerges(), i.startPlacementEvents()
		for faultCount := 0; faultCount < MinFaultCount; {
			if i.injectFault() {
				faultCount++
				s.Scheduler.RunFor(chooseDuration(s.random, 0, 2500*time.Millisecond))
			}
		}
		stopSplits()
		stopMerges()
		stopPlacementEvents()
		s.Logf("%s: %t", description, isReached())
		s.Scheduler.RunFor(maxFaultDuration)
		s.Heal()
		s.WaitUntil(2*RecoveryTimeout, description, isReached)
	}
	isStopped = true
}

// runFaults is runFaultRounds for a condition that holds from the start.
func (s *scenario) runFaults(interval time.Duration, step func()) {
	s.runFaultRounds("the condition holds", func() bool { return true }, interval, step)
}

// Nodes are upgraded and rolled back in a random order. The finalization is then repeated until it succeeds.
func TestUpgradeUnderRandomFaults(t *testing.T) {
	const previous, supported = directory.MinPeerFeatureLevel, directory.SupportedFeatureLevel
	options := newConditionOptions()
	options.FeatureLevel = previous
	runScenario(t, options, func(s *scenario) {
		setLevel := func(member *Node, level directory.FeatureLevel) {
			if member.GetProcess() != nil {
				restartWithLevel(member, level)
			}
			member.Identity.FeatureLevel = uint32(level)
		}
		operator := s.NewClient("operator", s.Nodes...)
		isFinalized := func() bool { return s.GetDirectory().FeatureLevel == supported }
		s.runFaultRounds("the upgrade is finalized", isFinalized, 500*time.Millisecond, func() {
			outdated := slices.DeleteFunc(slices.Clone(s.Nodes), func(member *Node) bool { return member.Identity.FeatureLevel == uint32(supported) })
			switch {
			case s.config.FeatureLevel == previous && s.random.IntN(5) == 0:
				setLevel(chooseElement(s.random, s.Nodes), previous)
			case len(outdated) > 0:
				setLevel(chooseElement(s.random, outdated), supported)
			case !isFinalized():
				// No node is rolled back, or joins with the previous release, once a finalization may take effect.
				s.config.FeatureLevel = supported
				// The refusal of a finalization asks for this if a node is destroyed.
				for _, described := range s.GetDirectory().Nodes {
					if member := s.nodesByName[described.Name]; member.isRemoved && !described.Retired {
						operator.DecommissionNode(member, func(error) {})
					}
				}
				Request(chooseElement(s.random, s.Nodes), 2*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.UpgradeStatus, error)) {
					running.FinalizeUpgrade(directory.AdminPrincipalID, attemptTimeout, respond)
				}, func(_ *cutlinev1.UpgradeStatus, err error) { s.Logf("the finalization returned error %v", err) })
			}
		})
		s.waitForEnabledLevel(s.Nodes, supported)
	})
}

// Each monotonic clock gains up to 1,000 parts per million on the others and on its wall clock.
func TestClockDriftUnderRandomFaults(t *testing.T) {
	const interval = 50 * time.Millisecond
	runScenario(t, newConditionOptions(), func(s *scenario) {
		gains := make(map[*Node]time.Duration)
		s.runFaults(interval, func() {
			for _, member := range s.Nodes {
				if _, isChosen := gains[member]; !isChosen {
					gains[member] = chooseDuration(s.random, 0, interval/1000)
				}
				if process := member.GetProcess(); process != nil {
					process.StepElapsed(gains[member])
				}
			}
		})
	})
}

// All machines have a limited speed, and one at a time also has a starved CPU, a narrow link or a slow disk.
func TestLimitedMachinesUnderRandomFaults(t *testing.T) {
	runScenario(t, newConditionOptions(), func(s *scenario) {
		setAllHardware := func() {
			for _, member := range s.Nodes {
				member.SetHardware(smallMachine)
			}
		}
		s.runFaults(maxFaultDuration, func() {
			setAllHardware()
			weak := smallMachine
			switch s.random.IntN(3) {
			case 0:
				weak.CPU.StopPeriod = chooseDuration(s.random, 20*time.Millisecond, 200*time.Millisecond)
				weak.CPU.StopDuration = weak.CPU.StopPeriod * 4 / 5
			case 1:
				weak.NetworkBytesPerSecond = 64 << 10
			default:
				weak.Disk = environment.DiskSpeed{SyncLatency: 40 * time.Millisecond, BytesPerSecond: 256 << 10}
			}
			chooseElement(s.random, s.Nodes).SetHardware(weak)
		})
		setAllHardware()
	})
}

// The prefix of all loads of one cell is in turn full, limited and unlimited. A refused write must have no effect.
func TestQuotasUnderRandomFaults(t *testing.T) {
	runScenario(t, newConditionOptions(), func(s *scenario) {
		operator, prefix := s.NewClient("operator", s.Nodes...), GetKeyPrefix(s.cell)
		setQuota := func(quotaBytes int64, done func(error)) {
			operator.changeRule(&cutlinev1.SetRuleRequest{Prefix: []byte(prefix), QuotaBytes: &quotaBytes}, done)
		}
		hasRefusal := func() bool {
			return slices.ContainsFunc(s.History.Operations, func(operation *checker.Operation) bool { return strings.Contains(operation.Error, "quota") })
		}
		s.runFaultRounds("a write has exceeded the quota", hasRefusal, 3*time.Second, func() {
			quotaBytes := chooseElement(s.random, []int64{0, 1 << 10, 1 << 10, 1 << 30})
			setQuota(quotaBytes, func(err error) { s.Logf("a quota of %d bytes returned error %v", quotaBytes, err) })
		})
		s.waitForHealth()
		s.retryUntilSuccess("the removal of the quota", func() (checker.Outcome, string) {
			err := Await(s.Cluster, func(done func(error)) { setQuota(0, done) })
			return checker.ClassifyError(err), fmt.Sprint(err)
		})
		s.waitForPut(RecoveryTimeout, prefix+"unlimited", s.Nodes...)
	})
}

// The rows of one prefix are written and deleted in turn, so that its cells split and merge without a request.
func TestAutomaticMergesUnderRandomFaults(t *testing.T) {
	const keyCount, valueBytes, period = 32, 64 << 10, 400
	options := newConditionOptions()
	options.Tuning.Splits.MaxCellBytes, options.Tuning.Splits.MergeDelay = 1<<20, 2*time.Second
	runScenario(t, options, func(s *scenario) {
		writer, stepCount := s.NewClient("writer", s.Nodes...), 0
		hasMerged := func() bool { return s.countLogLines("starting a merge", "automatic=true") > 0 }
		s.runFaultRounds("a merge has started automatically", hasMerged, 100*time.Millisecond, func() {
			write := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_DELETE, formatKey(s.cell, 100+stepCount%keyCount))
			if stepCount%period < 2*keyCount {
				write.Type, write.Value = cutlinev1.OperationType_OPERATION_TYPE_PUT, append(writer.newValue(), make([]byte, valueBytes)...)
			}
			stepCount++
			writer.Execute(write, func(*checker.Operation) {})
		})
	})
}

// The faults surround the time of a scheduled pin, which must still be exact once the window has passed it.
func TestPinScheduleUnderRandomFaults(t *testing.T) {
	runScenario(t, newConditionOptions(), func(s *scenario) {
		s.StopLoad()
		schedule, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.PinSchedule, error)) {
			running.Root.CreatePinSchedule(&cutlinev1.PinSchedule{
				Name: "hourly", Period: cutlinev1.PinPeriod_PIN_PERIOD_HOURLY, TtlMs: uint64(time.Hour.Milliseconds()), TimeZone: findZoneNearFullHour(s),
			}, attemptTimeout, respond)
		})
		s.requireSuccess(err)
		s.Scheduler.RunFor(time.Duration(schedule.NextTime-s.GetTrueTime())*time.Microsecond - 8*time.Second)
		s.StartLoad(randomLoadDelay)
		s.runFaultRounds("the scheduled time has passed", func() bool { return s.GetTrueTime() > schedule.NextTime }, time.Hour, func() {})
		s.waitForHealth()
		s.Scheduler.RunFor(2 * s.config.Retention)
		scheduled := slices.DeleteFunc(s.listPins(), func(pin *cutlinev1.Pin) bool { return pin.Schedule != "hourly" })
		s.require(len(scheduled) == 2 && scheduled[0].Snapshot.GetAsOf() == schedule.NextTime, "the schedule has the pins %v", scheduled)
		for _, cell := range s.Initial.Cells {
			s.retryUntilSuccess(fmt.Sprint("a scan of the pin in cell ", cell.ID), func() (checker.Outcome, string) {
				read := s.scanKeys(Target{AsOf: schedule.NextTime, Pin: scheduled[0].Name}, cell.Range)
				return read.Outcome, read.Error
			})
		}
	})
}
