package command

import (
	"bytes"

	"example.com/cascade/internal/base/bulk"
	"example.com/cascade/internal/model/commandspec"
)

func runGet(e *execution, call *Call) error {
	text, found, err := e.readText(call.operands[0])
	e.writeOptionalBulk(text, found)
	return err
}

func runStringLength(e *execution, call *Call) error {
	text, _, err := e.readText(call.operands[0])
	e.writeCount(len(text))
	return err
}

func runMultiGet(e *execution, call *Call) error {
	e.reply.WriteArray(len(call.keys))
	for _, key := range call.keys {
		value, err := e.getValue(key)
		if err != nil {
			return err
		}
		e.writeOptionalBulk(value.getText())
		if err := e.checkReplySize(); err != nil {
			return err
		}
	}
	return nil
}

type setCondition uint8

const (
	setAlways setCondition = iota
	setIfAbsent
	setIfPresent
	setIfEqual
)

type setOptions struct {
	condition       setCondition
	comparison      []byte
	returnsPrevious bool
}

func parseSetOptions(arguments [][]byte) (setOptions, error) {
	var options setOptions
	for index := 0; index < len(arguments); index++ {
		option, condition := arguments[index], options.condition
		switch {
		case commandspec.IsKeyword(option, "nx") && (condition == setAlways || condition == setIfAbsent):
			options.condition = setIfAbsent
		case commandspec.IsKeyword(option, "xx") && (condition == setAlways || condition == setIfPresent):
			options.condition = setIfPresent
		case commandspec.IsKeyword(option, "ifeq") && condition == setAlways && index+1 < len(arguments):
			index++
			options.condition, options.comparison = setIfEqual, arguments[index]
		case commandspec.IsKeyword(option, "get"):
			options.returnsPrevious = true
		case commandspec.IsKeyword(option, "ex"), commandspec.IsKeyword(option, "px"), commandspec.IsKeyword(option, "exat"),
			commandspec.IsKeyword(option, "pxat"), commandspec.IsKeyword(option, "keepttl"):
			return options, newUnsupportedOptionError(option, reasonNoExpiry)
		default:
			return options, errSyntax
		}
	}
	return options, nil
}

func (o setOptions) isSatisfied(previous storedValue) bool {
	switch o.condition {
	case setIfAbsent:
		return previous.kind == kindAbsent
	case setIfPresent:
		return previous.kind != kindAbsent
	case setIfEqual:
		text, isText := previous.getText()
		return isText && bytes.Equal(text, o.comparison)
	default:
		return true
	}
}

// setString writes the previous value to the reply if options ask for it, and nothing else.
func (e *execution) setString(key, text []byte, options setOptions) (isSet bool, err error) {
	previous, err := e.getValue(key)
	if err != nil {
		return false, err
	}
	requiresString := options.returnsPrevious || options.condition == setIfEqual
	previousText, isText := previous.getText()
	if requiresString && !isText && previous.kind != kindAbsent {
		return false, errWrongType
	}
	if options.returnsPrevious {
		e.writeOptionalBulk(previousText, isText)
	}
	if !options.isSatisfied(previous) {
		return false, nil
	}
	if err := e.checkReplaceable(previous); err != nil {
		return false, err
	}
	return true, e.replaceValue(key, previous, text)
}

func (e *execution) checkReplaceable(previous storedValue) error {
	switch {
	case previous.kind == kindPayment:
		return errImmutable
	case previous.kind == kindAccount:
		return errAccountImmutable
	case previous.kind == kindAbsent || !e.isRestricted:
		return nil
	case e.hasRequestID:
		return errReplaceForbidden
	default:
		return errRecreateForbidden
	}
}

func (e *execution) replaceValue(key []byte, previous storedValue, text []byte) error {
	if err := e.deleteElements(previous); err != nil {
		return err
	}
	e.putString(key, text)
	return nil
}

func runSet(e *execution, call *Call) error {
	options, err := parseSetOptions(call.operands[2:])
	if err != nil {
		return err
	}
	isSet, err := e.setString(call.operands[0], call.operands[1], options)
	switch {
	case options.returnsPrevious:
	case isSet:
		e.writeOK()
	default:
		e.reply.WriteNull()
	}
	return err
}

func runSetIfAbsent(e *execution, call *Call) error {
	isSet, err := e.setString(call.operands[0], call.operands[1], setOptions{condition: setIfAbsent})
	e.writeBoolean(isSet)
	return err
}

func runGetSet(e *execution, call *Call) error {
	_, err := e.setString(call.operands[0], call.operands[1], setOptions{returnsPrevious: true})
	return err
}

func runGetDelete(e *execution, call *Call) error {
	text, found, err := e.getString(call.operands[0])
	if err != nil {
		return err
	}
	e.writeOptionalBulk(text, found)
	if found {
		e.deleteKey(call.operands[0])
	}
	return nil
}

func runAppend(e *execution, call *Call) error {
	key, suffix := call.operands[0], call.operands[1]
	text, _, err := e.getString(key)
	if err != nil {
		return err
	}
	size := len(text) + len(suffix)
	if size > MaxStringSize {
		return newReplyError("ERR string_size=%d exceeds the limit of %d bytes", size, MaxStringSize)
	}
	if err := e.reserveWriteSize(len(text)); err != nil {
		return err
	}
	e.putValue(key, bulk.Append(bulk.Append(e.startValue(kindString), text), suffix))
	e.writeCount(size)
	return nil
}

func runMultiSet(e *execution, call *Call) error {
	_, err := e.setStrings(call, setAlways)
	e.writeOK()
	return err
}

func runMultiSetIfAbsent(e *execution, call *Call) error {
	isSet, err := e.setStrings(call, setIfAbsent)
	e.writeBoolean(isSet)
	return err
}

// setStrings sets all the key and value pairs in the operands, or none.
func (e *execution) setStrings(call *Call, condition setCondition) (isSet bool, err error) {
	if len(call.operands)%2 != 0 {
		return false, newArityError(call.spec.Name)
	}
	for _, key := range call.keys {
		previous, err := e.getValue(key)
		if err != nil || !(setOptions{condition: condition}).isSatisfied(previous) {
			return false, err
		}
		if err := e.checkReplaceable(previous); err != nil {
			return false, err
		}
	}
	for index, key := range call.keys {
		previous, err := e.getValue(key)
		if err != nil {
			return false, err
		}
		if err := e.replaceValue(key, previous, call.operands[2*index+1]); err != nil {
			return false, err
		}
	}
	return true, nil
}
