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

// RetentionSetting is the retention that the administrators of one prefix have set in a rule.
type RetentionSetting struct {
	// AdminPrefixBytes is the length of the prefix of their grant, which is a prefix of the rule.
	AdminPrefixBytes int           `json:"admin_prefix_bytes,omitempty"`
	Retention        time.Duration `json:"retention"`
}

// ListRetentionSettings returns RetentionSettings as a new slice, also if only an administrator of all keys has set one.
func (r *Rule) ListRetentionSettings() []RetentionSetting {
	if len(r.RetentionSettings) == 0 && r.Retention != 0 {
		return []RetentionSetting{{Retention: r.Retention}}
	}
	return slices.Clone(r.RetentionSettings)
}

// SetRetentionSettings is the inverse of ListRetentionSettings, and also sets Retention.
func (r *Rule) SetRetentionSettings(settings []RetentionSetting) {
	r.Retention = 0
	r.RetentionSettings = nil
	if len(settings) == 0 {
		return
	}
	narrowest := settings[len(settings)-1]
	r.Retention = narrowest.Retention
	if narrowest.AdminPrefixBytes != 0 {
		r.RetentionSettings = settings
	}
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
