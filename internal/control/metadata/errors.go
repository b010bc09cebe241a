package metadata

import (
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// requestError words the failure of a request for an operator, without gRPC's nested descriptions.
type requestError struct{ cause error }

func (e requestError) Unwrap() error { return e.cause }

func (e requestError) Error() string {
	var rpcError interface{ GRPCStatus() *status.Status }
	if !errors.As(e.cause, &rpcError) {
		firstLine, _, _ := strings.Cut(e.cause.Error(), "\n")
		return "no quorum of the store served the request: " + firstLine
	}
	message := rpcError.GRPCStatus().Message()
	switch rpcError.GRPCStatus().Code() {
	case codes.DeadlineExceeded, codes.Unavailable:
		reasons := strings.Split(strings.TrimRight(message, `"`), ": ")
		return "no quorum of the store answers (" + reasons[len(reasons)-1] + ")"
	}
	return message
}
