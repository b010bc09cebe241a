package gateway

import (
	"bytes"
	"fmt"

	"example.com/cascade/internal/model/resp"
)

// identity is what AUTH and HELLO have established for a connection.
type identity struct {
	// user is empty until the client has authenticated.
	user, password string
	version        resp.Version
}

// encodeHello returns the request that gives a new connection this identity.
func (i identity) encodeHello() []byte {
	arguments := [][]byte{[]byte("HELLO"), fmt.Append(nil, i.version)}
	if i.user != "" {
		arguments = append(arguments, []byte("AUTH"), []byte(i.user), []byte(i.password))
	}
	var request resp.Writer
	request.WriteRequest(arguments)
	return request.Buffer
}

// applyRequest returns the identity after an AUTH or HELLO, which a node has validated.
func (i identity) applyRequest(arguments [][]byte) identity {
	isAuth := func() bool { return bytes.EqualFold(arguments[0], []byte("auth")) }
	if len(arguments) == 2 && isAuth() {
		i.user, i.password = "default", string(arguments[1])
	} else if len(arguments) >= 2 && !isAuth() {
		version, _ := resp.ParseInteger(arguments[1])
		i.version, arguments = resp.Version(version), arguments[2:]
	}
	// What remains is any number of "AUTH user password" and "SETNAME name".
	for len(arguments) >= 3 {
		if isAuth() {
			i.user, i.password, arguments = string(arguments[1]), string(arguments[2]), arguments[1:]
		}
		arguments = arguments[2:]
	}
	return i
}
