package client

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// ArchiveSettings configure the archive of a region. A nil field keeps its value.
type ArchiveSettings struct {
	// URL is file:///PATH or s3://BUCKET/PREFIX. The nodes use their own credentials.
	URL string
	// Retention is how long the archive keeps history. 0 is forever, which is the default for each new URL.
	Retention *time.Duration
	// Interval is the time between two rounds of uploads, 30 s by default.
	Interval *time.Duration
}

// SetArchive makes region stream its history and the cuts to settings.URL. It fails with ErrConditionFailed if that holds
// the archive of another cluster or region, and with ErrInvalid if it holds other data or a node may not write there.
func (c *Client) SetArchive(ctx context.Context, region string, settings ArchiveSettings) error {
	request := &cutlinev1.SetArchiveRequest{Region: region, Url: settings.URL}
	if settings.URL == "" {
		return ConvertError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the URL of the archive is empty"))
	}
	if retention := settings.Retention; retention != nil {
		if *retention != 0 && *retention < time.Second {
			return ConvertError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the retention is %v; it must be 0 or at least 1s", *retention))
		}
		request.RetentionMs = new(uint64(retention.Milliseconds()))
	}
	if settings.Interval != nil {
		request.IntervalMs = new(uint64(max(0, settings.Interval.Milliseconds())))
	}
	_, err := callIdempotentChange[cutlinev1.SetArchiveResponse](ctx, c, cutlinev1.Cluster_SetArchive_FullMethodName, request)
	return err
}

// DisableArchive stops the uploads of region, and deletes no object. It fails with ErrNotFound if region has no archive.
func (c *Client) DisableArchive(ctx context.Context, region string) error {
	request := &cutlinev1.SetArchiveRequest{Region: region}
	_, err := callChange[cutlinev1.SetArchiveResponse](ctx, c, cutlinev1.Cluster_SetArchive_FullMethodName, request)
	return err
}

// ListArchives returns the settings and the progress of each archive, by region.
func (c *Client) ListArchives(ctx context.Context) ([]*cutlinev1.ArchiveStatus, error) {
	response, err := callUnary[cutlinev1.ListArchivesResponse](ctx, c, cutlinev1.Cluster_ListArchives_FullMethodName, new(cutlinev1.ListArchivesRequest))
	return response.GetArchives(), err
}
