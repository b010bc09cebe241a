package nodeapi

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/protocol"
)

// Switchover follows one SwitchoverRequest on the primary that has accepted it.
type Switchover struct {
	request SwitchoverRequest
	target  string
	before  shard.Progress
}

// StartSwitchover passes request to replica, whose last published state is progress.
func StartSwitchover(replica *protocol.Replica, progress shard.Progress, request SwitchoverRequest) (Switchover, error) {
	if request.Epoch != 0 && request.Epoch != progress.PrimaryEpoch {
		return Switchover{}, fmt.Errorf("%w: epoch=%d was to be ended, but the primary's is epoch=%d", protocol.ErrSwitchoverRefused, request.Epoch, progress.PrimaryEpoch)
	}
	target, err := replica.StartSwitchover(request.Target)
	return Switchover{request, target, progress}, err
}

// IsDone reports whether a successor is known, or the switchover can no longer take effect.
func (s Switchover) IsDone(replica *protocol.Replica, after shard.Progress) bool {
	// A cancellation counts once its epoch has committed.
	return after.PrimaryEpoch > s.before.PrimaryEpoch && (after.Primary != s.before.Primary || after.ConfirmedRound > 0) ||
		after.LeaderEpoch == s.before.LeaderEpoch && !replica.IsCoordinating()
}

// GetResult returns the answer to the request. waitErr is nil if IsDone is true for after, and otherwise says why the wait has ended.
func (s Switchover) GetResult(after shard.Progress, waitErr error) (result SwitchoverResult, err error) {
	switch {
	case waitErr != nil:
		err = fmt.Errorf("switchover to target=%s has no known result yet: %w", s.target, waitErr)
	case after.Primary == s.before.Primary:
		err = fmt.Errorf("target=%s did not take over; the primary has canceled the switchover, and keeps serving", s.target)
	case s.request.Target != "" && after.Primary != s.target:
		err = fmt.Errorf("target=%s failed during the switchover; primary=%s leads epoch=%d", s.target, after.Primary, after.PrimaryEpoch)
	}
	return SwitchoverResult{Primary: after.Primary, Epoch: after.PrimaryEpoch}, err
}

// EncodeSwitchoverResult gives a node's answer the status code with which the controller gets it.
func EncodeSwitchoverResult(result SwitchoverResult, err error) (SwitchoverResult, error) {
	if errors.Is(err, protocol.ErrSwitchoverRefused) {
		return result, jsonhttp.Errorf(http.StatusPreconditionFailed, "%v", err)
	}
	return markRefusal(result, err)
}

// IsSwitchoverUnstarted reports whether err, from Client.Switchover, means that the primary has held no request.
func IsSwitchoverUnstarted(err error) bool {
	response, isResponse := errors.AsType[*jsonhttp.Error](err)
	return isResponse && (response.StatusCode == http.StatusPreconditionFailed ||
		strings.HasPrefix(response.Message, "switchover refused")) // A node of release 0.4.0, during its upgrade.
}
