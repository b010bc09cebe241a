package resp

import "bytes"

// A connection that has sent CLIENT CAPA deferred gets no reply that waits for another shard. Such a request is
// answered in its turn with a provisional reply, and later, between any two replies, with a final one. Both are pushes
// of a stage, an id that is unique on the connection, and the reply. They have this form in RESP2 too.

// Stage says which of a request's two replies a push holds.
type Stage string

// The stages. StageNone is that of an ordinary reply.
const (
	StageNone        Stage = ""
	StageProvisional Stage = ">3\r\n$11\r\nprovisional\r\n"
	StageFinal       Stage = ">3\r\n$5\r\nfinal\r\n"
)

// WriteStage starts a push, whose reply must follow.
func (w *Writer) WriteStage(stage Stage, id int64) {
	w.Buffer = append(w.Buffer, stage...)
	w.WriteInteger(id)
}

// CutStage removes what WriteStage has written from a result of ReadReply.
func CutStage(encoded []byte) (stage Stage, id int64, reply []byte) {
	if encoded[0] != '>' {
		return StageNone, 0, encoded
	}
	for _, stage := range []Stage{StageProvisional, StageFinal} {
		if rest, hasStage := bytes.CutPrefix(encoded, []byte(stage+":")); hasStage {
			idText, reply, _ := bytes.Cut(rest, []byte("\r\n"))
			id, _ := ParseInteger(idText)
			return stage, id, reply
		}
	}
	return StageNone, 0, encoded
}
