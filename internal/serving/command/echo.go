package command

func runPing(e *execution, call *Call) error {
	switch len(call.operands) {
	case 0:
		e.reply.WriteSimpleString("PONG")
		return nil
	case 1:
		return runEcho(e, call)
	default:
		return newArityError(call.spec.Name)
	}
}

func runEcho(e *execution, call *Call) error {
	e.reply.WriteBulk(call.operands[0])
	return nil
}
