package objectstore

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"example.com/cascade/internal/base/objectstore/s3test"
)

func TestBucketAbortsOnlyEarlierMultipartUploads(t *testing.T) {
	requireOnlyEarlierUploadsAreAborted(t, s3test.Start(t))
}

// startProxiedBucket is s3test.Start for a server that first lets intercept change or answer each request.
func startProxiedBucket(t *testing.T, intercept func(http.ResponseWriter, *http.Request) (isAnswered bool)) string {
	location, endpoint, _ := strings.Cut(s3test.Start(t), "endpoint=")
	target, err := url.Parse(endpoint)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return location + "endpoint=" + server.URL
}

// MinIO takes the prefix of a listing of uploads for a whole key.
func TestBucketAbortsUploadsThatNoPrefixLists(t *testing.T) {
	requireOnlyEarlierUploadsAreAborted(t, startProxiedBucket(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if query := request.URL.Query(); !query.Has("uploads") || query.Get("prefix") == "" {
			return false
		}
		_, _ = io.WriteString(writer, "<ListMultipartUploadsResult/>")
		return true
	}))
}

// SeaweedFS ignores the prefix of some listings.
func TestBucketListsNothingOutsideDirectory(t *testing.T) {
	store, err := Open(startProxiedBucket(t, func(_ http.ResponseWriter, request *http.Request) bool {
		query := request.URL.Query()
		if after := query.Get("start-after"); after != "" {
			t.Errorf("start_after=%q relies on the server's order", after)
		}
		query.Del("prefix")
		request.URL.RawQuery = query.Encode()
		return false
	}))
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"files/0/a", "files/1/a", "files/1/b", "files/10/a", "log/1/a"} {
		if err := store.Put(t.Context(), name, 1, strings.NewReader("x")); err != nil {
			t.Fatal(err)
		}
	}
	for namePrefix, expected := range map[string][]string{"": {"files/1/a", "files/1/b"}, "b": {"files/1/b"}, "log": nil} {
		objects, err := store.List(t.Context(), "files/1", namePrefix)
		if err != nil || !slices.EqualFunc(objects, expected, func(object Object, name string) bool { return object.Name == name }) {
			t.Errorf("objects=%v with name_prefix=%q, expected %q: %v", objects, namePrefix, expected, err)
		}
	}
}

func TestBucketSortsUnorderedListingWithRepeatedKey(t *testing.T) {
	store, err := Open(startProxiedBucket(t, func(writer http.ResponseWriter, _ *http.Request) bool {
		listing := ""
		for _, name := range []string{"c", "a", "c", "b"} {
			listing += "<Contents><Key>cascade/log/" + name + "</Key></Contents>"
		}
		_, _ = io.WriteString(writer, "<ListBucketResult>"+listing+"</ListBucketResult>")
		return true
	}))
	if err != nil {
		t.Fatal(err)
	}
	objects, err := store.List(t.Context(), "log", "")
	if expected := []Object{{Name: "log/a"}, {Name: "log/b"}, {Name: "log/c"}}; err != nil || !slices.Equal(objects, expected) {
		t.Errorf("objects=%v, expected %v: %v", objects, expected, err)
	}
}

// The server's clock is behind, so the upload seems to precede the store's opening.
func TestBucketAbortsNoUploadInProgress(t *testing.T) {
	const size = 17 << 20
	store, err := Open(s3test.Start(t))
	if err != nil {
		t.Fatal(err)
	}
	store.(*bucketStore).openedAt = time.Now().Add(time.Hour)
	reader, writer := io.Pipe()
	deleted := make(chan error, 1)
	go func() {
		_, firstErr := writer.Write(make([]byte, 1)) // Put reads only once it has started the upload.
		deleteErr := store.DeleteUnfinished(t.Context(), "1")
		_, secondErr := writer.Write(make([]byte, size-1))
		deleted <- errors.Join(firstErr, deleteErr, secondErr, writer.Close())
	}()
	err = store.Put(t.Context(), "1/part", size, reader)
	if err := errors.Join(err, reader.Close(), <-deleted); err != nil {
		t.Fatal(err)
	}
}

func requireOnlyEarlierUploadsAreAborted(t *testing.T, location string) {
	store, err := Open(location)
	if err != nil {
		t.Fatal(err)
	}
	bucket := store.(*bucketStore)
	keys := []string{bucket.prefix + "1/part", bucket.prefix + "10/part"}
	for _, key := range keys {
		if _, err := (minio.Core{Client: bucket.client}).NewMultipartUpload(t.Context(), bucket.bucket, key, minio.PutObjectOptions{}); err != nil {
			t.Fatal(err)
		}
	}
	for abortedCount, openedAfter := range []time.Duration{-time.Hour, time.Hour} {
		bucket.openedAt = time.Now().Add(openedAfter)
		if err := bucket.DeleteUnfinished(t.Context(), "1"); err != nil {
			t.Fatal(err)
		}
		var actual []string
		for upload := range bucket.client.ListIncompleteUploads(t.Context(), bucket.bucket, "", true) {
			actual = append(actual, upload.Key)
		}
		if expected := keys[abortedCount:]; !slices.Equal(actual, expected) {
			t.Errorf("uploads=%q with opened_after=%s, expected %q", actual, openedAfter, expected)
		}
	}
}
