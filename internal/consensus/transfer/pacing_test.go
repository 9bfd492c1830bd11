package transfer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const floorBytesPerSecond = 256 << 10

// copyTest has a source and a receiver with throttles that are not limiting yet.
type copyTest struct {
	t                *testing.T
	scheduler        *environment.Scheduler
	network          *environment.Network
	sourceMachine    *environment.Machine
	source, receiver *Service
	replicas         []classifiedReplica
}

type classifiedReplica struct {
	storedReplica
	class Class
}

func (r classifiedReplica) IsMirrorCopy(directory.NodeID) bool { return r.class == ClassMirror }

func newCopyTest(t *testing.T) *copyTest {
	c := &copyTest{t: t, scheduler: environment.NewScheduler(1)}
	c.network = environment.NewNetwork(c.scheduler)
	c.sourceMachine = c.network.AddMachine("source")
	c.source, c.receiver = startService(c.sourceMachine, 1), startService(c.network.AddMachine("receiver"), 2)
	for _, service := range []*Service{c.source, c.receiver} {
		config := &service.config
		config.Background = flow.NewScheduler(flow.SchedulerConfig{
			FloorBytesPerSecond: floorBytesPerSecond, GetElapsed: config.Clock.GetElapsed, PostAfter: config.Workers.PostAfter,
		})
		service.Start()
	}
	c.source.config.GetReplica = func(group directory.GroupID) Replica { return c.replicas[group] }
	return c
}

// saturateThrottle holds the throttle of service at its floor, with other moves that take backlog.
func (c *copyTest) saturateThrottle(service *Service, backlog time.Duration) {
	throttle := service.config.Background
	var recordOverflow func()
	recordOverflow = func() {
		throttle.RecordOverflow()
		c.scheduler.Schedule(20*time.Millisecond, recordOverflow)
	}
	recordOverflow()
	c.waitUntil(time.Minute, "the throttle is at its floor", func() bool {
		return throttle.GetStatus().BytesPerSecond == floorBytesPerSecond
	})
	throttle.Copies.ReturnBytes(-int(backlog.Seconds() * floorBytesPerSecond))
}

func (c *copyTest) waitUntil(timeout time.Duration, description string, condition func() bool) {
	c.t.Helper()
	if !c.scheduler.RunUntil(timeout, condition) {
		c.t.Fatalf("waited %v until %s", timeout, description)
	}
}

func (c *copyTest) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// addReplica gives the source a checkpoint with a file of fileBytes.
func (c *copyTest) addReplica(class Class, fileBytes int) directory.GroupID {
	manifest := checkpoint.Manifest{Metadata: checkpoint.Metadata{Index: 5, Term: 2}}
	store, err := checkpoint.Create(c.source.config.FS, fmt.Sprint("/original", len(c.replicas)), manifest)
	c.requireNoError(err)
	writer, err := store.CreateFile()
	c.requireNoError(err)
	content := make([]byte, fileBytes)
	_, err = rand.NewChaCha8([32]byte{}).Read(content)
	c.requireNoError(err)
	_, err = writer.Write(content)
	c.requireNoError(err)
	file, err := writer.Finish(nil)
	c.requireNoError(err)
	c.requireNoError(store.Update(func(next *checkpoint.Manifest) { next.Files = append(next.Files, file) }))
	c.replicas = append(c.replicas, classifiedReplica{storedReplica{store}, class})
	return directory.GroupID(len(c.replicas) - 1)
}

// startCopy fails the test if the copy fails, which includes a wrong checksum.
func (c *copyTest) startCopy(class Class, fileBytes int) (started *Copy, isFinished func() bool) {
	c.t.Helper()
	group, hasResult := c.addReplica(class, fileBytes), false
	request := Request{
		Source: 1, Group: group, Path: fmt.Sprint("/copy", group), Class: class, IsCancelled: func() bool { return false },
	}
	started = c.receiver.FetchCheckpoint(request, func(_ *checkpoint.Store, err error) {
		c.requireNoError(err)
		hasResult = true
	})
	if started == nil {
		c.t.Fatalf("no slot of class %d is free", class)
	}
	return started, func() bool { return hasResult }
}

