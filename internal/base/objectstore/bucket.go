package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// stallTimeout ends any request on whose connection no byte moves.
	stallTimeout = time.Minute
)

// timeoutConnection is a connection that fails after timeout without a read or a write.
type timeoutConnection struct {
	net.Conn
	timeout time.Duration
}

func (c timeoutConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // The read reports a closed connection.
	return c.Conn.Read(buffer)
}

func (c timeoutConnection) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // The write reports a closed connection.
	return c.Conn.Write(data)
}

// bucketStore keeps objects below a prefix of an S3-compatible bucket.
type bucketStore struct {
	client   *minio.Client
	bucket   string
	prefix   string
	openedAt time.Time
}

// openBucket takes credentials from the AWS environment variables or the AWS
// credentials file, so that they appear in no command line.
func openBucket(location *url.URL, timeout time.Duration) (*bucketStore, error) {
	query := location.Query()
	for key := range query {
		if key != "endpoint" && key != "region" {
			return nil, fmt.Errorf("unknown parameter=%.32q, expected endpoint or region", key)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" {
		return nil, errors.New("invalid endpoint: expected https://HOST[:PORT] or http://HOST[:PORT]")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		return timeoutConnection{connection, timeout}, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Transport: transport,
		Creds:     credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure:    endpoint.Scheme == "https",
		Region:    cmp.Or(query.Get("region"), os.Getenv("AWS_REGION")),
	})
	prefix := strings.Trim(path.Clean("/"+location.Path), "/")
	if prefix != "" {
		prefix += "/"
	}
	return &bucketStore{client, location.Host, prefix, time.Now()}, err
}

func (s *bucketStore) Put(ctx context.Context, name string, size int64, contents io.Reader) error {
	// With an MD5 the library buffers each part, so it can retry one, and the server verifies it.
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, contents, size, options)
	return s.annotateError("put", name, err)
}

func (s *bucketStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	object, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	return object, s.annotateError("get", name, err)
}

func (s *bucketStore) List(ctx context.Context, directory, startAfter string) (objects []Object, err error) {
	options := minio.ListObjectsOptions{Prefix: s.prefix + directory + "/", StartAfter: s.prefix + startAfter, Recursive: true}
	for info := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if info.Err != nil {
			return nil, s.annotateError("list", directory, info.Err)
		}
		objects = append(objects, Object{strings.TrimPrefix(info.Key, s.prefix), info.Size, info.LastModified})
	}
	return objects, ctx.Err()
}

func (s *bucketStore) Delete(ctx context.Context, name string) error {
	return s.annotateError("delete", name, s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{}))
}

func (s *bucketStore) DeleteUnfinished(ctx context.Context, directory string) (err error) {
	for upload := range s.client.ListIncompleteUploads(ctx, s.bucket, s.prefix+directory+"/", true) {
		if err = errors.Join(err, upload.Err); upload.Err == nil && upload.Initiated.Before(s.openedAt) {
			err = errors.Join(err, minio.Core{Client: s.client}.AbortMultipartUpload(ctx, s.bucket, upload.Key, upload.UploadID))
		}
	}
	return s.annotateError("abort the multipart uploads of", directory, err)
}

func (s *bucketStore) annotateError(operation, name string, err error) error {
	if err != nil {
		return fmt.Errorf("%s s3://%s/%s%s: %w", operation, s.bucket, s.prefix, name, err)
	}
	return nil
}
