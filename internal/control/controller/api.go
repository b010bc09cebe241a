package controller

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
)

// buildHandler returns the routes that package adminapi documents.
func (c *controller) buildHandler() http.Handler {
	protected := http.NewServeMux()
	protected.Handle("GET /v1/status", jsonhttp.Handle(requireCharge(c, c.handleStatus)))
	protected.Handle("GET "+adminapi.LoadPath, jsonhttp.Handle(requireCharge(c, c.handleLoad)))
	protected.Handle("GET /v1/events", jsonhttp.Handle(requireCharge(c, c.handleEvents)))
	protected.Handle("GET /v1/operations", jsonhttp.Handle(requireCharge(c, c.handleOperationList)))
	protected.Handle("POST /v1/operations", jsonhttp.Handle(c.handleSubmit))
	protected.Handle("GET /v1/operations/{id}", jsonhttp.Handle(deferToCharge(c, c.handleOperation)))
	protected.Handle("POST /v1/operations/{id}/cancel", jsonhttp.Handle(deferToCharge(c, c.handleCancel)))
	protected.Handle("POST /v1/format-hold", jsonhttp.Handle(requireCharge(c, c.handleFormatHold)))
	protected.Handle("POST "+adminapi.HalfPaymentsPath, jsonhttp.Handle(requireCharge(c, c.handleHalfPayments)))
	protected.Handle("POST "+adminapi.RepairWarningsPath, jsonhttp.Handle(requireCharge(c, c.handleRepairWarnings)))
	protected.Handle("GET /v1/identity", jsonhttp.Handle(func(request *http.Request) (adminapi.Identity, error) {
		return getIdentity(request), nil
	}))
	protected.Handle("POST /v1/session", jsonhttp.Handle(c.handleSignIn))
	protected.Handle("DELETE /v1/session", jsonhttp.Handle(c.handleSignOut))
	protected.Handle("GET /metrics", c.metrics.handler)

	public, startedAt := http.NewServeMux(), time.Now()
	public.Handle("GET /healthz", describeProcess(jsonhttp.Handle(func(*http.Request) (string, error) { return "ok", nil }), startedAt))
	public.Handle("GET /readyz", describeProcess(jsonhttp.Handle(c.handleReadiness), startedAt))
	for _, pattern := range []string{"/v1/", "/metrics"} {
		public.Handle(pattern, http.NewCrossOriginProtection().Handler(c.authenticate(protected)))
	}
	if c.Page != nil { // Its files hold no data, and include the sign-in form.
		public.Handle("/", c.Page)
	}
	return public
}

// handleReadiness succeeds while this controller reaches a quorum of the store, and its own member is part of it.
func (c *controller) handleReadiness(request *http.Request) (string, error) {
	if c.member != nil && !c.member.HasLeader() {
		return "", fmt.Errorf("the store member of controller=%s has no leader", c.self.ID)
	}
	ctx, cancel := context.WithTimeout(request.Context(), statusReadTimeout)
	defer cancel()
	if _, err := c.store.ReadDocument(ctx, leaderKey); err != nil {
		return "", fmt.Errorf("the store did not answer within timeout=%v", statusReadTimeout)
	}
	return "ok", nil
}

func (c *controller) handleStatus(request *http.Request) (adminapi.Status, error) {
	shard, err := parseInteger(request, "shard")
	if err != nil {
		return adminapi.Status{}, err
	}
	return c.getStatus(request.Context(), shard)
}

func (c *controller) handleEvents(request *http.Request) (list adminapi.EventList, err error) {
	filter := adminapi.EventFilter{Kinds: request.URL.Query()["kind"], Limit: defaultEventLimit}
	if filter.Shard, err = parseInteger(request, "shard"); err != nil {
		return list, err
	}
	if since := request.URL.Query().Get("since"); since != "" {
		if filter.Since, err = time.Parse(time.RFC3339Nano, since); err != nil {
			return list, jsonhttp.Errorf(http.StatusBadRequest, "parameter since=%.64q: expected a time in RFC 3339 format", since)
		}
	}
	limit, err := parseInteger(request, "limit")
	if err != nil {
		return list, err
	}
	if limit != nil {
		if filter.Limit = *limit; filter.Limit > maxEventLimit {
			return list, jsonhttp.Errorf(http.StatusBadRequest, "parameter limit=%d: expected at most %d", filter.Limit, maxEventLimit)
		}
	}
	list.Events, err = c.audit.list(request.Context(), filter)
	return list, err
}

func (c *controller) handleOperationList(request *http.Request) (adminapi.OperationList, error) {
	// Without the store the index is out of date, and another controller should answer.
	_, err := c.handleReadiness(request)
	running, _ := c.operations.listRunning()
	for index, operation := range running {
		running[index] = redactOperation(request, operation)
	}
	return adminapi.OperationList{Operations: running}, err
}

func (c *controller) handleSubmit(request *http.Request) (adminapi.Operation, error) {
	body, err := jsonhttp.Decode[adminapi.Request](request)
	if err == nil && !body.DryRun {
		err = requireOperator(request)
	}
	if err == nil {
		err = c.checkAddressee(body)
	}
	if err != nil {
		return adminapi.Operation{}, err
	}
	return c.submit(request.Context(), body, getIdentity(request).Name)
}

func (c *controller) handleOperation(request *http.Request) (adminapi.Operation, error) {
	after, err := parseInteger(request, "after")
	if err != nil {
		return adminapi.Operation{}, err
	}
	if after != nil {
		ctx, cancel := context.WithTimeout(request.Context(), adminapi.MaxPollDuration)
		defer cancel()
		c.operations.waitForRevision(ctx, request.PathValue("id"), int64(*after))
	}
	operation, err := c.operations.read(request.Context(), request.PathValue("id"))
	return redactOperation(request, operation), err
}

func (c *controller) handleCancel(request *http.Request) (adminapi.Operation, error) {
	if err := requireOperator(request); err != nil {
		return adminapi.Operation{}, err
	}
	return c.cancel(request.Context(), request.PathValue("id"), getIdentity(request).Name)
}

// parseInteger returns a query parameter that is not negative, or nil if it is absent.
func parseInteger(request *http.Request, name string) (*int, error) {
	query := request.URL.Query()
	if !query.Has(name) {
		return nil, nil
	}
	value, err := strconv.Atoi(query.Get(name))
	if err != nil || value < 0 {
		return nil, jsonhttp.Errorf(http.StatusBadRequest, "parameter %s=%.32q: expected an integer of at least 0", name, query.Get(name))
	}
	return &value, nil
}
