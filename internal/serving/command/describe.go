package command

// Field is a named part of a stored value.
type Field struct {
	Name  string
	Value []byte
}

// DescribeValue decodes the stored value of key for an operator: a string, an account, or
// the fields of a payment as HGETALL shows them. It returns nil for other values.
func DescribeValue(key, encoded []byte) []Field {
	value, err := decodeValue(encoded)
	if err == nil && value.kind == kindString {
		return []Field{{"string", value.payload}}
	}
	if described := new(account); err == nil && value.kind == kindAccount && described.decode(value.payload) == nil {
		return described.describe()
	}
	if err == nil && value.kind == kindPayment {
		if IsReservedKey(key) && key[len(reservedPrefix)] != reservedCopy { // Its accounts share prefixes with the payment's own key.
			key = key[reservedKeySize:]
		}
		if fields, err := decodePaymentFields(key, value); err == nil {
			return fields
		}
	}
	return nil
}
