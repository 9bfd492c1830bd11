package access

import (
	"context"
	"fmt"
)

// MaxUngrantedInputBytes bounds what the open gRPC connections of one identity have sent while it had no grant.
// gRPC buffers each message whole before any check, and a connection can have thousands of calls.
const MaxUngrantedInputBytes = 64 << 20

// ChargeInput counts byteCount bytes that the connection of c has received. After an error, that connection
// must be closed.
func (c *Caller) ChargeInput(byteCount int) error {
	if c.GetRights().CheckAnyGrant() == nil {
		return nil
	}
	a := c.account
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if c.Trusted.Err() != nil {
		return ErrNotTrusted
	}
	if c.ungrantedInputBytes == 0 {
		context.AfterFunc(c.Trusted, c.releaseInput)
	}
	c.ungrantedInputBytes += byteCount
	a.ungrantedInputBytes += byteCount
	if a.ungrantedInputBytes > MaxUngrantedInputBytes {
		return fmt.Errorf("%v has sent more than %d bytes without a grant", c.identity, MaxUngrantedInputBytes)
	}
	return nil
}

func (c *Caller) releaseInput() {
	c.account.mutex.Lock()
	defer c.account.mutex.Unlock()
	c.account.ungrantedInputBytes -= c.ungrantedInputBytes
	c.ungrantedInputBytes = 0
}
