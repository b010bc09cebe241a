package delivery

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
)

// maxExecutingCount exceeds the unanswered deliveries of a channel. A stream reads no further while the executor has that many of it.
const maxExecutingCount = 64

// ServeHTTP serves a stream that another shard has dialed, and checks its caller itself.
func (s *Service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	source, sourceErr := strconv.Atoi(request.FormValue("source"))
	destination, destinationErr := strconv.Atoi(request.FormValue("destination"))
	if cmp.Or(sourceErr, destinationErr) != nil || destination != s.options.Shard || source == destination || request.Header.Get("Upgrade") != upgradeProtocol {
		jsonhttp.WriteError(writer, jsonhttp.Errorf(http.StatusBadRequest, "expected Upgrade: %s, destination=%d and another shard as source", upgradeProtocol, s.options.Shard))
		return
	}
	caller := newPeerIdentity(request.TLS)
	if err := caller.checkVoter(s.options.GetRoutes(), source); err != nil {
		jsonhttp.WriteError(writer, jsonhttp.Errorf(http.StatusForbidden, "%v", err))
		return
	}
	connection, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		jsonhttp.WriteError(writer, err)
		return
	}
	protocol := upgradeProtocol
	if request.FormValue("duplex") == "1" {
		protocol = duplexProtocol
	}
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocol) // The next read fails too.
	err = s.serveStream(s.ctx, source, s.newStream(connection, buffered.Reader, caller, "", protocol == duplexProtocol))
	s.options.Logger.Debug("a stream of deliveries has ended", "source_shard", source, "error", err)
}

// serveStream handles the messages from a voter of peerShard until ctx ends or the stream fails, and closes it.
func (s *Service) serveStream(ctx context.Context, peerShard int, opened *stream) error {
	closeSocket := func() { _ = opened.socket.Close() }
	defer closeSocket()
	defer context.AfterFunc(ctx, closeSocket)()
	var target *destination
	s.update(func() {
		target = s.getDestination(peerShard)
		target.streams = append(target.streams, opened)
		opened.announceEpoch(s.leaderEpoch)
	})
	defer s.update(func() {
		target.streams = slices.DeleteFunc(target.streams, func(other *stream) bool { return other == opened })
		s.setLeaderEpoch(target, opened, 0)
	})
	r := &receiver{service: s, target: target, stream: opened, calls: executor.NewOwnStream(), permits: make(chan struct{}, maxExecutingCount)}
	for received := new(message); ; {
		if err := opened.read(received); err != nil {
			return err
		}
		// A receipt causes refunds, so it needs the same proof as a delivery.
		if err := opened.peer.checkVoter(s.options.GetRoutes(), peerShard); err != nil {
			return err
		}
		switch {
		case received.kind == kindAnswer:
			s.update(func() { s.setLeaderEpoch(target, opened, received.leaderEpoch) })
		case received.kind == kindDelivery:
			if err := r.handleDelivery(&received.delivery); err != nil {
				return err
			}
		case received.receipt.ID == target.id:
			s.options.Clock.ObserveHybrid(time.Unix(0, received.receipt.Time))
			s.update(func() {
				if s.term != nil {
					s.term.dispatcher.HandleReceipt(received.receipt)
				}
			})
		}
	}
}

// receiver passes the deliveries of one stream to the executor, in order.
type receiver struct {
	service *Service
	target  *destination
	stream  *stream
	calls   *executor.Stream
	permits chan struct{}
}

func (r *receiver) handleDelivery(delivery *channel.Delivery) error {
	s, header := r.service, delivery.Header
	if id := (channel.ID{Source: r.target.id.Destination, Destination: r.target.id.Source}); delivery.ID != id {
		return fmt.Errorf("a delivery of channel=%s has arrived on the stream of channel=%s", delivery.ID, id)
	}
	call, err := command.NewDeliveryCall(*delivery)
	if err != nil {
		return err
	}
	if s.recordLoad(delivery.Entries); s.options.OnDelivery != nil {
		s.options.OnDelivery(delivery.Source, len(call.Keys()))
	}
	r.permits <- struct{}{}
	if !r.beginDelivery(delivery) {
		return s.ctx.Err()
	}
	defer s.tasks.Done()
	s.options.Clock.ObserveHybrid(time.Unix(0, delivery.Time))
	s.options.Executor.SubmitCall(r.calls, call, func(err error) {
		s.batcher.addCompletion(func() {
			receipt := call.GetReceipt(header, err)
			receipt.Time = s.options.Clock.ReadHybrid().UnixNano()
			r.stream.sendReceipt(&receipt)
			<-r.permits
		})
	})
	return nil
}

// beginDelivery adds a task, for which Run waits, unless the service has stopped.
func (r *receiver) beginDelivery(delivery *channel.Delivery) (isAdded bool) {
	s := r.service
	s.update(func() {
		if r.target.followStream(r.stream); s.term != nil {
			s.term.dispatcher.ObserveDelivery(delivery)
		}
		if isAdded = !s.isStopped; isAdded {
			s.tasks.Add(1)
		}
	})
	return isAdded
}

func (s *Service) recordLoad(entries channel.Entries) {
	if s.options.LoadMeter.IsMeasuring() {
		for entry := range entries.List() {
			if len(entry.To) > 0 {
				s.options.LoadMeter.RecordKeys(entry.To)
			}
		}
	}
}
