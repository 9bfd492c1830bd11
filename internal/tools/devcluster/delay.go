package devcluster

import (
	"path/filepath"
	"time"

	"github.com/muralto/cutline/internal/network/linkemulation"
)

// SetNodeDelay adds delay to what the node with name sends to its peers. It replaces an earlier delay
// of that node, and takes effect within linkemulation.PropagationDelay.
func (c *Cluster) SetNodeDelay(name string, delay time.Duration) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	path := filepath.Join(c.config.Directory, linkFileName)
	conditions, err := linkemulation.ReadFile(path)
	if err != nil {
		return err
	}
	if conditions.NodeDelayMilliseconds == nil {
		conditions.NodeDelayMilliseconds = make(map[string]uint16)
	}
	conditions.NodeDelayMilliseconds[name] = uint16(min(delay, time.Minute).Milliseconds())
	return linkemulation.WriteFile(path, conditions)
}
