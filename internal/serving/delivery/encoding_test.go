package delivery

import (
	"reflect"
	"testing"

	"example.com/cascade/internal/model/channel"
)

// setSample gives value, and all its parts, contents that are not zero.
func setSample(value reflect.Value) {
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString("text")
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		setSample(value.Index(0))
	case reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		setSample(element)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case reflect.Struct:
		for _, field := range value.Fields() {
			setSample(field)
		}
	default:
		value.Set(reflect.ValueOf(200).Convert(value.Type()))
	}
}

func checkEachField[Body any](t *testing.T, appendBody func([]byte, bool, *Body) []byte, getBody func(*message) Body) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Body]()) {
		var sent Body
		var received message
		setSample(reflect.ValueOf(&sent).Elem().FieldByIndex(field.Index))
		encoded := appendBody(nil, true, &sent)
		if err := received.decode(messageKind(encoded[0]), encoded[1:]); err != nil || !reflect.DeepEqual(getBody(&received), sent) {
			t.Errorf("field=%s has arrived as %+v with error=%v; a message that has it needs CBOR, or the compact encoding needs the field", field.Name, getBody(&received), err)
		}
	}
}

func TestEncodingKeepsEveryField(t *testing.T) {
	checkEachField(t, appendDelivery, func(m *message) channel.Delivery { return m.delivery })
	checkEachField(t, appendReceipt, func(m *message) channel.Receipt { return m.receipt })
}

func TestTruncatedCompactMessageIsRefused(t *testing.T) {
	for _, encoded := range [][]byte{appendDelivery(nil, true, new(channel.Delivery)), appendReceipt(nil, true, new(channel.Receipt))} {
		for size := 1; size < len(encoded); size++ {
			if new(message).decode(messageKind(encoded[0]), encoded[1:size]) == nil {
				t.Errorf("kind=%d is accepted with size=%d of %d bytes", encoded[0], size, len(encoded))
			}
		}
	}
}
