package objectstore

import (
	"slices"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"example.com/cascade/internal/base/objectstore/s3test"
)

func TestBucketAbortsOnlyEarlierMultipartUploads(t *testing.T) {
	store, err := Open(s3test.Start(t))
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
