package localpath

import "testing"

func TestOnlyURLsAreRejected(t *testing.T) {
	for path, isURL := range map[string]bool{
		"s3://bucket/nightly": true, "S3://bucket": true, "s3:/bucket": true, " gs://bucket": true, "file:///backups": true,
		"s3::https://host/bucket": true, "admin@host:/backups": true,
		"": false, "-": false, "./s3://bucket": false, "/backups/s3://bucket": false, "backups/a:/b": false,
		"2030-01-31T12:00:00Z": false, "2030-01-31T12:00:00Z/full": false,
	} {
		if err := RejectURL(path); (err != nil) != isURL {
			t.Errorf("path %q has the error %v; expected isURL %t", path, err, isURL)
		}
	}
}
