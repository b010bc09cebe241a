package faulttest

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster/devtest"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

const pollInterval = 10 * time.Millisecond

// Primary is a node that acknowledged a write.
type Primary struct {
	ID, Zone string
	Epoch    gtid.Epoch
	// Followers lists the other voters. Any in the same zone come last.
	Followers []string
}

// WaitForPrimary returns the node that acknowledges a write sent after the call, within RecoveryTimeout.
func (r *Run) WaitForPrimary() Primary {
	r.t.Helper()
	return r.WaitForSuccessor(Primary{})
}

// WaitForSuccessor is WaitForPrimary for an epoch after old's.
func (r *Run) WaitForSuccessor(old Primary) Primary {
	r.t.Helper()
	write, err := r.WaitForOperation(r.NewContext(RecoveryTimeout), func(operation checker.Operation) bool {
		return operation.IsAcknowledgement() && operation.Route == checker.RouteDirect && operation.GTID.Epoch > old.Epoch
	})
	if err != nil {
		r.t.Fatalf("no write was acknowledged after epoch=%d: %v", old.Epoch, err)
	}
	primary := Primary{ID: write.Node, Zone: r.GetNode(write.Node).Zone, Epoch: write.GTID.Epoch}
	var sameZone []string
	for _, node := range r.ListNodes() {
		switch {
		case node.Role != shard.RoleVoter || node.ID == primary.ID:
		case node.Zone == primary.Zone:
			sameZone = append(sameZone, node.ID)
		default:
			primary.Followers = append(primary.Followers, node.ID)
		}
	}
	primary.Followers = append(primary.Followers, sameZone...)
	return primary
}

// WaitForOutcome waits until a node answers a new operation of kind with outcome.
func (r *Run) WaitForOutcome(id string, kind checker.Kind, outcome checker.Outcome) checker.Operation {
	r.t.Helper()
	operation, err := r.WaitForOperation(r.NewContext(convergenceTimeout), func(operation checker.Operation) bool {
		return operation.Node == id && operation.Kind == kind && operation.Outcome == outcome
	})
	if err != nil {
		r.t.Fatalf("node=%s gave no outcome=%s for kind=%s: %v", id, outcome, kind, err)
	}
	return operation
}

// WaitUntil polls isTrue. description completes "waiting until ...".
func (r *Run) WaitUntil(description string, isTrue func() bool) {
	r.t.Helper()
	for ctx := r.NewContext(convergenceTimeout); !isTrue(); {
		if !wakeup.Sleep(ctx, pollInterval) {
			r.t.Fatalf("timeout=%v while waiting until %s", convergenceTimeout, description)
		}
	}
}

// WaitForAckSetSize waits until the primary has committed an ack set of memberCount members.
func (r *Run) WaitForAckSetSize(memberCount int) {
	r.t.Helper()
	r.WaitUntil(fmt.Sprintf("the ack set has member_count=%d", memberCount), func() bool {
		membership := r.GetStatus(r.WaitForPrimary().ID).Membership
		return len(membership.Current.AckSet) == memberCount && len(membership.Previous) == 0
	})
}

// GetStatus returns a running node's own status. It waits for a node that is starting.
func (r *Run) GetStatus(id string) (status nodeapi.NodeStatus) {
	r.t.Helper()
	r.WaitUntil(id+" reports its status", func() bool {
		var err error
		status, err = r.NodeAPI.GetStatus(r.NewContext(RecoveryTimeout), r.GetNode(id).Admin.Address)
		return err == nil
	})
	return status
}

// SelectOperations returns the finished operations that isSelected accepts.
func (r *Run) SelectOperations(isSelected func(checker.Operation) bool) (selected []checker.Operation) {
	for _, operation := range r.ListOperations() {
		if isSelected(operation) {
			selected = append(selected, operation)
		}
	}
	return selected
}

