package root

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// startCachingCluster returns a cluster whose client has the cuts 1 to 20 in its window, the directory of that client,
// and the time after each cut.
func startCachingCluster(t *testing.T) (*testCluster, *directory.Directory, []int64) {
	c := startCluster(t)
	cluster := c.client.config.GetDirectory().Clone()
	cluster.FeatureLevel = directory.FeatureLevelPushedCuts
	c.client.config.GetDirectory = func() *directory.Directory { return cluster }
	times := []int64{c.getTime()}
	for number := range int64(20) {
		c.client.cuts.renewSubscription(c.scheduler.GetTime())
		c.reportPosition(10 * (number + 1))
		times = append(times, c.getTime())
	}
	return c, cluster, times
}

func (c *testCluster) isCached(number uint64) bool {
	return c.client.FindCachedCut(number, c.scheduler.GetTime()) != nil
}

func TestWindowAnswersEverySelectorWithoutTheRoot(t *testing.T) {
	c, _, times := startCachingCluster(t)
	startedAt := c.scheduler.GetTime()
	c.assertCut(selectNumber(1), codeOK, 1)
	c.assertCut(selectContaining("a", 31), codeOK, 4)
	c.assertCut(selectContaining("z", 31), codeOK, 7)
	c.assertCut(&cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_CompleteThrough{CompleteThrough: 30}}, codeOK, 6)
	c.assertCut(selectSealedBy(times[9]), codeOK, 9)
	cuts := runCall(c, codeOK, func(done func([]*cutlinev1.Cut, error)) {
		c.client.ListCuts(3, &cutlinev1.KeyRange{}, testTimeout, done)
	})
	assertEqual(t, "listed cuts", []any{len(cuts), cuts[17].Ranges[1].Position}, []any{18, int64(100)})
	assertEqual(t, "whether a call was made", c.scheduler.GetTime()-startedAt >= testLatency, false)
	c.assertCut(selectSealedBy(times[0]-1), codeNotFound, 0)
}

func TestCachedCutsExpireUnlessPinned(t *testing.T) {
	c, _, _ := startCachingCluster(t)
	c.createPin("kept", 3, 0, codeOK)
	for step := range int64(150) {
		c.client.cuts.renewSubscription(c.scheduler.GetTime())
		c.reportPosition(1000 + step)
	}
	assertEqual(t, "whether cut 160 is cached", c.isCached(160), true)
	c.assertCut(selectNumber(4), codeExpired, 0)
	c.assertCut(selectContaining("a", 31), codeExpired, 0)
	c.assertCut(selectNumber(3), codeOK, 3)
	assertEqual(t, "whether cut 3 is cached", c.isCached(3), true)
	runCall(c, codeOK, func(done func(bool, error)) {
		c.client.DeletePin("kept", nil, testTimeout, func(err error) { done(true, err) })
	})
	c.scheduler.RunFor(time.Second)
	c.assertCut(selectNumber(3), codeExpired, 0)
}

func TestRecoveryOfTheRootInvalidatesCachedCuts(t *testing.T) {
	c, cluster, _ := startCachingCluster(t)
	c.assertCut(&cutlinev1.GetCutRequest{}, codeOK, 20)
	assertEqual(t, "whether cuts 19 and 20 are cached", c.isCached(19) && c.isCached(20), true)
	for cluster.Root.GetEpoch() == 0 {
		cluster.Root.Generation *= 2
	}
	assertEqual(t, "whether cut 19 or 20 is cached", c.isCached(19) || c.isCached(20), false)
}
