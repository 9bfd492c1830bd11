package simulation

import (
	"errors"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// pageReader reads scans through one node.
type pageReader struct {
	target *Node
	// The client waits up to timeout for each page, and takes pageDelay to process it.
	timeout, pageDelay time.Duration
	handlePage         func(*replica.Page)
}

// readPages calls done after the last page of request, or after the first error.
func (r pageReader) readPages(request *cutlinev1.ScanRequest, done func(error)) {
	var lostCuts []directory.LostInterval
	r.readScan(func(running *node.Node, respond func(*gateway.Scan, error)) {
		lostCuts = running.GetDirectory().LostCuts
		running.Gateway.OpenScan(request, false, respond)
	}, func(err error) {
		if err == nil {
			r.target.requireSurvivingCut(request.GetSnapshot().GetCut(), lostCuts)
		}
		done(err)
	})
}

// readScan is readPages for the scan of openScan.
func (r pageReader) readScan(openScan func(*node.Node, func(*gateway.Scan, error)), done func(error)) {
	opener := r.target.GetRunning()
	var readPage func(*gateway.Scan, error)
	readPage = func(scan *gateway.Scan, err error) {
		if err != nil || r.target.GetRunning() != opener {
			done(errors.Join(err, ErrNotSent))
			return
		}
		requestPage := func(_ *node.Node, respond func(*replica.Page, error)) { scan.ReadNext(respond) }
		Request(r.target, r.timeout, requestPage, func(page *replica.Page, err error) {
			if err == nil {
				r.handlePage(page)
			}
			if err != nil || len(page.NextKey) == 0 || page.ReachesLimit {
				done(err)
				return
			}
			r.target.cluster.Scheduler.Schedule(r.pageDelay, func() { readPage(scan, nil) })
		})
	}
	Request(r.target, 2*r.timeout, openScan, readPage)
}
