package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/cascade/client"
)

const (
	maxBodySize    = 4 << 10
	paymentTimeout = 2 * time.Second
)

// endpoint returns the value to send as JSON.
type endpoint func(request *http.Request) (any, error)

func newHandler(l *ledger) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT /accounts/{name}", endpoint(func(request *http.Request) (any, error) {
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
		ctx, cancel := context.WithTimeout(request.Context(), paymentTimeout)
		defer cancel()
		return l.submitPayment(ctx, p)
	}))
	mux.Handle("GET /accounts/{name}/balance", endpoint(func(request *http.Request) (result any, err error) {
		var token client.Token
		if text := request.FormValue("token"); text != "" {
			if token, err = client.ParseToken(text); err != nil {
				return nil, fmt.Errorf("%w: %w", errInvalid, err)
			}
		}
		return l.getBalance(request.Context(), parseAccount(request), token)
	}))
	mux.Handle("GET /accounts/{name}/statement", endpoint(func(request *http.Request) (any, error) {
		return l.getStatement(request.Context(), parseAccount(request))
	}))
	return http.MaxBytesHandler(mux, maxBodySize)
}

func parseAccount(request *http.Request) account { return account(request.PathValue("name")) }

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
	case errors.Is(err, client.ErrPending):
		return http.StatusAccepted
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
