package flow

import (
	"testing"
	"time"
)

func TestOnlyDeferrableRequestsOfBusyCellCauseBacklog(t *testing.T) {
	const requestBytes, now = 16 << 10, time.Second
	var admission Admission
	var busy, idle Window
	request := AdmissionRequest{Cell: &busy, SizeBytes: requestBytes - RequestOverheadBytes}
	for range 4 << 20 / requestBytes {
		admission.AdmitRequest(request, now)
	}
	request.IsDeferrable = true
	var credits []Credit
	for len(credits) < 100 && !admission.IsBacklogged(&busy) {
		credit, _ := admission.AdmitRequest(request, now)
		credits = append(credits, credit)
	}
	if expected := defaultMinQueueBytes/requestBytes + 1; len(credits) != expected {
		t.Fatalf("%d deferrable requests started behind 4 MiB of others; expected %d", len(credits), expected)
	}
	if admission.IsBacklogged(&idle) {
		t.Fatal("an idle cell is backlogged")
	}
	admission.ReleaseCredit(credits[0], true, now)
	if admission.IsBacklogged(&busy) {
		t.Fatal("the cell is still backlogged after a result")
	}
}
