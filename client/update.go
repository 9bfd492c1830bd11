package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// The delay before Update runs its function again is random. Its limit doubles between these values.
const (
	minUpdateDelay = time.Millisecond
	maxUpdateDelay = 256 * time.Millisecond
)

// Tx records the reads and buffers the writes of one run of an Update function. It is not safe for concurrent use.
type Tx struct {
	getRow func(key string) (Row, error)
	txn    Txn
	reads  map[string]txRead
	// writeIndexes has the index in txn.Then of the write of each key.
	writeIndexes map[string]int
	// err is the first error of a read, or the first invalid call. Nothing is committed after it.
	err error
}

// txRead is a result of Client.Get: a row, or ErrNotFound.
type txRead struct {
	row Row
	err error
}

// Update runs update, and commits its writes in one transaction if none of the keys that it has read has changed.
// Otherwise it runs update again, so update must have no other effect. The keys must be in one key group, or in
// prefixes that are declared for transactions across cells.
//
// One run may see rows that never existed together. Update therefore returns an error of update only if those rows are
// still current. It never runs update again after ErrOutcomeUnknown. If ctx has no deadline, it gives up after 10 s
// of conflicts, with ErrRefused.
func (c *Client) Update(ctx context.Context, update func(tx *Tx) error) error {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(cutlinev1.DefaultTimeout)
	}
	delayLimit := minUpdateDelay
	for runCount := 1; ; runCount++ {
		tx := &Tx{
			getRow: func(key string) (Row, error) { return c.Get(ctx, key) },
			reads:  make(map[string]txRead), writeIndexes: make(map[string]int),
		}
		if hasConflict, err := c.commitUpdate(ctx, tx, update(tx)); !hasConflict {
			return err
		}
		delay := rand.N(delayLimit)
		delayLimit = min(2*delayLimit, maxUpdateDelay)
		if time.Until(deadline) <= delay || !sleepFor(ctx, delay) {
			const format = "keys that the update had read were changed in each of its %d runs"
			refusal := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, format, runCount)
			return &Error{Detail: refusal, cause: ctx.Err()}
		}
	}
}

// commitUpdate commits tx. An error of the function or an invalid call may stem from rows that never existed together,
// so it is final only if the reads of tx are still current.
func (c *Client) commitUpdate(ctx context.Context, tx *Tx, updateErr error) (hasConflict bool, _ error) {
	failure := cmp.Or(updateErr, tx.err)
	if tx.err != nil && !errors.Is(tx.err, ErrInvalid) {
		return false, failure
	}
	if failure == nil && len(tx.txn.Then) > 0 {
		if hasConflict, failure = c.executeUpdate(ctx, tx.txn); !errors.Is(failure, ErrInvalid) {
			return hasConflict, failure
		}
	}
	if len(tx.txn.If) <= 1 {
		return false, failure
	}
	hasConflict, err := c.executeUpdate(ctx, Txn{If: tx.txn.If})
	if errors.Is(err, ErrInvalid) {
		// No transaction can have all these reads, as if they span key groups.
		failure = cmp.Or(failure, err)
		hasConflict, err = c.hasChangedRead(ctx, tx)
	}
	return hasConflict, cmp.Or(err, failure)
}

func (c *Client) executeUpdate(ctx context.Context, txn Txn) (hasConflict bool, _ error) {
	request, err := txn.buildRequest()
	if err != nil {
		return false, err
	}
	response, err := c.ExecuteTxn(ctx, request)
	return err == nil && !response.Succeeded, err
}

// hasChangedRead reads each key of tx again. If none has changed, all its rows existed together after its last read.
func (c *Client) hasChangedRead(ctx context.Context, tx *Tx) (bool, error) {
	for key, read := range tx.reads {
		row, err := c.Get(ctx, key)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return false, err
		}
		if row.Revision != read.row.Revision {
			return true, nil
		}
	}
	return false, nil
}

// Get returns the row of key, or ErrNotFound. It returns the same each time, unless t has put or deleted key. The row
// of such a put has only Key and Value. A Get after an Increment of its key is invalid.
func (t *Tx) Get(key string) (Row, error) {
	if index, isWritten := t.writeIndexes[key]; isWritten {
		return t.getWrittenRow(key, t.txn.Then[index].message)
	}
	read, isRepeated := t.reads[key]
	if !isRepeated {
		read.row, read.err = t.getRow(key)
		if read.err != nil && !errors.Is(read.err, ErrNotFound) {
			return Row{}, t.recordError(read.err)
		}
		t.reads[key] = read
		t.txn.If = append(t.txn.If, CompareRevision(key, Equal, read.row.Revision))
	}
	read.row.Value = bytes.Clone(read.row.Value)
	return read.row, read.err
}

func (t *Tx) getWrittenRow(key string, write *cutlinev1.TxnOperation) (Row, error) {
	switch {
	case write.GetPut() != nil:
		return Row{Key: key, Value: bytes.Clone(write.GetPut().Value)}, nil
	case write.GetDelete() != nil:
		return Row{}, newAbsentKeyError(key, 0)
	}
	return Row{}, t.recordError(newInvalidError("the update reads key %q after incrementing it", key))
}

// Put buffers OpPut with a copy of value. It replaces an earlier Put or Delete of key.
func (t *Tx) Put(key string, value []byte, options ...WriteOption) {
	t.addWrite(key, OpPut(key, bytes.Clone(value), options...))
}

// Delete buffers OpDelete. It replaces an earlier Put or Delete of key.
func (t *Tx) Delete(key string) { t.addWrite(key, OpDelete(key)) }

// Increment buffers OpIncrement, which must be the only write of key. Unless the update also reads key, concurrent
// increments cause no conflict.
func (t *Tx) Increment(key string, delta int64, options ...WriteOption) {
	t.addWrite(key, OpIncrement(key, delta, options...))
}

func (t *Tx) addWrite(key string, write Op) {
	index, isWritten := t.writeIndexes[key]
	switch {
	case write.err != nil:
		_ = t.recordError(write.err)
	case !isWritten:
		t.writeIndexes[key] = len(t.txn.Then)
		t.txn.Then = append(t.txn.Then, write)
	case write.message.GetIncrement() != nil || t.txn.Then[index].message.GetIncrement() != nil:
		_ = t.recordError(newInvalidError("the update has an increment and another write of key %q", key))
	default:
		t.txn.Then[index] = write
	}
}

func (t *Tx) recordError(err error) error {
	t.err = cmp.Or(t.err, err)
	return err
}
