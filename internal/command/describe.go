package command

// Field is a named part of a stored value.
type Field struct {
	Name  string
	Value []byte
}

// DescribeValue decodes the stored value of key for an operator: a string, or
// the fields of a payment as HGETALL shows them. It returns nil for other values.
func DescribeValue(key, encoded []byte) (fields []Field) {
	value, err := decodeValue(encoded)
	if err == nil && value.kind == kindString {
		return []Field{{"string", value.payload}}
	}
	if err != nil || value.kind != kindPayment {
		return nil
	}
	paymentFields, err := decodePaymentFields(key, value.payload)
	if err != nil {
		return nil
	}
	for _, field := range paymentFields {
		fields = append(fields, Field{field.name, field.value})
	}
	return fields
}
