package server

import (
	"fmt"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
)

func writeOK(replies *resp.Writer) { replies.WriteSimpleString("OK") }

func writeErrorf(replies *resp.Writer, format string, values ...any) {
	replies.WriteError(errorcode.Generic.Sprintf(format, values...))
}

func writeSubcommandError(replies *resp.Writer, name string, subcommand []byte) {
	writeErrorf(replies, "unknown subcommand or wrong number of arguments for '%s|%.64s'", name, subcommand)
}

// writeValues writes each int64 as an integer, and anything else as a string.
func writeValues(replies *resp.Writer, values ...any) {
	for _, item := range values {
		if number, ok := item.(int64); ok {
			replies.WriteInteger(number)
		} else {
			replies.WriteBulkString(fmt.Sprint(item))
		}
	}
}