func TestThrottledMoveFinishesAndIsChargedOnce(t *testing.T) {
	const fileBytes, backlog = 3<<20 + 1, 3 * leaseTimeout
	for _, side := range []string{"source", "receiver"} {
		t.Run(side, func(t *testing.T) {
			c := newCopyTest(t)
			throttled := map[string]*Service{"source": c.source, "receiver": c.receiver}[side]
			c.saturateThrottle(throttled, backlog)
			throttle := throttled.config.Background
			initialBytes := throttle.GetStatus().TotalBytes
			_, isFirstFinished := c.startCopy(ClassMove, fileBytes)
			_, isSecondFinished := c.startCopy(ClassMove, fileBytes)
			c.scheduler.RunFor(backlog)
			var maxDelay time.Duration
			c.waitUntil((2*fileBytes/floorBytesPerSecond+2)*time.Second, "both copies have finished", func() bool {
				maxDelay = max(maxDelay, throttle.Copies.GetDelay(0))
				return isFirstFinished() && isSecondFinished()
			})
			if chargedBytes := throttle.GetStatus().TotalBytes - initialBytes; chargedBytes > 2*fileBytes+1<<10 {
				t.Errorf("the throttle has charged %d bytes for files of %d", chargedBytes, 2*fileBytes)
			}
			if maxDelay > time.Second {
				t.Errorf("another move would have waited %v", maxDelay)
			}
		})
	}
}

func TestCopyOutlastsLowBandwidthAndShortPartition(t *testing.T) {
	for _, class := range []Class{ClassMirror, ClassMove} {
		c := newCopyTest(t)
		c.receiver.config.MoveBytesPerSecond = 8 << 10
		_, isFinished := c.startCopy(class, 512<<10)
		c.scheduler.RunFor(30 * time.Second)
		c.network.Partition(c.sourceMachine)
		c.scheduler.RunFor(leaseTimeout / 2)
		c.network.Heal()
		if isFinished() {
			t.Fatalf("the copy of class %d has exceeded MoveBytesPerSecond", class)
		}
		c.waitUntil(time.Minute, "the copy has finished", isFinished)
	}
}

func TestCopyWaitsForNoSlowerClass(t *testing.T) {
	for _, classes := range [][2]Class{{ClassMove, ClassRepair}, {ClassMirror, ClassRepair}, {ClassMove, ClassMirror}} {
		slowClass, urgentClass := classes[0], classes[1]
		c := newCopyTest(t)
		c.saturateThrottle(c.source, time.Hour)
		c.saturateThrottle(c.receiver, time.Hour)
		if slowClass == ClassMirror {
			c.receiver.config.MoveBytesPerSecond = 1 << 10
		}
		// The slow copies take all slots of the receiver, and with those of another node all leases of the source.
		for range maxFetchCount {
			c.startCopy(slowClass, 1<<20)
		}
		for range maxLeaseCount - maxFetchCount {
			call := checkpointCall{operation: operationOpen, group: c.addReplica(slowClass, 1), isMove: slowClass == ClassMove}
			c.source.source.handleCall(3, call.encodePayload(), func(_ []byte, err error) { c.requireNoError(err) })
		}
		c.scheduler.RunFor(time.Second)
		_, isFinished := c.startCopy(urgentClass, 8<<20)
		c.waitUntil(time.Second, fmt.Sprintf("class %d has overtaken class %d", urgentClass, slowClass), isFinished)
	}
}

func TestMoveThatBecomesRepairLeavesThrottle(t *testing.T) {
	for _, side := range []string{"source", "receiver"} {
		c := newCopyTest(t)
		c.saturateThrottle(map[string]*Service{"source": c.source, "receiver": c.receiver}[side], time.Hour)
		started, isFinished := c.startCopy(ClassMove, 8<<20)
		c.scheduler.RunFor(time.Minute)
		started.SetClass(ClassRepair)
		c.waitUntil(fetchAttemptCount*fetchCallTimeout+time.Second, "the copy has left the throttle of the "+side, isFinished)
	}
}

// Each stream has one page in the queue, like a scan. Together they keep it just below the delay at which scans are refused.
func TestMoveAndScansEachGetFloorRate(t *testing.T) {
	const fileBytes, streamCount, pageBytes = 4 << 20, 11, 16 << 10
	c := newCopyTest(t)
	var scannedBytes [2]int
	for index, service := range []*Service{c.source, c.receiver} {
		c.saturateThrottle(service, 0)
		var readPage func()
		readPage = func() {
			service.config.Background.Scans.AdmitWork(0, pageBytes, func() {
				scannedBytes[index] += pageBytes
				c.scheduler.Schedule(time.Millisecond, readPage)
			})
		}
		for range streamCount {
			readPage()
		}
	}
	startedAt := c.scheduler.GetTime()
	_, isFinished := c.startCopy(ClassMove, fileBytes)
	c.waitUntil(time.Hour, "the copy has finished", isFinished)
	seconds := (c.scheduler.GetTime() - startedAt).Seconds()
	rates := map[string]int{"the copy": fileBytes, "the scans of the source": scannedBytes[0], "the scans of the receiver": scannedBytes[1]}
	for name, byteCount := range rates {
		if rate := float64(byteCount) / seconds; rate < 0.9*floorBytesPerSecond || rate > 1.1*floorBytesPerSecond {
			t.Errorf("the rate of %s is %.0f B/s; expected %d within 10%%", name, rate, floorBytesPerSecond)
		}
	}
}
