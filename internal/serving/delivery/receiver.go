package delivery

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
)

// ServeHTTP serves a stream of deliveries, and checks its caller itself.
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
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	_ = connection.SetDeadline(time.Time{}) // The next read fails too.
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", upgradeProtocol)
	answers := make(messageQueue, maxQueuedCount)
	go writeMessages(ctx, connection, answers)
	go s.announceEpochs(ctx, answers)
	err = s.receiveDeliveries(channel.ID{Source: source, Destination: destination}, caller, &messageReader{input: buffered.Reader}, answers)
	s.options.Logger.Debug("a stream of deliveries has ended", "source_shard", source, "error", err)
}

func (s *Service) announceEpochs(ctx context.Context, answers messageQueue) {
	for ctx.Err() == nil {
		progress := s.options.Executor.Progress()
		answers.add(answer{LeaderEpoch: progress.LeaderEpoch})
		s.waitForRoleChange(ctx, progress.LeaderEpoch)
	}
}

func (s *Service) receiveDeliveries(id channel.ID, caller peerIdentity, reader *messageReader, answers messageQueue) error {
	stream, permits := executor.NewOwnStream(), make(chan struct{}, maxQueuedCount/2)
	for {
		var delivery channel.Delivery
		if err := reader.read(&delivery); err != nil {
			return err
		}
		if delivery.ID != id {
			return fmt.Errorf("a delivery of channel=%s has arrived on the stream of channel=%s", delivery.ID, id)
		}
		call, err := command.NewDeliveryCall(delivery)
		if err := cmp.Or(caller.checkVoter(s.options.GetRoutes(), id.Source), err); err != nil {
			return err
		}
		s.recordLoad(delivery.Entries)
		permits <- struct{}{}
		if !s.beginDelivery(&delivery) {
			return s.ctx.Err()
		}
		s.options.Clock.ObserveHybrid(time.Unix(0, delivery.Time))
		s.options.Executor.SubmitCall(stream, call, func(err error) {
			receipt := call.GetReceipt(delivery.Header, err)
			receipt.Time = s.options.Clock.ReadHybrid().UnixNano()
			answers.add(answer{Receipt: &receipt})
			<-permits
		})
		s.tasks.Done()
	}
}

// beginDelivery adds a task, for which Run waits, unless the service has stopped.
func (s *Service) beginDelivery(delivery *channel.Delivery) (isAdded bool) {
	s.update(func() {
		if s.term != nil {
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
