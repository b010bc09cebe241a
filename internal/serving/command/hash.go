package command

import (
	"cmp"
	"slices"
	"strconv"

	"example.com/cascade/internal/model/resp"
)

// hashView gives read commands one view of a stored hash and of a payment record.
type hashView struct {
	*collection
	paymentFields []Field
}

func (e *execution) openHash(key []byte) (hashView, error) {
	value, err := e.getValue(key)
	if err != nil {
		return hashView{}, err
	}
	if value.kind == kindPayment {
		fields, err := e.readPaymentFields(key, value)
		return hashView{collection: &collection{count: int64(len(fields))}, paymentFields: fields}, err
	}
	c, err := openCollection(key, value, kindHash)
	return hashView{collection: c}, err
}

func (e *execution) openHashForWrite(key []byte) (*collection, error) {
	hash, err := e.openHash(key)
	if err == nil && hash.paymentFields != nil {
		err = errImmutable
	}
	return hash.collection, err
}

func (e *execution) getField(hash hashView, name []byte) (value []byte, found bool, err error) {
	if hash.paymentFields == nil {
		return e.getMember(hash.collection, name)
	}
	for _, field := range hash.paymentFields {
		if field.Name == string(name) {
			return field.Value, true, nil
		}
	}
	return nil, false, nil
}

// getRequestedField reads the field of a call with the operands "key field".
func (e *execution) getRequestedField(call *Call) (value []byte, found bool, err error) {
	hash, err := e.openHash(call.operands[0])
	if err != nil {
		return nil, false, err
	}
	return e.getField(hash, call.operands[1])
}

func (e *execution) iterateFields(hash hashView, visit func(name, value []byte)) error {
	if hash.paymentFields != nil {
		for _, field := range hash.paymentFields {
			visit([]byte(field.Name), field.Value)
		}
		return nil
	}
	return e.iterateMembers(hash.collection, 0, func(_ uint64, name, value []byte) bool {
		visit(name, value)
		return true
	})
}

func runHashGet(e *execution, call *Call) error {
	value, found, err := e.getRequestedField(call)
	e.writeOptionalBulk(value, found)
	return err
}

func runHashExists(e *execution, call *Call) error {
	_, found, err := e.getRequestedField(call)
	e.writeBoolean(found)
	return err
}

func runHashStringLength(e *execution, call *Call) error {
	value, _, err := e.getRequestedField(call)
	e.writeCount(len(value))
	return err
}

func runHashMultiGet(e *execution, call *Call) error {
	hash, err := e.openHash(call.operands[0])
	if err != nil {
		return err
	}
	e.reply.WriteArray(len(call.operands) - 1)
	for _, name := range call.operands[1:] {
		value, found, err := e.getField(hash, name)
		if err != nil {
			return err
		}
		e.writeOptionalBulk(value, found)
		if err := e.checkReplySize(); err != nil {
			return err
		}
	}
	return nil
}

func runHashLength(e *execution, call *Call) error {
	hash, err := e.openHash(call.operands[0])
	if err != nil {
		return err
	}
	e.reply.WriteInteger(hash.count)
	return nil
}

func runHashGetAll(e *execution, call *Call) error {
	return e.writeFields(call.operands[0], e.reply.WriteMap, func(name, value []byte) {
		e.reply.WriteBulk(name)
		e.reply.WriteBulk(value)
	})
}

func runHashKeys(e *execution, call *Call) error {
	return e.writeFields(call.operands[0], e.reply.WriteArray, func(name, _ []byte) { e.reply.WriteBulk(name) })
}

func runHashValues(e *execution, call *Call) error {
	return e.writeFields(call.operands[0], e.reply.WriteArray, func(_, value []byte) { e.reply.WriteBulk(value) })
}

func (e *execution) writeFields(key []byte, writeHeader func(count int), writeField func(name, value []byte)) error {
	hash, err := e.openHash(key)
	if err != nil {
		return err
	}
	if hash.count > MaxVisitedElementCount {
		return errTooManyElements
	}
	headerStart := len(e.reply.Buffer)
	writeHeader(int(hash.count))
	headerEnd, fieldCount := len(e.reply.Buffer), 0
	err = e.iterateFields(hash, func(name, value []byte) {
		fieldCount++
		writeField(name, value)
	})
	if err == nil && int64(fieldCount) != hash.count { // See CheckCollection.
		fields := slices.Clone(e.reply.Buffer[headerEnd:])
		e.reply.Buffer = e.reply.Buffer[:headerStart]
		writeHeader(fieldCount)
		e.reply.Buffer = append(e.reply.Buffer, fields...)
	}
	return err
}

