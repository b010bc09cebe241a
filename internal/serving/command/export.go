package command

import (
	"bytes"
	"cmp"
	"strconv"

	"example.com/cascade/internal/model/resp"
)

// exportPageSize keeps a page of the largest payments within MaxReplySize.
const exportPageSize = 400

// runExport answers CASCADE.EXPORT key cursor with one page of the stored balances and paid or pending payments, those of foreign slots included:
//
//	[cursor, [[key, currency, balance, floor, frozen], ...], [[key, from, to, amount, time, memo, status, sequence], ...]]
func runExport(e *execution, call *Call) error {
	cursor, err := parseScanCursor(call.operands[1])
	if err != nil {
		return err
	}
	var keys, values [][]byte
	if cursor, err = e.scanKeys(cursor, exportPageSize, func(key, encoded []byte) {
		value, err := decodeValue(encoded)
		_, isInteger := resp.ParseInteger(value.payload)
		if err == nil && !IsReservedKey(key) && (value.kind == kindAccount || value.kind == kindPayment || value.kind == kindString && isInteger) {
			keys, values = append(keys, bytes.Clone(key)), append(values, bytes.Clone(encoded))
		}
	}); err != nil {
		return err
	}
	var balances, payments scanPage
	for index := 0; index < len(keys) && err == nil; index++ {
		if value, _ := decodeValue(values[index]); value.kind == kindPayment {
			err = e.addExportedPayment(&payments, keys[index], value)
		} else {
			err = e.addExportedBalance(&balances, keys[index], value)
		}
	}
	e.reply.WriteArray(3)
	e.reply.WriteBulk(strconv.AppendUint(nil, cursor, 10))
	for _, page := range []*scanPage{&balances, &payments} {
		e.reply.WriteArray(page.itemCount)
		e.reply.Buffer = append(e.reply.Buffer, page.items.Buffer...)
	}
	return err
}

func (e *execution) addExportedBalance(page *scanPage, key []byte, value storedValue) error {
	exported, _, err := decodeBalance(value, &e.payer)
	settings := cmp.Or(exported.account, new(account)).listSettings()
	page.items.WriteRequest([][]byte{key, settings[0].Value, formatInteger(exported.amount), settings[1].Value, settings[2].Value})
	page.itemCount++
	return err
}

func (e *execution) addExportedPayment(page *scanPage, key []byte, value storedValue) error {
	record, terms, err := e.readPresentPayment(key, value)
	if err == nil && (record.status == paymentOK || record.status == paymentSent) {
		page.items.WriteRequest([][]byte{
			key, terms.from, terms.to, formatInteger(terms.amount), formatInteger(record.timeMs), terms.memo, []byte(record.status.String()), formatInteger(int64(record.gtid.Sequence)),
		})
		page.itemCount++
	}
	return err
}

func formatInteger(integer int64) []byte { return strconv.AppendInt(nil, integer, 10) }
