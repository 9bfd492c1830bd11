package objectstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
)

const (
	// stallTimeout fails an attempt whose connection transfers nothing. The SDK makes three attempts by default.
	stallTimeout = 15 * time.Second
	// maxDownloadCount bounds the attempts of a read whose body breaks off, which the SDK does not repeat.
	maxDownloadCount = 3
	maxListPageSize  = 1000
	// writerIDKey names the metadata by which Create recognizes an object of its own earlier attempt.
	writerIDKey = "cutline-writer"
)

// bucketStore keeps its objects in an S3 bucket.
type bucketStore struct {
	location    Location
	client      *s3.Client
	credentials aws.CredentialsProvider
	// prefix is empty or ends with a slash.
	prefix string
}

func openBucket(ctx context.Context, location Location) (*bucketStore, error) {
	httpClient := awshttp.NewBuildableClient().WithReadTimeout(0).WithTransportOptions(func(transport *http.Transport) {
		transport.MaxIdleConnsPerHost = transport.MaxIdleConns
		transport.IdleConnTimeout = stallTimeout / 2
		transport.DialContext = dialWithStallTimeout
	})
	settings, err := config.LoadDefaultConfig(ctx, config.WithDefaultRegion("us-east-1"), config.WithLogger(logging.Nop{}),
		config.WithHTTPClient(httpClient))
	if err != nil {
		return nil, fmt.Errorf("open %s: %w: the AWS configuration: %w", location, ErrInvalid, err)
	}
	client := s3.NewFromConfig(settings, func(options *s3.Options) {
		// Servers other than Amazon's rarely have a DNS name for each bucket.
		options.UsePathStyle = options.BaseEndpoint != nil
	})
	prefix := strings.TrimLeft(location.Path+"/", "/")
	return &bucketStore{location: location, client: client, credentials: settings.Credentials, prefix: prefix}, nil
}

func dialWithStallTimeout(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: stallTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return stallDetector{connection}, nil
}

// stallDetector moves the deadline of both directions with each call. The read timeout of the SDK would instead end
// a long upload, during which nothing is received.
type stallDetector struct{ net.Conn }

func (d stallDetector) Read(buffer []byte) (int, error) {
	_ = d.SetDeadline(time.Now().Add(stallTimeout)) // The read reports a closed connection.
	return d.Conn.Read(buffer)
}

func (d stallDetector) Write(buffer []byte) (int, error) {
	_ = d.SetDeadline(time.Now().Add(stallTimeout)) // The write reports a closed connection.
	return d.Conn.Write(buffer)
}

func (s *bucketStore) GetURL() string { return s.location.String() }

func (s *bucketStore) getKey(name string) *string { return new(s.prefix + name) }

// sendRequest classifies the error of send. It omits the message of a provider of credentials, which can quote them.
func (s *bucketStore) sendRequest(ctx context.Context, send func() error) error {
	if _, err := s.credentials.Retrieve(ctx); err != nil {
		return fmt.Errorf("%w: no credentials were obtained; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "+
			"or check the AWS profile or role", ErrAccessDenied)
	}
	return classifyBucketError(send())
}

func (s *bucketStore) putObject(ctx context.Context, name string, content []byte, input s3.PutObjectInput) error {
	input.Bucket = &s.location.Bucket
	input.Key = s.getKey(name)
	input.Body = bytes.NewReader(content)
	return s.sendRequest(ctx, func() error {
		_, err := s.client.PutObject(ctx, &input)
		return err
	})
}

func (s *bucketStore) Put(ctx context.Context, name string, content []byte) error {
	return s.putObject(ctx, name, content, s3.PutObjectInput{})
}

func (s *bucketStore) Create(ctx context.Context, name string, content []byte) error {
	writerID := rand.Text()
	err := s.putObject(ctx, name, content, s3.PutObjectInput{IfNoneMatch: new("*"), Metadata: map[string]string{writerIDKey: writerID}})
	if errors.Is(err, ErrExists) {
		existing, headErr := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.location.Bucket, Key: s.getKey(name)})
		if headErr == nil && existing.Metadata[writerIDKey] == writerID {
			return nil
		}
	}
	return err
}

