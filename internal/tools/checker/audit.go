package checker

import (
	"fmt"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// VerifyAuditLog checks records, the whole audit log after history:
//   - Numbers increase, and times do not decrease.
//   - Each record of a rule starts from the settings that the previous one has left, so none is missing or repeated.
//   - No split or merge has two records.
//   - Each acknowledged pin has exactly one creation, and a deletion only if a client has requested one. The pins of
//     history must have distinct names. After a recovery of the root or an upgrade, their records may be missing.
func VerifyAuditLog(history *History, records []*cutlinev1.AuditRecord) error {
	type event struct{ action, target string }
	counts := make(map[event]int)
	ruleSettings := make(map[string]string)
	layoutChanges := make(map[string]bool)
	isComplete := true
	previous := new(cutlinev1.AuditRecord)
	for _, record := range records {
		if record.Number <= previous.Number || record.Time < previous.Time {
			return fmt.Errorf("record {%v} follows {%v}", record, previous)
		}
		previous = record
		target := string(record.Target)
		counts[event{record.Action, target}]++
		switch record.Action {
		case cutlinev1.AuditRecoverRoot, cutlinev1.AuditClusterUpgrade:
			isComplete = false
			clear(ruleSettings)
		case cutlinev1.AuditCellSplit, cutlinev1.AuditCellMerge:
			// The settings name both cells and the revision.
			if layoutChanges[record.Settings] {
				return fmt.Errorf("record {%v} repeats an earlier one", record)
			}
			layoutChanges[record.Settings] = true
		case cutlinev1.AuditRuleSet, cutlinev1.AuditRuleDelete:
			if expected, isKnown := ruleSettings[target]; isKnown && record.PreviousSettings != expected {
				return fmt.Errorf("record {%v} follows one with the settings %q", record, expected)
			}
			ruleSettings[target] = record.Settings
		}
	}
	for _, pin := range history.Pins {
		creationCount := counts[event{cutlinev1.AuditPinCreate, pin.Name}]
		deletionCount := counts[event{cutlinev1.AuditPinDelete, pin.Name}]
		hasValidDeletion := deletionCount == 0 || deletionCount == 1 && pin.LiveUntil != 0
		if isComplete && (creationCount != 1 || !hasValidDeletion) {
			return fmt.Errorf("pin %q has %d creations and %d deletions", pin.Name, creationCount, deletionCount)
		}
	}
	return nil
}
