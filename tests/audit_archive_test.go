package tests

import (
	"fmt"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestAuditFindsChangeWithinFlood(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	store := c.newClient()
	// The first flood takes about 20 MB of files, which exceeds one scan of a root replica.
	const roundCount, grantCount = 24, 1000
	for round := range roundCount {
		if round == 20 {
			c.runCommand("grant", "set", "hidden", "secret/", "admin").requireExitCode(t, 0)
		}
		request := new(cutlinev1.UpdateAccessRequest)
		for index := range grantCount {
			request.Grants = append(request.Grants, &cutlinev1.Grant{
				Principal: "flood", Prefix: fmt.Appendf(nil, "%01000d", index), Level: cutlinev1.AccessLevel(1 + round%2),
			})
		}
		_, err := store.UpdateAccess(t.Context(), request)
		requireEqual(t, "the error of the flood", err, nil)
	}
	records := c.runCommand("audit", "--target", "secret/").parseLines(t)
	requireEqual(t, "the count of records and gaps", len(records), 1)
	requireEqual(t, "the action", records[0]["action"], "grant.set")

	recordCount := 0
	for page, err := range store.ListAuditRecords(t.Context(), &cutlinev1.ListAuditRecordsRequest{Action: "grant"}) {
		requireEqual(t, "the error of a page", err, nil)
		recordCount += len(page.Records)
	}
	requireEqual(t, "the record count", recordCount, roundCount*grantCount+1)
}
