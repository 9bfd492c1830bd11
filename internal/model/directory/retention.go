package directory

import (
	"bytes"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// RetentionSpan gives the retention of the keys from Start to the start of the next span.
type RetentionSpan struct {
	Start []byte
	// Retention is 0 if no rule sets one.
	Retention time.Duration
}

// ListRetentionSpans divides all keys by the retention that their rules set, in key order.
func (d *Directory) ListRetentionSpans() []RetentionSpan {
	rules := slices.DeleteFunc(slices.Clone(d.Rules), func(rule Rule) bool { return rule.Retention == 0 })
	slices.SortFunc(rules, func(left, right Rule) int { return bytes.Compare(left.Prefix, right.Prefix) })
	// Each element of enclosing has the prefix of the one before.
	spans, enclosing := []RetentionSpan{{}}, []Rule{{}}
	startSpan := func(start []byte) {
		if last := len(spans) - 1; bytes.Equal(spans[last].Start, start) {
			spans = spans[:last]
		}
		spans = append(spans, RetentionSpan{Start: start, Retention: enclosing[len(enclosing)-1].Retention})
	}
	endRulesBefore := func(prefix []byte) {
		for last := len(enclosing) - 1; !bytes.HasPrefix(prefix, enclosing[last].Prefix); last-- {
			end := keyspace.NewPrefixRange(enclosing[last].Prefix).End
			if enclosing = enclosing[:last]; len(end) > 0 {
				startSpan(end)
			}
		}
	}
	for _, rule := range rules {
		endRulesBefore(rule.Prefix)
		enclosing = append(enclosing, rule)
		startSpan(rule.Prefix)
	}
	endRulesBefore(nil)
	return spans
}
