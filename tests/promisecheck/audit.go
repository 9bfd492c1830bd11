package main

import (
	"context"
	"fmt"
	"path"
	"strings"
)

// AuditRecord is one line of the audit log.
type AuditRecord struct {
	Number         uint64
	Action, Target string
}

// AuditHistory holds the final audit log, and the names of the pins that createPins has created, in that order.
type AuditHistory struct {
	Records  []AuditRecord
	PinNames []string
	// PinTimes has the time at which each of those pins was acknowledged, and PinnedCuts their cuts.
	PinTimes   map[string]int64
	PinnedCuts []uint64
	// HasGaps is set if the log has dropped records.
	HasGaps bool
}

func (o *Observers) readAuditLog(ctx context.Context) error {
	audit := AuditHistory{PinTimes: map[string]int64{}}
	for _, pin := range o.listPins() {
		audit.PinNames = append(audit.PinNames, pin.PinName)
		createdAt, _ := o.pinTimes.Load(pin.PinName)
		audit.PinTimes[pin.PinName] = createdAt.(int64)
		audit.PinnedCuts = append(audit.PinnedCuts, pin.Cut)
	}
	for page, err := range o.store.ListAuditRecords(ctx, nil) {
		if err != nil {
			return fmt.Errorf("read the audit log: %w", err)
		}
		audit.HasGaps = audit.HasGaps || len(page.Gaps) > 0
		for _, record := range page.Records {
			audit.Records = append(audit.Records, AuditRecord{record.Number, record.Action, string(record.Target)})
		}
	}
	o.recorder.updateHistory(func(history *History) { history.Audit = audit })
	return nil
}

// getCreatedPin returns the name of the pin of createPins that r has created, or "".
func (r AuditRecord) getCreatedPin() string {
	if name := path.Base(r.Target); r.Action == "pin.create" && strings.HasPrefix(name, "pin-") {
		return name
	}
	return ""
}

// checkAudit verifies that each acknowledged pin has one record, in the order of creation, and no pin has two.
func (c *Checker) checkAudit() {
	numbersByPin := map[string]uint64{}
	for index, record := range c.Audit.Records {
		if index > 0 && record.Number <= c.Audit.Records[index-1].Number {
			c.addViolation("the number of %+v does not increase after %+v", record, c.Audit.Records[index-1])
		}
		if name := record.getCreatedPin(); name != "" {
			if numbersByPin[name] != 0 {
				c.addViolation("%+v repeats record %d", record, numbersByPin[name])
			}
			numbersByPin[name] = record.Number
		}
	}
	var lastNumber uint64
	for _, name := range c.Audit.PinNames {
		number := numbersByPin[name]
		if number <= lastNumber && (number != 0 || !c.Audit.HasGaps) {
			c.addViolation("the acknowledged pin %q has no record after number %d", name, lastNumber)
		}
		lastNumber = max(lastNumber, number)
	}
}
