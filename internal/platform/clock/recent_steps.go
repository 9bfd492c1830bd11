package clock

import "slices"

const (
	// minRecordedStep excludes the corrections by which a clock stays within tolerance of its peers.
	minRecordedStep = tolerance / 10
	maxRecentSteps  = 16
)

// Step is an interval of cluster time that a running node has skipped.
type Step struct{ Start, End int64 }

// FindStepAfter returns the first of the recent steps that ends after clusterTime. It considers every
// step that an earlier result of GetClusterTime includes.
func (c *Cluster) FindStepAfter(clusterTime int64) (Step, bool) {
	for _, step := range c.listRecentSteps() {
		if step.End > clusterTime {
			return step, true
		}
	}
	return Step{}, false
}

func (c *Cluster) listRecentSteps() []Step {
	if steps := c.recentSteps.Load(); steps != nil {
		return *steps
	}
	return nil
}

// recordStep must precede the change of the offset.
func (c *Cluster) recordStep(step Step) {
	if step.End-step.Start < minRecordedStep {
		return
	}
	steps := append(slices.Clone(c.listRecentSteps()), step)
	steps = steps[max(0, len(steps)-maxRecentSteps):]
	c.recentSteps.Store(&steps)
}
