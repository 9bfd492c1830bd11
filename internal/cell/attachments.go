package cell

import (
	"bytes"

	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// ListAttachments visits at most maxCount keys with a lease, from first on, and returns those whose lease was
// checked at or below maxRevision. next continues the listing, and is nil at its end. No result aliases the cell.
func (c *Cell) ListAttachments(
	first lease.Attachment, maxRevision int64, maxCount int,
) (attachments []lease.Attachment, next *lease.Attachment) {
	var current record.Record
	visitedCount := 0
	for id, key := range c.scanIndex(attachmentSection, first.ID, first.Key) {
		attachment := lease.Attachment{ID: id, Key: bytes.Clone(key)}
		if visitedCount == maxCount {
			return attachments, &attachment
		}
		visitedCount++
		c.table.Find(key, &current)
		if c.keys.Contains(key) && current.Expiry.Basis <= maxRevision {
			attachments = append(attachments, attachment)
		}
	}
	return attachments, nil
}

// mayHaveLostEnd reports whether stored was granted before a recovery of its cell. The lost interval may
// hold its end, after which its lock had another holder. Such a lease must never again be a valid fence.
func (c *Cell) mayHaveLostEnd(stored *storedLease) bool {
	return c.precedesLoss(stored.row.CreateRevision)
}
