// Package objectstore stores named byte strings in a directory (file:///PATH) or in an S3 bucket (s3://BUCKET/PREFIX).
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"strings"
)

// The errors of a Store wrap one of these, or the error of the context. They name the object, and hold no credentials.
var (
	// ErrInvalid is the error of a malformed URL, name or byte range.
	ErrInvalid = errors.New("invalid argument")
	// ErrNotFound means that the object does not exist.
	ErrNotFound = errors.New("the object does not exist")
	// ErrNoBucket means that the bucket does not exist.
	ErrNoBucket = errors.New("the bucket does not exist")
	// ErrExists is the error of Create for a name that is in use.
	ErrExists = errors.New("the object already exists")
	// ErrAccessDenied means that the credentials are missing or wrong, or lack a permission.
	ErrAccessDenied = errors.New("access is denied")
	// ErrFull means that the disk or the quota is exhausted.
	ErrFull = errors.New("the store is full")
	// ErrUnavailable is any other failure. A write that fails with it may have taken effect.
	ErrUnavailable = errors.New("the store is unavailable")
)

// Store is a set of objects. It is safe for concurrent use. A name consists of components that are separated by
// slashes, are not empty and do not start with a dot. No name may be a directory of another, as "a" is of "a/b".
type Store interface {
	// Put creates or replaces an object. Readers see all of content or none of it, and it is durable when Put returns.
	Put(ctx context.Context, name string, content []byte) error
	// Create is Put, but fails with ErrExists if the object exists.
	Create(ctx context.Context, name string, content []byte) error
	// Get returns maxBytes of an object from offset on, or fewer if the object ends before that. maxBytes is positive.
	Get(ctx context.Context, name string, offset, maxBytes int64) ([]byte, error)
	// List returns, in byte order, the first limit objects whose names start with prefix and are greater than
	// startAfter. It returns fewer only if there are no more. limit is positive.
	List(ctx context.Context, prefix, startAfter string, limit int) ([]Object, error)
	// Delete removes an object. It succeeds if the object does not exist.
	Delete(ctx context.Context, name string) error
	// GetURL identifies the store in messages.
	GetURL() string
}

// Object describes an element of a Store.
type Object struct {
	Name      string
	SizeBytes int64
}

// Location is a parsed URL.
type Location struct {
	// Bucket is empty for a directory.
	Bucket string
	// Path is clean and absolute. In a bucket, it is the common prefix of the objects after its first slash.
	Path string
}

var bucketPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{1,254}$`)

// ParseURL accepts file:///PATH and s3://BUCKET/PREFIX. Its error omits rawURL, which may hold credentials.
func ParseURL(rawURL string) (Location, error) {
	parsed, err := url.Parse(rawURL)
	var problem string
	switch {
	case err != nil || parsed.Opaque != "" || parsed.Scheme != "file" && parsed.Scheme != "s3":
		problem = "is not supported"
	case parsed.User != nil || strings.ContainsAny(rawURL, "?#"):
		problem = "has credentials, a query or a fragment, but credentials and options belong in the environment"
	case parsed.Scheme == "file" && (parsed.Host != "" || !path.IsAbs(parsed.Path)):
		problem = "has no absolute path"
	case parsed.Scheme == "s3" && !bucketPattern.MatchString(parsed.Host):
		problem = "has no valid bucket name"
	default:
		return Location{Bucket: parsed.Host, Path: path.Clean("/" + parsed.Path)}, nil
	}
	return Location{}, fmt.Errorf("%w: the URL %s; expected file:///PATH or s3://BUCKET/PREFIX", ErrInvalid, problem)
}

// String returns the canonical URL.
func (l Location) String() string {
	if l.Bucket == "" {
		return (&url.URL{Scheme: "file", Path: l.Path}).String()
	}
	return (&url.URL{Scheme: "s3", Host: l.Bucket, Path: strings.TrimSuffix(l.Path, "/")}).String()
}

// Open returns the store at rawURL, without contacting it.
func Open(ctx context.Context, rawURL string) (Store, error) {
	location, err := ParseURL(rawURL)
	if err != nil {
		return nil, err
	}
	return location.Open(ctx)
}

// Open returns the store at l, without contacting it. A directory is created by the first write. A bucket must exist;
// its credentials, region and endpoint come from the environment variables and files of the AWS SDK.
func (l Location) Open(ctx context.Context) (Store, error) {
	if l.Bucket == "" {
		return &checkedStore{&directoryStore{location: l}}, nil
	}
	bucket, err := openBucket(ctx, l)
	if err != nil {
		return nil, err
	}
	return &checkedStore{bucket}, nil
}

// CheckName returns ErrInvalid unless name is a valid name of an object.
func CheckName(name string) error {
	if !fs.ValidPath(name) || strings.Contains("/"+name, "/.") {
		return fmt.Errorf("%w: a component of the name %q is empty or starts with a dot", ErrInvalid, name)
	}
	return nil
}

// getDirectory returns prefix through its last slash.
func getDirectory(prefix string) string { return prefix[:strings.LastIndex(prefix, "/")+1] }

// checkedStore validates the arguments of a Store, and adds the operation and the object to its errors.
type checkedStore struct{ Store }

func (s *checkedStore) runOperation(ctx context.Context, verb, name string, argumentErr error, operate func() error) error {
	err := argumentErr
	if err == nil && ctx.Err() == nil {
		if err = operate(); err == nil {
			return nil
		}
	}
	if ctx.Err() != nil {
		err = ctx.Err()
	}
	return fmt.Errorf("%s %s/%s: %w", verb, s.GetURL(), name, err)
}

func (s *checkedStore) Put(ctx context.Context, name string, content []byte) error {
	return s.runOperation(ctx, "write", name, CheckName(name), func() error { return s.Store.Put(ctx, name, content) })
}

func (s *checkedStore) Create(ctx context.Context, name string, content []byte) error {
	return s.runOperation(ctx, "create", name, CheckName(name), func() error { return s.Store.Create(ctx, name, content) })
}

func (s *checkedStore) Delete(ctx context.Context, name string) error {
	return s.runOperation(ctx, "delete", name, CheckName(name), func() error { return s.Store.Delete(ctx, name) })
}

func (s *checkedStore) Get(ctx context.Context, name string, offset, maxBytes int64) (content []byte, err error) {
	err = CheckName(name)
	if offset < 0 || maxBytes <= 0 || offset+maxBytes < 0 {
		err = fmt.Errorf("%w: offset is %d and maxBytes is %d", ErrInvalid, offset, maxBytes)
	}
	err = s.runOperation(ctx, "read", name, err, func() (err error) {
		content, err = s.Store.Get(ctx, name, offset, maxBytes)
		return err
	})
	return content, err
}

func (s *checkedStore) List(ctx context.Context, prefix, startAfter string, limit int) (objects []Object, err error) {
	err = CheckName(prefix + "x")
	if limit <= 0 {
		err = fmt.Errorf("%w: limit is %d", ErrInvalid, limit)
	}
	err = s.runOperation(ctx, "list", prefix, err, func() (err error) {
		objects, err = s.Store.List(ctx, prefix, startAfter, limit)
		return err
	})
	return objects, err
}
