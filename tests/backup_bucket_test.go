package tests

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/platform/objectstore/s3test"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// runWithEnvironment is runCommand with the additional NAME=VALUE pairs of environment.
func (c *testCluster) runWithEnvironment(environment []string, arguments ...string) commandResult {
	c.t.Helper()
	command := []string{binaryPath, "--endpoints", strings.Join(c.ListEndpoints(), ","), "--output", "json"}
	return runBinaryAt(c.t, "env", slices.Concat(environment, command, listTLSArguments(c.GetAdminFiles()), arguments)...)
}

func TestBackupAndArchiveInBucketAreRestored(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t, reservePorts(t))
	environment := s3test.ListEnvironment(server.Endpoint)
	c := startCluster(t, devcluster.Config{Environment: environment})
	const url = "s3://" + s3test.Bucket + "/backups/"
	const archiveURL = "s3://" + s3test.Bucket + "/archive"
	c.runCommand("archive", "set", archiveURL, "--region", "r00", "--interval", "500ms").requireExitCode(t, 0)
	values := generateValues(500)
	c.writeValues(values)
	c.waitForCompleteCut()
	c.runWithEnvironment(environment, "backup", url+"full").requireExitCode(t, 0)
	c.runWithEnvironment(environment, "backup", url+"full").requireMessage(t, 2, "is not empty")
	c.runWithEnvironment(environment, "backup", t.TempDir(), "--incremental-from", url+"full").requireMessage(t, 2, "in one bucket")

	values["added"] = "later"
	c.runWrite("put", "added", "later")
	c.waitForCompleteCut()
	incremental := c.runWithEnvironment(environment, "backup", url+"next", "--incremental-from", url+"full").parseObject(t)
	requireEqual(t, "stored_row_count", getInteger(t, incremental, "stored_row_count"), 1)

	target := startCluster(t, devcluster.Config{})
	target.runWithEnvironment(environment, "restore", url+"next", "--prefix", "").requireExitCode(t, 0)
	target.requireValues(values)

	cutNumber := fmt.Sprint(c.waitForCompleteCut().GetCut())
	c.runCommand("delete", "--prefix", "", "--all-keys").requireExitCode(t, 0)
	waitUntil(t, "the deleted keys are restored from the archive", func() error {
		result := c.runWithEnvironment(environment, "restore", "--archive", archiveURL, "--cut", cutNumber, "--prefix", "")
		if result.exitCode == 5 {
			return fmt.Errorf("%v", result)
		}
		result.requireExitCode(t, 0)
		return nil
	})
	c.requireValues(values)
	wrongKey := append(slices.Clone(environment), "AWS_SECRET_ACCESS_KEY=wrong")
	c.runWithEnvironment(wrongKey, "get", "added", "--archive", archiveURL).requireMessage(t, 2, "access is denied")

	c.runWithEnvironment(environment, "restore", url+"absent", "--check").requireMessage(t, 2, "is not a complete backup")
	c.runWithEnvironment(environment, "backup", "s3://absent/full").requireMessage(t, 2, "the bucket does not exist")
	c.runWithEnvironment(wrongKey, "backup", url+"denied").requireMessage(t, 2, "access is denied")
	withCredentials := c.runWithEnvironment(environment, "backup", "s3://user:"+s3test.SecretKey+"@bucket/full").requireExitCode(t, 2)
	requireEqual(t, "whether the error has the secret key", strings.Contains(withCredentials.stderr, s3test.SecretKey), false)
	requireNoError(t, server.Process.Kill())
	environment = append(environment, "AWS_MAX_ATTEMPTS=1")
	c.runWithEnvironment(environment, "restore", url+"full", "--check").requireMessage(t, 5, "is unavailable")
	c.runWithEnvironment(environment, "get", "added", "--archive", archiveURL).requireMessage(t, 5, "is unavailable")
}
