package command

import (
	"slices"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

// A wrapper has the form "NAME key parameters... command operands...". Clients
// route by its key and cannot see the wrapped keys, so the slots are compared here.

func isWrapper(spec *definition) bool {
	return spec == withGTIDSpec || spec == idempotentSpec || spec == readAfterSpec
}

// unwrap moves the wrapper from spec to wrapper and resolves the wrapped command.
func (c *Call) unwrap() error {
	if err := checkKey(c.operands[0]); err != nil {
		return err
	}
	c.wrapper = c.spec
	c.slot = hashslot.Compute(c.operands[0])
	// The shortest valid call ends with the name of the wrapped command.
	commandIndex := -c.wrapper.Arity - 2
	parameters, wrapped := c.operands[1:commandIndex], c.operands[commandIndex:]
	if err := c.resolveCommand(wrapped); err != nil {
		return err
	}
	if c.spec.Flags&c.wrapper.Flags == 0 || c.spec.Flags&(commandspec.FlagCountedKeys|commandspec.FlagSession) != 0 || isWrapper(c.spec) || c.spec == atomicSpec {
		expectedKind := "write"
		if c.wrapper.Flags == commandspec.FlagReadOnly {
			expectedKind = "read"
		}
		return newReplyError("ERR '%s' requires a plain %s command, got '%s'", c.wrapper.Name, expectedKind, c.spec.Name)
	}
	var err error
	switch c.wrapper {
	case readAfterSpec:
		if c.token, err = gtid.ParseToken(string(parameters[0])); err != nil {
			return newReplyError("ERR token '%s' is not of the form shard:epoch:sequence", truncateForError(parameters[0]))
		}
	case idempotentSpec:
		c.idempotency, err = parseIdempotencyKey(parameters[0], parameters[1], c.spec, c.operands)
	}
	return err
}

// runWithGTID replies [reply, token], or with the wrapped command's error alone.
func runWithGTID(e *execution, call *Call) error {
	e.reply.WriteArray(2)
	if err := e.runCommand(call); err != nil {
		return err
	}
	start := len(e.reply.Buffer)
	if e.writeToken(e.getLatestGTID()); !e.hasWritten {
		e.earlyTokens = append(e.earlyTokens, byteRange{start, len(e.reply.Buffer)})
	}
	return nil
}

type byteRange struct{ start, end int }

// updateEarlyTokens follows the last command of a transaction, and makes each token cover its later writes.
func (e *execution) updateEarlyTokens() {
	if !e.hasWritten || len(e.earlyTokens) == 0 {
		return
	}
	base := e.earlyTokens[0].start
	tail, copiedSize := slices.Clone(e.reply.Buffer[base:]), 0
	e.reply.Buffer = e.reply.Buffer[:base]
	for _, token := range e.earlyTokens {
		e.reply.Buffer = append(e.reply.Buffer, tail[copiedSize:token.start-base]...)
		e.writeToken(e.gtid)
		copiedSize = token.end - base
	}
	e.reply.Buffer = append(e.reply.Buffer, tail[copiedSize:]...)
}
