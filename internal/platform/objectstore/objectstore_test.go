package objectstore_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/platform/objectstore/memorystore"
	"github.com/muralto/cutline/internal/platform/objectstore/s3test"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func openStore(t *testing.T, url string) objectstore.Store {
	t.Helper()
	store, err := objectstore.Open(t.Context(), url)
	requireError(t, err, nil)
	return store
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v; expected %v", err, expected)
	}
	if text := fmt.Sprint(err); strings.Contains(text, s3test.SecretKey) || strings.Contains(text, s3test.AccessKey) {
		t.Fatalf("the error %q holds credentials", text)
	}
}

func checkContract(t *testing.T, store objectstore.Store) {
	ctx := t.Context()
	_, err := store.Get(ctx, "a/b", 0, 1)
	requireError(t, err, objectstore.ErrNotFound)
	requireError(t, store.Put(ctx, "../a", nil), objectstore.ErrInvalid)
	requireError(t, store.Create(ctx, "a/b", []byte("old")), nil)
	requireError(t, store.Put(ctx, "a/b", []byte("0123456789")), nil)
	requireError(t, store.Create(ctx, "a/b", []byte("0123456789")), objectstore.ErrExists)
	for bounds, expected := range map[[2]int64]string{{0, 1 << 40}: "0123456789", {2, 3}: "234", {8, 5}: "89", {10, 1}: "", {99, 1}: ""} {
		if content, err := store.Get(ctx, "a/b", bounds[0], bounds[1]); err != nil || string(content) != expected {
			t.Errorf("offset and maxBytes %v give %q, %v; expected %q", bounds, content, err, expected)
		}
	}
	names := []string{"a/b", "a/c/1", "a/c/2", "a/d", "a0/x", "b +%é"}
	for _, name := range names[1:] {
		requireError(t, store.Put(ctx, name, nil), nil)
	}
	if content, err := store.Get(ctx, "a/d", 0, 1); err != nil || len(content) != 0 {
		t.Errorf("an empty object gives %q, %v", content, err)
	}
	for _, prefix := range []string{"", "a", "a/", "a/c", "a/c/", "c/"} {
		for _, startAfter := range append([]string{"", "a/", "a/c/0", "a/c/10", "z"}, names...) {
			for _, limit := range []int{1, 2, 2000} {
				expected := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
					return name <= startAfter || !strings.HasPrefix(name, prefix)
				})
				objects, err := store.List(ctx, prefix, startAfter, limit)
				isEqual := slices.EqualFunc(objects, expected[:min(limit, len(expected))], func(object objectstore.Object, name string) bool {
					return object.Name == name && (object.SizeBytes == 10) == (name == "a/b")
				})
				if err != nil || !isEqual {
					t.Errorf("prefix %q after %q with limit %d gives %v, %v; expected %v", prefix, startAfter, limit, objects, err, expected)
				}
			}
		}
	}
	requireError(t, store.Delete(ctx, "a/b"), nil)
	requireError(t, store.Delete(ctx, "a/b"), nil)
	_, err = store.Get(ctx, "a/b", 0, 1)
	requireError(t, err, objectstore.ErrNotFound)
}

func TestDirectory(t *testing.T) { checkContract(t, openStore(t, "file://"+t.TempDir()+"/new/store")) }

func TestMemory(t *testing.T) { checkContract(t, new(memorystore.Store)) }

func TestBucket(t *testing.T) {
	var reservation devcluster.PortReservation
	t.Cleanup(reservation.Release)
	firstPort, err := reservation.ReserveFree(s3test.PortCount)
	requireError(t, err, nil)
	s3test.SetEnvironment(t, s3test.Start(t, firstPort).Endpoint)
	checkContract(t, openStore(t, "s3://"+s3test.Bucket+"/some/prefix/"))
	_, err = openStore(t, "s3://absent").List(t.Context(), "", "", 1)
	requireError(t, err, objectstore.ErrNoBucket)
	t.Setenv("AWS_SECRET_ACCESS_KEY", s3test.SecretKey+"-wrong")
	_, err = openStore(t, "s3://"+s3test.Bucket).Get(t.Context(), "probe", 0, 1)
	requireError(t, err, objectstore.ErrAccessDenied)
}

func openMockBucket(t *testing.T, handle http.HandlerFunc) (objectstore.Store, *httptest.Server) {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	s3test.SetEnvironment(t, server.URL)
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	return openStore(t, "s3://bucket"), server
}

func TestBucketErrorsAreClassifiedWithoutCredentials(t *testing.T) {
	store, server := openMockBucket(t, func(response http.ResponseWriter, request *http.Request) {
		response.WriteHeader(http.StatusForbidden)
		fmt.Fprintf(response, "<Error><Code>%s</Code><Message>%s</Message></Error>", filepath.Base(request.URL.Path), s3test.AccessKey)
	})
	requireError(t, store.Put(t.Context(), "QuotaExceeded", nil), objectstore.ErrFull)
	requireError(t, store.Put(t.Context(), "InvalidAccessKeyId", nil), objectstore.ErrAccessDenied)
	server.Close()
	requireError(t, store.Put(t.Context(), "a", nil), objectstore.ErrUnavailable)

	path := filepath.Join(t.TempDir(), "config")
	requireError(t, os.WriteFile(path, []byte("[default]\ncredential_process = echo "+s3test.SecretKey), 0o600), nil)
	t.Setenv("AWS_CONFIG_FILE", path)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	requireError(t, openStore(t, "s3://bucket").Put(t.Context(), "a", nil), objectstore.ErrAccessDenied)
}

func TestBrokenDownloadIsRepeatedAndNeverShortened(t *testing.T) {
	var requestCount atomic.Int32
	store, _ := openMockBucket(t, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Length", "4")
		fmt.Fprint(response, "ab")
		if requestCount.Add(1) == 2 {
			fmt.Fprint(response, "cd")
		}
	})
	if content, err := store.Get(t.Context(), "a", 0, 10); err != nil || string(content) != "abcd" {
		t.Errorf("the second download gives %q, %v; expected abcd", content, err)
	}
	_, err := store.Get(t.Context(), "a", 0, 10)
	requireError(t, err, objectstore.ErrUnavailable)
}

func TestParseURL(t *testing.T) {
	for url, expected := range map[string]string{"s3://bucket/": "s3://bucket", "s3://bucket/a//b/": "s3://bucket/a/b", "file:///a%20b/": "file:///a%20b"} {
		if location, err := objectstore.ParseURL(url); err != nil || location.String() != expected {
			t.Errorf("URL %q gives %v, %v; expected %s", url, location, err, expected)
		}
	}
	for _, url := range []string{
		"", "/a", "file://a/b", "file:a", "gs://bucket", "s3:///a", "s3://host:9000/bucket", "s3://bucket?key=SECRET",
		"s3://user:SECRET@bucket", "s3://user:SECRET/x@bucket",
	} {
		_, err := objectstore.ParseURL(strings.ReplaceAll(url, "SECRET", s3test.SecretKey))
		requireError(t, err, objectstore.ErrInvalid)
	}
}