func runHashScan(e *execution, call *Call) error {
	options, err := parseScanOptions(call.operands[1:], "novalues")
	if err != nil {
		return err
	}
	hash, err := e.openHash(call.operands[0])
	if err != nil {
		return err
	}
	if hash.paymentFields == nil {
		return e.scanCollection(hash.collection, options, func(value []byte) []byte { return value })
	}
	page := e.newScanPage(options)
	err = e.iterateFields(hash, page.addMember)
	return cmp.Or(err, e.writeScanPage(0, &page))
}

func runHashSet(e *execution, call *Call) error {
	addedCount, err := e.setFields(call)
	e.reply.WriteInteger(addedCount)
	return err
}

func runHashMultiSet(e *execution, call *Call) error {
	_, err := e.setFields(call)
	e.writeOK()
	return err
}

func (e *execution) setFields(call *Call) (addedCount int64, err error) {
	pairs := call.operands[1:]
	if len(pairs)%2 != 0 {
		return 0, newArityError(call.spec.Name)
	}
	for pair := range slices.Chunk(pairs, 2) {
		if err := checkMemberSize(pair[0]); err != nil {
			return 0, err
		}
	}
	hash, err := e.openHashForWrite(call.operands[0])
	if err != nil {
		return 0, err
	}
	for pair := range slices.Chunk(pairs, 2) {
		_, exists, err := e.getMember(hash, pair[0])
		if err != nil {
			return 0, err
		}
		e.putMember(hash, pair[0], pair[1], exists)
	}
	return hash.count - hash.storedCount, e.saveCollection(hash)
}

// updateField runs a call with the operands "key field ...". update writes the
// reply and returns the new value, or nil to leave the field unchanged.
func (e *execution) updateField(call *Call, update func(previous []byte, exists bool) ([]byte, error)) error {
	name := call.operands[1]
	if err := checkMemberSize(name); err != nil {
		return err
	}
	hash, err := e.openHashForWrite(call.operands[0])
	if err != nil {
		return err
	}
	previous, exists, err := e.getMember(hash, name)
	if err != nil {
		return err
	}
	value, err := update(previous, exists)
	if err != nil || value == nil {
		return err
	}
	e.putMember(hash, name, value, exists)
	return e.saveCollection(hash)
}

func runHashSetIfAbsent(e *execution, call *Call) error {
	return e.updateField(call, func(_ []byte, exists bool) ([]byte, error) {
		e.writeBoolean(!exists)
		if exists {
			return nil, nil
		}
		return append(e.writeBuffer[:0], call.operands[2]...), nil // Not nil, even for an empty value.
	})
}

func runHashIncrementBy(e *execution, call *Call) error {
	increment, err := parseInteger(call.operands[2])
	if err != nil {
		return err
	}
	return e.updateField(call, func(text []byte, exists bool) ([]byte, error) {
		previous, ok := resp.ParseInteger(text)
		if exists && !ok {
			return nil, replyError("ERR hash value is not an integer")
		}
		sum, err := addIntegers(previous, increment)
		e.reply.WriteInteger(sum)
		return strconv.AppendInt(e.writeBuffer[:0], sum, 10), err
	})
}

func runHashIncrementByFloat(e *execution, call *Call) error {
	increment, ok := parseOptionalExtendedFloat(call.operands[2], true)
	if !ok {
		return errNotFloat
	}
	if increment.IsInf() {
		return replyError("ERR value is NaN or Infinity")
	}
	return e.updateField(call, func(text []byte, exists bool) ([]byte, error) {
		previous, ok := parseOptionalExtendedFloat(text, exists)
		if !ok {
			return nil, replyError("ERR hash value is not a float")
		}
		sum, err := e.addExtendedFloats(previous, increment)
		e.reply.WriteBulk(sum)
		return sum, err
	})
}

func runHashDelete(e *execution, call *Call) error {
	hash, err := e.openHashForWrite(call.operands[0])
	if err != nil {
		return err
	}
	return e.removeMembers(hash, call.operands[1:])
}
