package recorder

import (
	"context"
	"slices"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	// windowFactor is the retention of a rule of the run, in default windows.
	windowFactor       = 10
	windowRuleInterval = 2 * time.Second
	maxWindowRuleCount = 8
	// windowTargetCount snapshots are kept for each rule.
	windowTargetCount = 4
)

// windowRules holds the rules that give single groups of keys a long retention.
type windowRules struct {
	live []*windowRule // oldest first
	// undeletedPrefixes holds every rule that may exist.
	undeletedPrefixes []string
	lastChangeTime    time.Time
}

type windowRule struct {
	group   *keyGroup
	record  *checker.Window
	targets []snapshotTarget
}

// runWindowStep reads a group at a snapshot that its rule keeps. Every few seconds it instead
// adds a rule for the current group of cell, or deletes one other than the oldest.
func (w *worker) runWindowStep(ctx context.Context, cell *cellKeys) checker.Outcome {
	w.mutex.Lock()
	rules, group := &w.windows, cell.group
	isChangeDue := time.Since(rules.lastChangeTime) > windowRuleInterval
	switch {
	case isChangeDue && len(rules.live) >= maxWindowRuleCount:
		index := 1 + w.random.IntN(len(rules.live)-1)
		rule := rules.live[index]
		rule.record.LiveUntil, rules.live, rules.lastChangeTime = w.getTimestamp(), slices.Delete(rules.live, index, index+1), time.Now()
		w.mutex.Unlock()
		return w.deleteWindowRule(ctx, rule.group.prefix)
	case isChangeDue && !group.hasWindowRule:
		group.hasWindowRule, rules.undeletedPrefixes, rules.lastChangeTime = true, append(rules.undeletedPrefixes, group.prefix), time.Now()
		w.mutex.Unlock()
		return w.createWindowRule(ctx, group)
	case len(rules.live) > 0:
		target := chooseElement(w.random, chooseElement(w.random, rules.live).targets)
		w.mutex.Unlock()
		return w.readTarget(ctx, target)
	default:
		w.mutex.Unlock()
		return checker.OutcomeOK
	}
}

func (w *worker) createWindowRule(ctx context.Context, group *keyGroup) checker.Outcome {
	retention := windowFactor * w.config.Retention
	if _, err := w.client.SetRule(ctx, group.prefix, client.RuleSettings{Retention: &retention}); err != nil {
		return checker.ClassifyError(err)
	}
	keys := client.Prefix(group.prefix)
	rule := &windowRule{group: group, record: &checker.Window{
		Start: checker.ByteString(keys.Start), End: checker.ByteString(keys.End), Retention: retention, KeptFrom: w.getTimestamp(),
	}}
	for range windowTargetCount {
		sleepWithContext(ctx, retryInterval)
		rule.targets = append(rule.targets, snapshotTarget{group: group, asOf: time.Duration(w.getTimestamp()).Microseconds(), isLimited: true})
		if cut := w.getLatestCut(ctx); cut.Outcome == checker.OutcomeOK {
			rule.targets = append(rule.targets, snapshotTarget{group: group, cut: cut.Number, isLimited: true})
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history.Windows, w.windows.live = append(w.history.Windows, rule.record), append(w.windows.live, rule)
	return checker.OutcomeOK
}

func (w *worker) deleteWindowRule(ctx context.Context, prefix string) checker.Outcome {
	outcome := checker.ClassifyError(w.client.DeleteRule(ctx, prefix))
	if outcome == checker.OutcomeOK {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.windows.undeletedPrefixes = slices.DeleteFunc(w.windows.undeletedPrefixes, func(other string) bool { return other == prefix })
	}
	return outcome
}
