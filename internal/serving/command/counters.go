package command

import (
	"bytes"
	"math"
	"math/big"

	"example.com/cascade/internal/model/resp"
)

func runIncrement(e *execution, call *Call) error { return e.addToCounter(call.operands[0], 1) }

func runDecrement(e *execution, call *Call) error { return e.addToCounter(call.operands[0], -1) }

func runIncrementBy(e *execution, call *Call) error {
	increment, err := parseInteger(call.operands[1])
	if err != nil {
		return err
	}
	return e.addToCounter(call.operands[0], increment)
}

func runDecrementBy(e *execution, call *Call) error {
	decrement, err := parseInteger(call.operands[1])
	if err != nil {
		return err
	}
	if decrement == math.MinInt64 {
		return replyError("ERR decrement would overflow")
	}
	return e.addToCounter(call.operands[0], -decrement)
}

func (e *execution) addToCounter(key []byte, increment int64) error {
	previous, _, err := e.getInteger(key)
	if err != nil {
		return err
	}
	sum, err := addIntegers(previous, increment)
	if err != nil {
		return err
	}
	e.putInteger(key, sum)
	e.reply.WriteInteger(sum)
	return nil
}

func runIncrementByFloat(e *execution, call *Call) error {
	key := call.operands[0]
	text, found, err := e.getString(key)
	if err != nil {
		return err
	}
	previous, isPreviousValid := parseOptionalExtendedFloat(text, found)
	increment, isIncrementValid := parseOptionalExtendedFloat(call.operands[1], true)
	if !isPreviousValid || !isIncrementValid {
		return errNotFloat
	}
	sum, err := e.addExtendedFloats(previous, increment)
	if err != nil {
		return err
	}
	e.putString(key, sum)
	e.reply.WriteBulk(sum)
	return nil
}

func (e *execution) getInteger(key []byte) (integer int64, found bool, err error) {
	text, found, err := e.getString(key)
	if err != nil || !found {
		return 0, false, err
	}
	integer, err = parseInteger(text)
	return integer, true, err
}

func parseInteger(text []byte) (int64, error) {
	integer, ok := resp.ParseInteger(text)
	if !ok {
		return 0, errNotInteger
	}
	return integer, nil
}

func addIntegers(left, right int64) (int64, error) {
	sum := left + right
	if (sum > left) != (right > 0) {
		return 0, errOverflow
	}
	return sum, nil
}

// Valkey increments in x87 extended precision and prints 17 decimal places,
// which is why 0.1 + 0.2 gives 0.3 there.
const (
	extendedMantissaBitCount = 64
	extendedDecimalPlaces    = 17
)

// parseOptionalExtendedFloat returns zero if found is false. It accepts only
// the range of a float64, which bounds the cost of converting to and from decimal.
func parseOptionalExtendedFloat(text []byte, found bool) (number *big.Float, ok bool) {
	number = new(big.Float).SetPrec(extendedMantissaBitCount)
	if !found {
		return number, true
	}
	rounded, ok := parseFloat(text)
	if !ok || rounded == 0 || math.IsInf(rounded, 0) {
		return number.SetFloat64(rounded), ok
	}
	return number.SetString(string(text))
}

// addExtendedFloats returns the text of the sum and reserves room to write it.
func (e *execution) addExtendedFloats(left, right *big.Float) ([]byte, error) {
	const errNotFinite replyError = "ERR increment would produce NaN or Infinity"
	if left.IsInf() || right.IsInf() {
		return nil, errNotFinite
	}
	sum := new(big.Float).Add(left, right)
	if rounded, _ := sum.Float64(); math.IsInf(rounded, 0) {
		return nil, errNotFinite
	}
	text := bytes.TrimSuffix(bytes.TrimRight(sum.Append(nil, 'f', extendedDecimalPlaces), "0"), []byte("."))
	if string(text) == "-0" {
		text = text[1:]
	}
	return text, e.reserveWriteSize(len(text))
}
