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
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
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
	// activeKeys holds the key of each Put in progress.
	activeKeys sync.Map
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
	return &bucketStore{client: client, bucket: location.Host, prefix: prefix, openedAt: time.Now()}, err
}

func (s *bucketStore) Put(ctx context.Context, name string, size int64, contents io.Reader) error {
	s.activeKeys.Store(s.prefix+name, nil)
	defer s.activeKeys.Delete(s.prefix + name)
	// With an MD5 the library buffers each part, so it can retry one, and the server verifies it.
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, contents, size, options)
	return s.annotateError("put", name, err)
}

func (s *bucketStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	object, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	return object, s.annotateError("get", name, err)
}

// List sends no start key, whose meaning depends on the order in which the server lists.
func (s *bucketStore) List(ctx context.Context, directory, namePrefix string) (objects []Object, err error) {
	prefix := s.prefix + directory + "/" + namePrefix
	options := minio.ListObjectsOptions{Prefix: prefix, Recursive: true}
	if s3utils.IsS3ExpressBucket(s.bucket) { // A directory bucket takes only prefixes that end in a slash.
		options.Prefix = s.prefix + directory + "/"
	}
	for info := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if info.Err != nil {
			return nil, s.annotateError("list", directory, info.Err)
		}
		// Some servers ignore the prefix.
		if strings.HasPrefix(info.Key, prefix) {
			objects = append(objects, Object{strings.TrimPrefix(info.Key, s.prefix), info.Size, info.LastModified})
		}
	}
	return sortObjects(objects), ctx.Err()
}

func (s *bucketStore) Delete(ctx context.Context, name string) error {
	return s.annotateError("delete", name, s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{}))
}

func (s *bucketStore) DeleteUnfinished(ctx context.Context, directory string) error {
	prefix := s.prefix + directory + "/"
	uploads, err := s.listUploads(ctx, prefix)
	if err == nil && len(uploads) == 0 {
		// MinIO lists the uploads of one exact key or of the whole bucket, but none for a prefix.
		uploads, _ = s.listUploads(ctx, "") // Another server may permit only the first request.
	}
	for _, upload := range uploads {
		// Initiated alone does not protect this process's uploads: it is by the server's clock, and SeaweedFS omits it.
		if _, isActive := s.activeKeys.Load(upload.Key); strings.HasPrefix(upload.Key, prefix) && upload.Initiated.Before(s.openedAt) && !isActive {
			err = errors.Join(err, minio.Core{Client: s.client}.AbortMultipartUpload(ctx, s.bucket, upload.Key, upload.UploadID))
		}
	}
	return s.annotateError("abort the multipart uploads of", directory, err)
}

func (s *bucketStore) listUploads(ctx context.Context, prefix string) (uploads []minio.ObjectMultipartInfo, err error) {
	for upload := range s.client.ListIncompleteUploads(ctx, s.bucket, prefix, true) {
		if err = errors.Join(err, upload.Err); upload.Err == nil {
			uploads = append(uploads, upload)
		}
	}
	return uploads, err
}

func (s *bucketStore) annotateError(operation, name string, err error) error {
	if err != nil {
		return fmt.Errorf("%s s3://%s/%s%s: %w", operation, s.bucket, s.prefix, name, err)
	}
	return nil
}
