package tests

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestAuditNamesPrincipalsAndNeedsGrants(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	tenant := c.newPrincipal("tenant", c.ListEndpoints(), "t/", "admin")
	auditor := c.newPrincipal("auditor", c.ListEndpoints(), "", "read")
	tenant.runCommand("rule", "set", "t/\x1b[2J", "--retention", "48h").requireExitCode(t, 0)
	tenant.runCommand("pin", "create", "p", "--prefix", "t/", "--as-of", time.Now().Format(time.RFC3339Nano)).
		requireExitCode(t, 0)
	tenant.runCommand(strings.Fields("pin schedule create s --every day --ttl 1h --prefix t/")...).requireExitCode(t, 0)
	for _, command := range []string{
		"pin delete ~tenant//p", "pin schedule delete ~tenant//s", "namespace create k8s",
	} {
		c.runCommand(strings.Fields(command)...).requireExitCode(t, 0)
	}
	var actual []string
	for _, record := range c.runCommand("audit", "--since", "1h").parseLines(t) {
		actual = append(actual, fmt.Sprint(record["principal"], " ", record["action"]))
	}
	requireEqual(t, "the audit log", strings.Join(actual, ", "), "admin grant.set, admin grant.set, tenant rule.set, "+
		"tenant pin.create, tenant schedule.create, admin pin.delete, admin schedule.delete, admin namespace.create, "+
		"admin rule.set")

	rules := auditor.runCommand("audit", "--action", "rule", "--target", "t/", "-o", "text").requireExitCode(t, 0).stdout
	requireEqual(t, "the prefix is escaped in "+rules, strings.Contains(rules, `"t/\x1b[2J"`), true)
	requireEqual(t, "the own record count", len(tenant.runCommand("audit", "--principal", "tenant").parseLines(t)), 3)
	for _, denied := range []commandResult{
		auditor.runCommand("audit"), auditor.runCommand("audit", "--action", "grant"),
		tenant.runCommand("audit", "--action", "rule"), tenant.runCommand("audit", "--principal", "admin"),
	} {
		requireEqual(t, "the output of a denied command", denied.requireExitCode(t, 1).stdout, "")
	}
	for _, flags := range []string{"--action rules", "--since yesterday", "--since 1h --until 2h"} {
		c.runCommand(strings.Fields("audit "+flags)...).requireExitCode(t, 2)
	}
}

func TestTopAndSlowRequestsShowOnlyPermittedKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	tenant := c.newPrincipal("tenant", c.ListEndpoints(), "t/", "admin")
	reader := c.newPrincipal("reader", c.ListEndpoints(), "t/", "read")
	const hotKey = "t/<script>\x1b[2J"
	c.runCommand("put", hotKey, "v").requireExitCode(t, 0)
	ctx := t.Context()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			_, _ = reader.Get(ctx, hotKey)
			_, _ = c.client.Get(ctx, "secret")
			for _, err := range c.client.List(ctx, client.Prefix("listed/"), 1, client.Reverse()) {
				_ = err // A failed list is sampled too.
			}
		}
	}()
	requireColumn := func(caller func(...string) commandResult, command, name, expected string) {
		waitUntil(t, command+" prints only "+expected, func() error {
			lines := caller(strings.Fields(command)...).parseLines(t)
			if len(lines) != 1 || lines[0][name] != expected {
				return fmt.Errorf("the lines are %q", lines)
			}
			return nil
		})
	}
	requireColumn(c.runCommand, "top principals --prefix secret", "principal", "admin")
	requireColumn(tenant.runCommand, "top keys --prefix t/", "key", hotKey)
	requireColumn(tenant.runCommand, "top principals --prefix t/ --limit 1", "principal", "reader")

	requireColumn(c.runCommand, "top keys --prefix listed/ --principal admin", "key", "listed/")

	// A get waits for a future time.
	future := time.Now().Add(time.Second).UnixMicro()
	_, err := reader.Get(ctx, hotKey, client.AtSnapshot(client.AsOf(future)))
	requireNoError(t, err)
	requireColumn(tenant.runCommand, "slow-requests --prefix t/ --principal reader --limit 1", "key", hotKey)

	for _, command := range []string{"top keys", "slow-requests"} {
		text := tenant.runCommand(strings.Fields(command+" --prefix t/ -o text")...).requireExitCode(t, 0).stdout
		requireEqual(t, "the key is escaped in "+text, strings.Contains(text, `"t/<script>\x1b[2J"`), true)
		tenant.runCommand(strings.Fields(command)...).requireExitCode(t, 1)
		reader.runCommand(strings.Fields(command+" --prefix t/")...).requireExitCode(t, 1)
		for _, flags := range []string{" --limit 0", " --limit 1001", " --node absent", " --cell x"} {
			c.runCommand(strings.Fields(command+flags)...).requireExitCode(t, 2)
		}
	}

	status, page, err := fetchPath(t, c.ListNodes()[0], loadClientConfig(t, c.GetAdminFiles()), "/")
	requireNoError(t, err)
	requireEqual(t, "the status of the page", status, http.StatusOK)
	requireEqual(t, "the key is escaped in "+page, strings.Contains(page, `t/&lt;script&gt;\x1b[2J`), true)
}
