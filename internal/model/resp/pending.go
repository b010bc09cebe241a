package resp

import "bytes"

// IsPending reports whether the encoded reply of a payment is an array that starts with "pending".
func IsPending(reply []byte) bool {
	_, elements, _ := bytes.Cut(reply, []byte("\r\n"))
	return bytes.HasPrefix(elements, []byte("$7\r\npending\r\n"))
}