// ExpectNoAcknowledgement runs during, and fails the test if a write that is sent
// meanwhile to one of ids, or to any node if there are none, succeeds meanwhile.
func (r *Run) ExpectNoAcknowledgement(during func(), ids ...string) {
	r.t.Helper()
	start := r.Elapsed()
	during()
	writes := r.SelectOperations(func(operation checker.Operation) bool {
		return operation.Start > start && operation.IsAcknowledgement() && (len(ids) == 0 || slices.Contains(ids, operation.Node))
	})
	if len(writes) > 0 {
		r.t.Errorf("expected no acknowledgement after %v, but write_count=%d succeeded, first %s", start, len(writes), &writes[0])
	}
}

// ExpectOutage holds faults under which the rule cannot be met, and expects no write to succeed.
func (r *Run) ExpectOutage(duration time.Duration) {
	r.t.Helper()
	r.MarkOutage(func() { r.ExpectNoAcknowledgement(func() { r.HoldFaults(duration) }) })
}

// ExpectSamePrimary fails the test unless expected still acknowledges writes in its epoch.
func (r *Run) ExpectSamePrimary(expected Primary) {
	r.t.Helper()
	if actual := r.WaitForPrimary(); actual.Epoch != expected.Epoch {
		r.t.Errorf("primary=%s leads epoch=%d; expected primary=%s to keep epoch=%d", actual.ID, actual.Epoch, expected.ID, expected.Epoch)
	}
}

// ExpectSnapshots fails the test unless each of ids has been rebuilt once, and no other node.
func (r *Run) ExpectSnapshots(ids ...string) {
	r.t.Helper()
	for _, node := range r.ListNodes() {
		expected := 0
		if slices.Contains(ids, node.ID) {
			expected = 1
		}
		if actual := len(r.SearchLog(node.ID, "snapshot received")); actual != expected {
			r.t.Errorf("node=%s has snapshot_count=%d, expected %d", node.ID, actual, expected)
		}
	}
}

// SearchLog returns the lines that contain text in the output of all starts of a process.
func (r *Run) SearchLog(id, text string) []string {
	r.t.Helper()
	process, err := r.GetProcess(id)
	r.Require(err)
	contents, err := os.ReadFile(process.LogPath)
	r.Require(err)
	return slices.DeleteFunc(strings.Split(string(contents), "\n"), func(line string) bool { return !strings.Contains(line, text) })
}

// SearchEvents is SearchLog for the events of one kind.
func (r *Run) SearchEvents(id string, kind shard.EventKind) []string {
	r.t.Helper()
	return r.SearchLog(id, "msg="+string(kind))
}

// RunCommand runs the cascade binary, which must succeed, and returns its standard output.
func (r *Run) RunCommand(arguments ...string) string {
	r.t.Helper()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(r.NewContext(convergenceTimeout), devtest.BuildBinary(r.t), arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		r.t.Fatalf("cascade %v: %v\n%s", arguments, err, cmp.Or(errorOutput.String(), string(output)))
	}
	return string(output)
}

// Inspect returns what `cascade inspect` prints for the given sources of a node.
func (r *Run) Inspect(id, sources string, flags ...string) string {
	r.t.Helper()
	return r.RunCommand(append([]string{"inspect", "--dir", r.Directory, id, "--source", sources}, flags...)...)
}

// Connect returns a connection to a node that is not recorded, and that the node does not forward.
func (r *Run) Connect(id string) redis.Conn {
	r.t.Helper()
	connection, err := redis.Dial("tcp", r.GetNode(id).Client.Address, redis.DialReadTimeout(convergenceTimeout))
	r.Require(err)
	r.t.Cleanup(func() { _ = connection.Close() })
	return checker.DisableForwarding(connection)
}

// SendToPrimary sends a command that is safe to repeat until a primary gives a result.
func (r *Run) SendToPrimary(command string, arguments ...any) (reply any) {
	r.t.Helper()
	if command == "SET" || command == "MSET" { // The payments role refuses their repetition.
		pair := r.SendToPrimary("IDEMPOTENT", append([]any{arguments[0], time.Now().UnixMilli(), rand.Text(), command}, arguments...)...)
		return pair.([]any)[0]
	}
	r.WaitUntil("the primary executes "+command, func() bool {
		var err error
		reply, err = r.Connect(r.WaitForPrimary().ID).Do(command, arguments...)
		return err == nil
	})
	return reply
}
