package objectstore

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestDirectoryBucketIsListedByDirectory(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Query().Get("prefix"), "/") {
			writer.WriteHeader(http.StatusBadRequest)
			return
		}
		_, _ = io.WriteString(writer, "<ListBucketResult><Contents><Key>cascade/log/21</Key></Contents><Contents><Key>cascade/log/12</Key></Contents></ListBucketResult>")
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	store, err := Open("s3://backups--use1-az4--x-s3/cascade?region=us-east-1&endpoint=" + server.URL)
	if err != nil {
		t.Fatal(err)
	}
	if objects, err := store.List(t.Context(), "log", "1"); err != nil || len(objects) != 1 || objects[0].Name != "log/12" {
		t.Errorf("objects=%v error=%v, expected only log/12", objects, err)
	}
}
