package peer

import (
	"time"

	"github.com/muralto/cutline/internal/network/transport"
)

// DeferReceipt is that of transport.Deferrer. It returns false if the network is not one.
func (e *Endpoint) DeferReceipt(delay time.Duration, done func()) bool {
	deferrer, isDeferrer := e.config.Network.(transport.Deferrer)
	return isDeferrer && deferrer.DeferReceipt(delay, done)
}
