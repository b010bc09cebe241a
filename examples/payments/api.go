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

func newHandler(l ledger) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /payment-ids", endpoint(func(*http.Request) (any, error) { return client.NewPaymentID(), nil }))
	mux.Handle("PUT /payments/{id}", newPaymentEndpoint(l.submitPayment))
	mux.Handle("PUT /holds/{id}", newPaymentEndpoint(l.placeHold))
	mux.Handle("PUT /accounts/{name}", newAccountEndpoint(func(request *http.Request, name account, _ client.Token) (any, error) {
		return l.openAccount(request.Context(), name)
	}))
	// These read from a nearby replica that has applied the token.
	mux.Handle("GET /accounts/{name}", newAccountEndpoint(func(request *http.Request, name account, token client.Token) (any, error) {
		return l.cascade.GetAccount(request.Context(), name.formatKey(), &token)
	}))
	mux.Handle("GET /accounts/{name}/statement", newAccountEndpoint(func(request *http.Request, name account, token client.Token) (any, error) {
		return l.cascade.GetStatement(request.Context(), name.formatKey(), client.StatementOptions{Before: request.FormValue("before"), After: &token})
	}))
	return http.MaxBytesHandler(mux, maxBodySize)
}

func newPaymentEndpoint(submit func(context.Context, payment) (receipt, error)) endpoint {
	return func(request *http.Request) (any, error) {
		var p payment
		if err := decodeBody(request, &p); err != nil {
			return nil, err
		}
		p.ID = request.PathValue("id")
		if err := p.check(); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(request.Context(), paymentTimeout)
		defer cancel()
		return submit(ctx, p)
	}
}

func newAccountEndpoint(handle func(*http.Request, account, client.Token) (any, error)) endpoint {
	return func(request *http.Request) (result any, err error) {
		name, token := account(request.PathValue("name")), client.Token{}
		if err := name.checkName(); err != nil {
			return nil, err
		}
		if text := request.FormValue("token"); text != "" {
			if token, err = client.ParseToken(text); err != nil {
				return nil, fmt.Errorf("%w: %w", errInvalid, err)
			}
		}
		return handle(request, name, token)
	}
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
	case errors.Is(err, client.ErrPending):
		return http.StatusAccepted
	case errors.Is(err, client.ErrDeclined):
		return http.StatusPaymentRequired
	case errors.Is(err, client.ErrNoAccount):
		return http.StatusNotFound
	case errors.Is(err, client.ErrConflict):
		return http.StatusConflict
	case errors.Is(err, client.ErrExpired):
		return http.StatusGone
	default:
		return http.StatusServiceUnavailable // The same request can be repeated.
	}
}
