package checker

import (
	"errors"

	"github.com/gomodule/redigo/redis"
)

// A plain write is sent once, and increments a field of its own. Its reply
// and that field both show whether anything has repeated it.

// probeRole finds whether the account has the payments role.
func (w *workload) probeRole(connection redis.Conn) error {
	_, err := connection.Do("HINCRBY", w.formatKey(plainSpace, 0), "probe", 1)
	errorReply, _ := errors.AsType[redis.Error](err)
	if w.isRestricted = parseErrorCode(errorReply) == "NOPERM"; w.isRestricted {
		return nil
	}
	return err
}

// encodePlainWrite makes every second plain write a transaction on two keys. The payments role needs
// ATOMIC, or before that exists HSETNX, whose repetition shows only in its reply.
func (w *workload) encodePlainWrite(operation *Operation) []request {
	name := "HINCRBY"
	if w.isRestricted && !operation.isAtomic {
		name = "HSETNX"
	}
	var writes []request
	for key := range 1 + operation.PlainWrite%2 {
		writes = append(writes, request{name, []any{w.formatKey(plainSpace, key), operation.PlainWrite, 1}})
	}
	if len(writes) == 1 && !operation.isAtomic {
		return writes
	}
	return w.encodeNewTransaction(operation, nil, writes...)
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
