package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests          prometheus.Counter
	forwardedRequests prometheus.Counter
	refusals          *prometheus.CounterVec
	closedConnections *prometheus.CounterVec
	// overloadRefusals is part of refusals.
	overloadRefusals                 prometheus.Counter
	accountRequests, accountRefusals *prometheus.CounterVec
}

func newMetrics(server *Server) *metrics {
	factory := promauto.With(server.options.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "cascade_client_connections",
		Help: "Open client connections.",
	}, func() float64 { return float64(server.connections.count()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "cascade_client_buffer_bytes",
		Help: "Memory that the requests and replies of clients hold.",
	}, func() float64 { return float64(server.memory.Used()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "cascade_account_window_bytes",
		Help: "Requests that an account may have in progress beside other accounts, for each unit of its priority.",
	}, func() float64 { return float64(server.scheduler.window.GetSize()) })
	m := &metrics{
		accountRequests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "cascade_account_requests_total",
			Help: "Requests of an account for this shard's data, including refused ones."}, []string{"account"}),
		accountRefusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "cascade_account_requests_refused_total",
			Help: "Requests that exceeded their account's share or rate limit."}, []string{"account", "reason"}),
		requests: factory.NewCounter(prometheus.CounterOpts{
			Name: "cascade_requests_total",
			Help: "Requests received from clients."}),
		forwardedRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "cascade_requests_forwarded_total",
			Help: "Requests that a former primary forwarded to its successor."}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "cascade_requests_refused_total",
			Help: "Requests that were redirected or refused, or whose outcome is unknown."}, []string{"reason"}),
		closedConnections: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "cascade_client_connections_closed_total",
			Help: "Client connections that the server closed."}, []string{"reason"}),
	}
	m.overloadRefusals = m.refusals.WithLabelValues("overload")
	return m
}

func (m *metrics) getShareMetrics(account string) shareMetrics {
	return shareMetrics{
		requests:      m.accountRequests.WithLabelValues(account),
		lateRefusals:  m.accountRefusals.WithLabelValues(account, "share"),
		limitRefusals: m.accountRefusals.WithLabelValues(account, "rate_limit"),
	}
}

func (m *metrics) countRefusedConnection() {
	m.closedConnections.WithLabelValues("max_connections").Inc()
}
