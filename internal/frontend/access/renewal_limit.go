package access

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// One large response can leave the bucket in deficit for longer than a TTL. The renewals of leases and pins therefore
// pass a deficit while they use less than half of the rate. They add to the deficit, so the average stays within the limit.

// getRenewalDelay is getDelay for a renewal.
func (a *account) getRenewalDelay(rate uint32) time.Duration {
	halfRate := float64(rate) / 2
	excessUnits := max(0, a.renewalUnits+1-max(halfRate, 1))
	return min(a.getDelay(rate), time.Duration(excessUnits/halfRate*float64(time.Second)))
}

// AdmitRenewal is AdmitCall for a renewal.
func (c *Caller) AdmitRenewal() *cutlinev1.Error {
	rate := c.GetRights().rate
	if rate == 0 {
		return nil
	}
	a := c.lockBucket(rate)
	defer a.mutex.Unlock()
	if delay := a.getRenewalDelay(rate); delay > 0 {
		return c.newLimitError(rate, delay, 1)
	}
	a.usedUnits++
	a.renewalUnits++
	return nil
}

// AdmitLockCheck is AdmitCall for the check of a lock by its holder. A holder checks as often as it renews, so checks
// have a separate bucket of the same rate, and never displace a renewal.
func (c *Caller) AdmitLockCheck() *cutlinev1.Error {
	rate := c.GetRights().rate
	if rate == 0 {
		return nil
	}
	a := c.lockBucket(rate)
	defer a.mutex.Unlock()
	if a.lockCheckUnits+1 > float64(rate) {
		return c.newLimitError(rate, time.Second/time.Duration(rate), 1)
	}
	a.lockCheckUnits++
	return nil
}

// ChargeLockCheck is ChargeUnits for the check of a lock.
func (c *Caller) ChargeLockCheck(unitCount int) {
	if rate := c.GetRights().rate; rate != 0 && unitCount > 0 {
		a := c.lockBucket(rate)
		a.lockCheckUnits += float64(unitCount)
		a.mutex.Unlock()
	}
}

// ChargeRenewal is ChargeUnits for a renewal.
func (c *Caller) ChargeRenewal(unitCount int) {
	if rate := c.GetRights().rate; rate != 0 && unitCount > 0 {
		a := c.lockBucket(rate)
		a.usedUnits += float64(unitCount)
		a.renewalUnits += float64(unitCount)
		a.mutex.Unlock()
	}
}

// WaitForRenewalLimit is WaitForLimit for a renewal.
func (c *Caller) WaitForRenewalLimit(ctx context.Context) {
	c.waitForBucket(ctx, (*account).getRenewalDelay)
}
