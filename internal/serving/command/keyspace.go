package command

func runDelete(e *execution, call *Call) error {
	if err := e.checkDeletable(call.keys); err != nil {
		return err
	}
	deletedCount := 0
	for _, key := range call.keys {
		value, err := e.getValue(key)
		if err != nil {
			return err
		}
		if value.kind == kindAbsent {
			continue
		}
		if err := e.deleteElements(value); err != nil {
			return err
		}
		switch e.markModified(key); {
		case value.encoding == kindTimedPayment:
			e.transaction.ExpireTimedRecord(key)
		case value.kind == kindPayment:
			e.transaction.ExpireRecord(key)
		default:
			e.transaction.Delete(key)
		}
		deletedCount++
	}
	e.writeCount(deletedCount)
	return nil
}

func runExists(e *execution, call *Call) error {
	existingCount := 0
	for _, key := range call.keys {
		value, err := e.getValue(key)
		if err != nil {
			return err
		}
		if value.kind != kindAbsent {
			existingCount++
		}
	}
	e.writeCount(existingCount)
	return nil
}

func runType(e *execution, call *Call) error {
	value, err := e.getValue(call.operands[0])
	e.reply.WriteSimpleString(value.kind.String())
	return err
}
