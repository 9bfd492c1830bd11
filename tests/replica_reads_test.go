package tests

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The reader knows only a node of r00, which has no replica of its keys in r01.
func TestLargeReadsBypassGateway(t *testing.T) {
	t.Parallel()
	const gateway, prefix, rowCount, valueBytes = "r00-n0", "r01/own/", 128, 512 << 10
	c := startCluster(t, devcluster.Config{RegionCount: 2, UsesTLS: true, Plan: provision.Plan{CellCount: 4}})
	for _, key := range []string{"r01/a-secret", prefix + "040", prefix + "080", "r01/z-secret"} {
		c.runCommand("cell", "split", key, "--timeout", "60s").requireExitCode(t, 0)
	}
	var expectedKeys []string
	for index := range rowCount {
		expectedKeys = append(expectedKeys, fmt.Sprintf("%s%03d", prefix, index))
	}
	writer := c.newClient("r01-n0")
	for _, key := range expectedKeys {
		_, err := writer.Put(newContext(t, waitTimeout), key, make([]byte, valueBytes))
		requireNoError(t, err)
	}
	cut, err := writer.FindCut(newContext(t, waitTimeout), writer.GetHighestRevision())
	requireNoError(t, err)
	keys, snapshot := client.Prefix(prefix), client.AtCut(cut.Number)
	reader := c.newPrincipal("reader", c.ListEndpoints(gateway), prefix, "read")
	listKeys := func(parts ...client.Range) (listed []string) {
		for _, part := range parts {
			for row, err := range reader.Scan(t.Context(), part, snapshot) {
				requireNoError(t, err)
				listed = append(listed, row.Key)
			}
		}
		return listed
	}

	getGatewayBytes := func() float64 { return c.scrapeNode(gateway)["cutline_background_bytes_total"] }
	initialBytes := getGatewayBytes()
	requireEqual(t, "the scan is exact", slices.Equal(listKeys(keys), expectedKeys), true)
	manifest, err := bulk.Backup(t.Context(), reader.Client, t.TempDir(), bulk.BackupOptions{Keys: keys, Snapshot: snapshot})
	requireNoError(t, err)
	requireEqual(t, "the rows of the backup", manifest.RowCount, rowCount)
	if relayed := getGatewayBytes() - initialBytes; relayed == 0 || relayed > rowCount*valueBytes/2 {
		t.Errorf("the gateway relayed %.0f of 2 x %d bytes; expected only the first pages", relayed, rowCount*valueBytes)
	}
	expectedDigest, err := writer.Digest(t.Context(), keys, snapshot)
	requireNoError(t, err)
	digest, err := reader.Digest(t.Context(), keys, snapshot, client.ExpectManyRows())
	requireNoError(t, err)
	requireEqual(t, "the sum of the digests of the cells", digest, expectedDigest)

	// Workers agree on the parts of a cut although a cell splits between their calls.
	parts, err := bulk.DivideCut(t.Context(), reader.Client, keys, cut.Number, 8)
	requireNoError(t, err)
	c.runCommand("cell", "split", prefix+"020", "--timeout", "60s").requireExitCode(t, 0)
	laterParts, err := bulk.DivideCut(t.Context(), writer, keys, cut.Number, 8)
	requireNoError(t, err)
	if len(parts) != 3 || !slices.Equal(parts, laterParts) || !slices.Equal(listKeys(parts...), expectedKeys) {
		t.Errorf("the parts are %q before the split and %q after it; expected 3 with all keys", parts, laterParts)
	}
	checkLocationsRespectGrant(t, c.ListEndpoints(gateway)[0], reader.files, prefix)
}

// checkLocationsRespectGrant requires that a principal with a grant for only prefix learns no other boundary.
func checkLocationsRespectGrant(t *testing.T, endpoint string, files client.TLSFiles, prefix string) {
	store, err := certificates.Load(files)
	requireNoError(t, err)
	channel, err := grpc.NewClient("passthrough:///"+endpoint, store.NewDialOption(), grpc.WithNoProxy())
	requireNoError(t, err)
	defer channel.Close() //nolint:errcheck // No call is in flight.
	request := &cutlinev1.LocateCellsRequest{Range: &cutlinev1.KeyRange{Prefix: []byte(prefix)}}
	response, err := cutlinev1.NewBulkClient(channel).LocateCells(t.Context(), request)
	requireNoError(t, err)
	requireEqual(t, "the last end", string(response.Cells[len(response.Cells)-1].End), client.Prefix(prefix).End)
	request.Range.Prefix = []byte("r01/")
	_, err = cutlinev1.NewBulkClient(channel).LocateCells(t.Context(), request)
	requireEqual(t, "the error code", cutlinev1.FindError(err).GetCode(), cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
}
