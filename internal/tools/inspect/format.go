package inspect

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

// escape returns user bytes as printable ASCII with Go's escapes. It loses
// nothing, and keeps control sequences away from the operator's terminal.
func escape(data []byte) string {
	quoted := strconv.QuoteToASCII(string(data))
	return quoted[1 : len(quoted)-1]
}

// String returns one line for the transaction, and an indented one for each write.
func (t Transaction) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s %s %s", t.Source, t.GTID, t.Time.Format("2006-01-02T15:04:05.000000000Z"), t.Kind)
	if len(t.Primary) > 0 {
		fmt.Fprintf(&text, ` "%s"`, escape(t.Primary))
	}
	for _, write := range t.Writes {
		fmt.Fprintf(&text, "\n  %s \"%s\"", write.Kind, escape(write.Key))
		for _, field := range describeValue(write) {
			fmt.Fprintf(&text, ` %s="%s"`, field.Name, escape(field.Value))
		}
	}
	return text.String()
}

// MarshalJSON implements json.Marshaler. Keys and values are escaped as in String.
func (t Transaction) MarshalJSON() ([]byte, error) {
	writes := make([]map[string]string, len(t.Writes))
	for index, write := range t.Writes {
		writes[index] = map[string]string{"operation": write.Kind.String(), "key": escape(write.Key)}
		for _, field := range describeValue(write) {
			writes[index][field.Name] = escape(field.Value)
		}
	}
	return json.Marshal(struct {
		Source  Source              `json:"source"`
		GTID    string              `json:"gtid"`
		Time    time.Time           `json:"time"`
		Kind    string              `json:"kind"`
		Primary string              `json:"primary,omitempty"`
		Writes  []map[string]string `json:"writes"`
	}{t.Source, t.GTID.String(), t.Time, t.Kind, escape(t.Primary), writes})
}

// describeValue decodes strings and payments, and leaves other values as stored.
func describeValue(write writeset.Write) []command.Field {
	switch write.Kind {
	case writeset.Delete, writeset.DeleteElement:
		return nil
	case writeset.DeleteElementRange:
		return []command.Field{{Name: "end", Value: write.Value}}
	case writeset.Put, writeset.PutRecord, writeset.PutTimedRecord:
		if fields := command.DescribeValue(write.Key, write.Value); fields != nil {
			return fields
		}
	}
	return []command.Field{{Name: "raw", Value: write.Value}}
}

// String returns the summary as a few lines.
func (s Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "node %q, shard %d of cluster %q\n", s.NodeID, s.Shard, s.ClusterID)
	fmt.Fprintf(&text, "incarnation %q, boot %d, promised epoch %d\n", s.State.Incarnation, s.State.BootCounter, s.State.PromisedEpoch)
	fmt.Fprintf(&text, "gtid set %q, retained after sequence %d in %d bytes", s.History, s.Base, s.LogSize)
	if s.Damaged {
		text.WriteString("\nDAMAGED: a synced frame fails validation, and the log ends before it")
	}
	if s.State.Errant {
		text.WriteString("\nERRANT: the log has transactions outside the shard's history, and the node awaits a snapshot")
	}
	for _, path := range s.ErrantLogs {
		fmt.Fprintf(&text, "\nerrant log kept in %q", path)
	}
	if s.History.HasRecoveryAfter(0) {
		fmt.Fprintf(&text, "\none node may hold only some of the transactions that a recovery lost; `cascade inspect --shard %d` lists them all", s.Shard)
	}
	return text.String()
}
