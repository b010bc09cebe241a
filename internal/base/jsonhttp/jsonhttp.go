// Package jsonhttp holds the conventions of the nodes' and the controllers'
// HTTP APIs: JSON bodies of bounded size, and errors as {"error": message}.
package jsonhttp

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"syscall"
)

const (
	maxRequestSize  = 1 << 20
	maxResponseSize = 64 << 20
)

// Error is a response with a status other than 200.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an error that Handle reports with statusCode.
func Errorf(statusCode int, format string, arguments ...any) error {
	return &Error{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}

// DescribeFailure returns the cause of a failed request, without its URL and the layers that reported it.
func DescribeFailure(err error) string {
	requestErr, isRequestErr := errors.AsType[*url.Error](err)
	if !isRequestErr {
		return err.Error()
	}
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return errno.Error()
	}
	switch {
	case requestErr.Timeout():
		return "no answer before the timeout"
	case errors.Is(err, io.EOF):
		return "the connection was closed"
	}
	return requestErr.Err.Error()
}

// IsRefusal reports whether err is a server's decision about the request, as
// opposed to a failure that a retry or another server might not have.
func IsRefusal(err error) bool {
	var response *Error
	return errors.As(err, &response) && response.StatusCode < http.StatusInternalServerError
}

// Call sends request, unless it is nil, and decodes the response body.
func Call[Response any](ctx context.Context, client *http.Client, method, url string, request any) (Response, error) {
	var decoded Response
	body, err := Open(ctx, client, method, url, request)
	if err != nil {
		return decoded, err
	}
	content, err := readBody(body, url)
	if err != nil {
		return decoded, err
	}
	if err := json.Unmarshal(content, &decoded); err != nil {
		return decoded, fmt.Errorf("decode response from url=%s: %w", url, err)
	}
	return decoded, nil
}

// Open is Call for a response that is a stream. The caller must close it.
func Open(ctx context.Context, client *http.Client, method, url string, request any) (io.ReadCloser, error) {
	var body io.Reader
	if request != nil {
		encoded, err := json.Marshal(request)
		if err != nil {
			return nil, fmt.Errorf("encode request for url=%s: %w", url, err)
		}
		body = bytes.NewReader(encoded)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	response, err := client.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	content, err := readBody(response.Body, url)
	if err != nil {
		return nil, err
	}
	failure := &Error{StatusCode: response.StatusCode}
	if json.Unmarshal(content, failure) != nil || failure.Message == "" {
		failure.Message = fmt.Sprintf("%s %s: %s: %.200s", method, url, response.Status, strings.TrimSpace(string(content)))
	}
	return nil, failure
}

func readBody(body io.ReadCloser, url string) ([]byte, error) {
	defer func() { _ = body.Close() }()
	content, err := io.ReadAll(io.LimitReader(body, maxResponseSize))
	if err != nil {
		return nil, fmt.Errorf("read response from url=%s: %w", url, err)
	}
	return content, nil
}

// Handle adapts serve to an http.Handler. An error that does not wrap an
// *Error is reported with status 503.
func Handle[Response any](serve func(*http.Request) (Response, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		response, err := serve(request)
		if err != nil {
			WriteError(writer, err)
			return
		}
		write(writer, http.StatusOK, response)
	}
}

// Decode reads a request body. It refuses unknown fields with status 400.
func Decode[Request any](request *http.Request) (Request, error) {
	var decoded Request
	decoder := json.NewDecoder(io.LimitReader(request.Body, maxRequestSize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&decoded); err != nil {
		return decoded, Errorf(http.StatusBadRequest, "decode request body for path=%s: %v", request.URL.Path, err)
	}
	return decoded, nil
}

// WriteError reports err to the client as Handle does.
func WriteError(writer http.ResponseWriter, err error) {
	failure := &Error{StatusCode: http.StatusServiceUnavailable}
	errors.As(err, &failure)
	if failure.StatusCode == http.StatusUnauthorized {
		writer.Header().Set("Connection", "close") // Each guess of a password costs a handshake.
	}
	write(writer, failure.StatusCode, Error{Message: err.Error()})
}

func write(writer http.ResponseWriter, statusCode int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has left.
}
