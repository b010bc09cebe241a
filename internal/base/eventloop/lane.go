package eventloop

// Lane is a group of sockets of one Loop, whose jobs wait only behind each other. The lanes that have jobs take turns.
type Lane struct {
	// Weight is the number of jobs in a turn. The default is 1.
	Weight int

	queue []Job
}

// laneJob is a Job of a socket.
type laneJob interface {
	// GetLane may return nil.
	GetLane() *Lane
}

// laneQueue is a weighted round robin of lanes. The zero value is empty.
type laneQueue struct {
	defaultLane Lane
	// active holds the lanes that have jobs. That at index current has had takenCount jobs in its turn.
	active              []*Lane
	current, takenCount int
	length              int
}

// add queues job in lane, which may be nil.
func (q *laneQueue) add(job Job, lane *Lane) {
	if lane == nil {
		lane = &q.defaultLane
	}
	if len(lane.queue) == 0 {
		q.active = append(q.active, lane)
	}
	lane.queue = append(lane.queue, job)
	q.length++
}

// remove moves the next jobs into buffer, and returns the filled part.
func (q *laneQueue) remove(buffer []Job) []Job {
	count := 0
	for count < len(buffer) && q.length > 0 {
		lane, target := q.active[q.current], buffer[count:]
		weight := max(1, lane.Weight)
		if len(q.active) > 1 {
			target = target[:min(len(target), weight-q.takenCount)]
		}
		taken := copy(target, lane.queue)
		clear(lane.queue[:taken])
		count, q.length, q.takenCount = count+taken, q.length-taken, q.takenCount+taken
		if taken == len(lane.queue) {
			lane.queue, q.active, q.takenCount = lane.queue[:0], append(q.active[:q.current], q.active[q.current+1:]...), 0
		} else if lane.queue = lane.queue[taken:]; q.takenCount >= weight {
			q.current, q.takenCount = q.current+1, 0
		}
		if q.current >= len(q.active) {
			q.current = 0
		}
	}
	return buffer[:count]
}
