package state

import (
	"fmt"
	"time"
)

// buildExpiryRemovals returns entries that remove the expiry of each pin that a survivor holds by a retention that is
// newer than s. The lost root may have deleted that pin, and created it again with a longer TTL. The entries follow
// preceding. Temporary and scheduled pins keep their expiry.
func (s *State) buildExpiryRemovals(preceding [][]byte, held []HeldPin) (entries [][]byte) {
	current := *s
	for _, entry := range preceding {
		_, _ = current.Apply(entry) // BuildEpochEntries has applied it without an error.
	}
	for _, part := range held {
		pin, err := current.GetPin(part.Name)
		if err != nil || part.RootIndex <= s.Index || pin.ExpiresAt == 0 || pin.RenewalTTL != 0 || pin.Schedule != "" {
			continue
		}
		next := current
		if replacement, isApplied := next.recreatePin(pin.Name); isApplied {
			current, entries = next, append(entries, replacement...)
		}
	}
	return entries
}

// recreatePin replaces the pin with name by a copy without an expiry or a creator, and returns the entries that do so.
// They use only changes that every release applies. The caller must discard s unless isApplied is set.
func (s *State) recreatePin(name string) (entries [][]byte, isApplied bool) {
	copyName := fmt.Sprint("recovery-", s.Index)
	for _, change := range []Change{
		{CreatePin: &PinRequest{Name: copyName, SourcePin: name, IsTemporary: true, TTL: time.Minute}}, {DeletePin: &name},
		{CreatePin: &PinRequest{Name: name, SourcePin: copyName}}, {DeletePin: &copyName},
	} {
		entry, isApplied := s.applyRecoveryChange(change)
		if !isApplied {
			return nil, false
		}
		entries = append(entries, entry)
	}
	return entries, true
}
