package root

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
)

// In a testCluster, the keys from "m" are lagging.
func TestReadsOfLaggingRangeExcludeNoOthers(t *testing.T) {
	c, _, _ := startCachingCluster(t)
	c.reportPosition(c.getTime())
	lagging := &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_CompleteThrough{CompleteThrough: c.getTime()}}
	countsByCode := map[cutlinev1.ErrorCode]int{}
	for range maxRequestCount + 1 {
		c.client.GetCut(lagging, 2*time.Second, func(_ *cutlinev1.Cut, err error) {
			countsByCode[cutlinev1.ConvertError(err).GetCode()]++
		})
	}
	c.assertCut(&cutlinev1.GetCutRequest{}, codeOK, 21)
	for range 25 {
		c.reportPosition(c.getTime())
		assertEqual(t, "calls of the root", c.client.requestCount.Load(), int64(0))
	}
	assertEqual(t, "results", countsByCode, map[cutlinev1.ErrorCode]int{
		codeUnavailable: maxRequestCount, cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED: 1,
	})
	assertEqual(t, "admitted reads", []int64{c.client.cutReadCount.Load(), c.client.laggingReadCount.Load()}, []int64{0, 0})
}

func TestReadOfLaggingRangeEndsWithItsReport(t *testing.T) {
	c, _, _ := startCachingCluster(t)
	revision := c.getTime()
	c.loop.PostAfter(time.Second, func() { c.nodes[2].receiveMessage(2, encodeReportOfLastCell(revision)) })
	c.assertCut(selectContaining("z", revision), codeOK, 21)
}

func encodeReportOfLastCell(position int64) []byte {
	return cut.EncodeMessage(cut.Stream{Origin: 2}, []cut.Report{{Cell: 3, Position: position}})
}
