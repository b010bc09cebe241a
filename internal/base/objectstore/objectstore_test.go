package objectstore

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"example.com/cascade/internal/base/objectstore/s3test"
)

func readObject(t *testing.T, store Store, name string) ([]byte, error) {
	reader, err := store.Get(t.Context(), name)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func TestStores(t *testing.T) {
	for kind, location := range map[string]string{"directory": t.TempDir() + "/new", "bucket": s3test.Start(t)} {
		t.Run(kind, func(t *testing.T) {
			store, err := Open(location)
			if err != nil {
				t.Fatal(err)
			}
			// The largest object needs a multipart upload.
			for name, size := range map[string]int{"a/empty": 0, "a/b/large": 17 << 20, "a/deleted": 1, "ab/other": 1} {
				expected := bytes.Repeat([]byte{byte(size)}, size)
				if err := store.Put(t.Context(), name, int64(size), bytes.NewBuffer(expected)); err != nil {
					t.Fatal(err)
				}
				if actual, err := readObject(t, store, name); err != nil || !bytes.Equal(actual, expected) {
					t.Fatalf("read name=%s: size=%d error=%v", name, len(actual), err)
				}
			}
			if err := store.Put(t.Context(), "a/incomplete", 9, iotest.ErrReader(io.ErrClosedPipe)); err == nil {
				t.Error("Put succeeded with a failing reader")
			}
			if err := errors.Join(store.Delete(t.Context(), "a/deleted"), store.Delete(t.Context(), "a/deleted")); err != nil {
				t.Error(err)
			}
			if _, err := readObject(t, store, "a/deleted"); err == nil {
				t.Error("a deleted object is readable")
			}
			if objects, err := store.List(t.Context(), "a", "e"); err != nil || len(objects) != 1 || objects[0].Name != "a/empty" {
				t.Errorf("List with name_prefix=e = %v, %v; expected a/empty", objects, err)
			}
			for directory, expected := range map[string][]string{"a": {"a/b/large", "a/empty"}, "missing": nil} {
				objects, err := store.List(t.Context(), directory, "")
				if err != nil || !slices.EqualFunc(objects, expected, func(o Object, name string) bool { return o.Name == name }) {
					t.Errorf("List(%s) = %v, %v; expected %v", directory, objects, err, expected)
				}
			}
		})
	}
}

func TestStalledListingFails(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, "<ListBucketResult>")
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	store, err := openBucket(&url.URL{Host: "backups", RawQuery: "region=us-east-1&endpoint=" + server.URL}, 200*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := store.List(t.Context(), "a", ""); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("List returned %v, expected a timeout", err)
	}
}

func TestOpenRefusesInvalidLocations(t *testing.T) {
	for _, location := range []string{"", "ftp://host/path", "s3://", "s3://key:secret@bucket", "s3://bucket?password=secret", "s3://bucket?endpoint=host"} {
		if _, err := Open(location); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("Open(%q) returned error %v", location, err)
		}
	}
}

func TestDirectoryRefusesNamesOutsideIt(t *testing.T) {
	if err := (directoryStore{root: t.TempDir() + "/root"}).Put(t.Context(), "../sibling", 0, nil); err == nil {
		t.Error("Put accepted a name outside the directory")
	}
}
