package eventloop

import (
	"strings"
	"testing"
)

type namedJob string

func (namedJob) Run() {}

func TestLanesTakeTurnsByWeight(t *testing.T) {
	var queue laneQueue
	for _, added := range []struct {
		names string
		lane  *Lane
	}{{"abcdefg", nil}, {"12345", &Lane{Weight: 2}}, {"X", new(Lane)}} {
		for name := range strings.SplitSeq(added.names, "") {
			queue.add(namedJob(name), added.lane)
		}
	}
	order := ""
	for queue.length > 0 {
		for _, job := range queue.remove(make([]Job, 2)) {
			order += string(job.(namedJob))
		}
	}
	if expected := "a12Xb34c5defg"; order != expected {
		t.Errorf("order=%s, expected %s", order, expected)
	}
}