func (s *bucketStore) Get(ctx context.Context, name string, offset, maxBytes int64) (content []byte, err error) {
	input := &s3.GetObjectInput{
		Bucket: &s.location.Bucket, Key: s.getKey(name), Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+maxBytes-1)),
	}
	err = s.sendRequest(ctx, func() error {
		for downloadCount := 1; ; downloadCount++ {
			output, err := s.client.GetObject(ctx, input)
			if getHTTPStatus(err) == http.StatusRequestedRangeNotSatisfiable {
				content = nil
				return nil
			} else if err != nil {
				return err
			}
			if output.ContentLength == nil || offset > 0 && output.ContentRange == nil && *output.ContentLength > 0 {
				return errors.Join(errors.New("the response lacks Content-Length or Content-Range"), output.Body.Close())
			}
			content = make([]byte, min(maxBytes, *output.ContentLength))
			_, err = io.ReadFull(output.Body, content)
			_ = output.Body.Close() // The body is only read.
			if err == nil || downloadCount == maxDownloadCount {
				return err
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return content, nil
}

func (s *bucketStore) List(ctx context.Context, prefix, startAfter string, limit int) (objects []Object, err error) {
	input := &s3.ListObjectsV2Input{Bucket: &s.location.Bucket, Prefix: s.getKey(prefix)}
	if startAfter != "" && strings.HasPrefix(startAfter, prefix) {
		// With a start key, SeaweedFS 4.18 omits objects unless the prefix ends with a slash.
		input.Prefix = s.getKey(getDirectory(prefix))
		input.StartAfter = s.getKey(startAfter)
	} else if startAfter > prefix {
		return nil, nil
	}
	err = s.sendRequest(ctx, func() error {
		for len(objects) < limit {
			input.MaxKeys = new(int32(min(limit-len(objects), maxListPageSize)))
			page, err := s.client.ListObjectsV2(ctx, input)
			if err != nil {
				return err
			}
			for _, object := range page.Contents {
				if !strings.HasPrefix(aws.ToString(object.Key), s.prefix+prefix) {
					return nil
				}
				// Consoles create objects such as "a/" to show directories.
				if name := (*object.Key)[len(s.prefix):]; CheckName(name) == nil {
					objects = append(objects, Object{Name: name, SizeBytes: aws.ToInt64(object.Size)})
				}
			}
			if input.ContinuationToken = page.NextContinuationToken; !aws.ToBool(page.IsTruncated) {
				break
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return objects, nil
}

func (s *bucketStore) Delete(ctx context.Context, name string) error {
	return s.sendRequest(ctx, func() error {
		_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.location.Bucket, Key: s.getKey(name)})
		return err
	})
}

// getHTTPStatus returns 0 unless err comes from a response.
func getHTTPStatus(err error) int {
	if response, isResponse := errors.AsType[*awshttp.ResponseError](err); isResponse {
		return response.HTTPStatusCode()
	}
	return 0
}

// classifyBucketError wraps err in one of the errors of the package. It keeps only the code of a response, because
// the message can quote the access key or the signature.
func classifyBucketError(err error) error {
	if err == nil {
		return nil
	}
	apiError, isAPIError := errors.AsType[smithy.APIError](err)
	if !isAPIError {
		if requestError, isRequestError := errors.AsType[*url.Error](err); isRequestError {
			err = requestError.Err
		}
		return fmt.Errorf("%w (%w)", ErrUnavailable, err)
	}
	class, code, status := ErrUnavailable, apiError.ErrorCode(), getHTTPStatus(err)
	switch {
	case code == "NoSuchKey":
		class = ErrNotFound
	case code == "NoSuchBucket":
		class = ErrNoBucket
	case status == http.StatusPreconditionFailed:
		class = ErrExists
	case status == http.StatusInsufficientStorage || strings.Contains(code, "Quota"):
		class = ErrFull
	case status == http.StatusMovedPermanently || code == "AuthorizationHeaderMalformed":
		code += "; check that AWS_REGION is the region of the bucket"
	case status == http.StatusForbidden || status == http.StatusUnauthorized || code == "ExpiredToken" || code == "InvalidToken":
		class = ErrAccessDenied
	}
	return fmt.Errorf("%w (HTTP status %d, %s)", class, status, code)
}
