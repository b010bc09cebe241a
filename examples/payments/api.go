package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"example.com/cascade/client"
)

const maxBodySize = 4 << 10

// endpoint returns the value to send as JSON.
type endpoint func(request *http.Request) (any, error)

func newHandler(l *ledger, declines *declineCounter) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT /accounts/{book}/{name}", endpoint(func(request *http.Request) (any, error) {
		var body struct{ Balance int64 }
		if err := decodeBody(request, &body); err != nil {
			return nil, err
		}
		return parseAccount(request), l.openAccount(request.Context(), parseAccount(request), body.Balance)
	}))
	mux.Handle("POST /payment-ids", endpoint(func(*http.Request) (any, error) { return client.NewPaymentID(), nil }))
	mux.Handle("PUT /payments/{id}", endpoint(func(request *http.Request) (any, error) {
		var p payment
		if err := decodeBody(request, &p); err != nil {
			return nil, err
		}
		p.ID = request.PathValue("id")
		return l.submitPayment(request.Context(), p)
	}))
	mux.Handle("GET /accounts/{book}/{name}/balance", newReadEndpoint(l.getBalance))
	mux.Handle("GET /accounts/{book}/{name}/statement", newReadEndpoint(l.getStatement))
	mux.Handle("GET /accounts/{book}/{name}/declines", endpoint(func(request *http.Request) (any, error) {
		return declines.getCount(parseAccount(request)), nil
	}))
	return http.MaxBytesHandler(mux, maxBodySize)
}

// newReadEndpoint passes on the optional query parameter "token".
func newReadEndpoint[T any](read func(context.Context, account, client.Token) (T, error)) endpoint {
	return func(request *http.Request) (result any, err error) {
		var token client.Token
		if text := request.FormValue("token"); text != "" {
			if token, err = client.ParseToken(text); err != nil {
				return nil, fmt.Errorf("%w: %w", errInvalid, err)
			}
		}
		return read(request.Context(), parseAccount(request), token)
	}
}

func parseAccount(request *http.Request) account {
	return account{Book: request.PathValue("book"), Name: request.PathValue("name")}
}

func decodeBody(request *http.Request, body any) error {
	if err := json.NewDecoder(request.Body).Decode(body); err != nil {
		return fmt.Errorf("%w: %w", errInvalid, err)
	}
	return nil
}

func (e endpoint) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	result, err := e(request)
	if err != nil {
		http.Error(response, err.Error(), getStatusCode(err))
		return
	}
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(result) // A failure means that the caller has disconnected.
}

func getStatusCode(err error) int {
	switch {
	case errors.Is(err, errInvalid):
		return http.StatusBadRequest
	case errors.Is(err, errUnknownAccount):
		return http.StatusNotFound
	case errors.Is(err, client.ErrDeclined):
		return http.StatusPaymentRequired
	case errors.Is(err, client.ErrConflict):
		return http.StatusConflict
	case errors.Is(err, client.ErrExpired):
		return http.StatusGone
	default:
		return http.StatusServiceUnavailable // The same request can be repeated.
	}
}
