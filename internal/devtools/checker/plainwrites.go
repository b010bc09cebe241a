package checker

import (
	"errors"

	"github.com/gomodule/redigo/redis"
)

// A plain write is sent once, and increments a field of its own. Its reply
// and that field both show whether anything has repeated it.

// selectPlainCommand chooses HINCRBY, or HSETNX if the account's role forbids that.
// A repetition of HSETNX shows only in its reply.
func (w *workload) selectPlainCommand(connection redis.Conn) error {
	w.plainCommand = "HINCRBY"
	_, err := connection.Do(w.plainCommand, w.formatKey(plainSpace, 0), "probe", 1)
	if errorReply, _ := errors.AsType[redis.Error](err); parseErrorCode(errorReply) == "NOPERM" {
		w.plainCommand = "HSETNX"
		return nil
	}
	return err
}

// encodePlainWrite makes every second plain write a transaction on two keys.
func (w *workload) encodePlainWrite(index int) []request {
	encodeWrite := func(key int) request { return request{w.plainCommand, []any{w.formatKey(plainSpace, key), index, 1}} }
	if index%2 == 0 {
		return []request{encodeWrite(0)}
	}
	return wrapInTransaction(encodeWrite(0), encodeWrite(1))
}

func (c *checker) checkPlainWrites() {
	for _, write := range c.operations {
		if write.Kind != KindPlainWrite {
			continue
		}
		switch count := c.record.PlainWriteCounts[write.PlainWrite]; {
		case write.Outcome == OutcomeRefused && count != 0:
			c.addViolation(PromiseRefusal, "%s got error=%s, but has execution_count=%d", write, write.Error, count)
		case count > 1 || write.isAnswered() && (count != 1 || write.Value != 1):
			c.addViolation(PromiseOnce, "%s returned value=%d, and has execution_count=%d", write, write.Value, count)
		}
	}
}
