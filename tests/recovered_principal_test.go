package tests

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The recovered root lacks the first grant of the principal, and the cell keeps its write.
func TestRetryUnderNewPrincipalIDHasNoSecondEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	lostNames, sourceName := c.listNames()[:2], c.listNames()[2]
	writer := c.newPrincipal("writer", c.ListEndpoints())
	setGrant := func() {
		waitUntil(t, "the root has set the grant", func() error {
			_, err := c.client.SetGrant(t.Context(), "writer", "", client.LevelWrite)
			return err
		})
	}
	c.waitUntilReplicated()
	c.killNodes(sourceName)
	setGrant()
	deadline := time.Now().Add(cutlinev1.MaxTimeout).UnixMicro()
	sendIncrement := func() error {
		failures := make(chan error, 1)
		writer.Submit(&cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: []byte("counter"), Delta: 1,
			RequestId: []byte("0123456789abcdef"), Deadline: deadline,
		}, time.Second, func(result *cutlinev1.Result) { failures <- client.ConvertError(result.Error) })
		return <-failures
	}
	waitUntil(t, "the increment has succeeded", sendIncrement)

	c.killNodes(lostNames...)
	c.restartNodes(sourceName)
	c.recoverGroups("--root")
	// The root accepts a grant only with a second voter, which must not report the first grant.
	c.replaceDataDirectory(lostNames[0], "")
	c.restartNodes(lostNames[0])
	setGrant()
	c.restartNodes(lostNames[1])
	c.waitUntilReplicated()
	waitUntil(t, "the retry has succeeded", sendIncrement)
	counter := c.runCommand("get", "counter").requireExitCode(t, 0).parseObject(t)
	requireEqual(t, "the version of the counter", getInteger(t, counter, "version"), 1)
}
