package fairshare

import (
	"testing"
	"time"
)

// backlogModel is a sender of single requests to a node that answers one in each millisecond.
type backlogModel struct {
	limiter                   BacklogLimiter
	now                       time.Duration
	calledAt                  []time.Duration
	resultCount, refusedCount int
	maxAge                    time.Duration
}

// run passes duration, and resets the counts first. countArrivals returns the calls of one millisecond.
func (m *backlogModel) run(duration time.Duration, isAnswering bool, countArrivals func() int) {
	m.resultCount, m.refusedCount, m.maxAge = 0, 0, 0
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		for range countArrivals() {
			if m.limiter.ShouldRefuse(m.now, len(m.calledAt)) {
				m.refusedCount++
			} else {
				m.calledAt = append(m.calledAt, m.now)
			}
		}
		if isAnswering && len(m.calledAt) > 0 {
			age := m.now - m.calledAt[0]
			m.calledAt, m.resultCount, m.maxAge = m.calledAt[1:], m.resultCount+1, max(m.maxAge, age)
			m.limiter.RecordReply(m.now, age, true, func() int { return len(m.calledAt) })
		}
	}
}

// arriveAt returns the arrivals of an open loop at percent of the node's capacity.
func arriveAt(percent int) func() int {
	sum := 0
	return func() int {
		sum = sum%100 + percent
		return sum / 100
	}
}

func TestOverloadKeepsTheBacklogShortAndTheNodeBusy(t *testing.T) {
	for _, percent := range []int{120, 200, 500} {
		var m backlogModel
		m.run(20*time.Second, true, arriveAt(percent))
		if m.run(10*time.Second, true, arriveAt(percent)); m.resultCount != 10_000 || m.maxAge >= MaxSoleDelay {
			t.Errorf("at percent=%d: result_count=%d and max_age=%v, expected 10000 and less than %v", percent, m.resultCount, m.maxAge, MaxSoleDelay)
		}
		m.run(2*time.Second, true, arriveAt(50))
		if m.run(time.Second, true, arriveAt(50)); m.maxAge > 0 || m.refusedCount > 0 || m.limiter.IsOverloaded(m.now) {
			t.Errorf("after percent=%d: max_age=%v and refused_count=%d, expected no overload", percent, m.maxAge, m.refusedCount)
		}
	}
}

func TestBacklogThatDoesNotGrowIsNotLimited(t *testing.T) {
	t.Run("outages", func(t *testing.T) {
		var m backlogModel
		for _, outage := range []time.Duration{10 * time.Second, 30 * time.Second} {
			m.run(outage, false, arriveAt(90))
			refusedCount := m.refusedCount
			if m.run(10*time.Second, true, arriveAt(90)); refusedCount+m.refusedCount > 0 {
				t.Errorf("refused_count=%d during and after outage=%v", refusedCount+m.refusedCount, outage)
			}
		}
	})
	t.Run("closed loop", func(t *testing.T) {
		var m backlogModel
		if m.run(time.Minute, true, func() int { return 5000 - len(m.calledAt) }); m.refusedCount > 0 || m.maxAge < 4*time.Second {
			t.Errorf("refused_count=%d at max_age=%v, expected none at about 5 s", m.refusedCount, m.maxAge)
		}
	})
}

func TestOutageEndsTheLimitOnTheBacklog(t *testing.T) {
	var m backlogModel
	m.run(10*time.Second, true, arriveAt(200))
	m.run(maxOverloadSilence, false, arriveAt(50))
	if m.run(5*time.Second, false, arriveAt(50)); m.refusedCount > 0 {
		t.Errorf("refused_count=%d while the node is silent, expected the requests to wait", m.refusedCount)
	}
}

// runSlowCommits has a node that answers, once in each interval, every call that has waited for latency.
func (m *backlogModel) runSlowCommits(duration, interval, latency time.Duration) (refusedCount int) {
	for arrive, end := arriveAt(90), m.now+duration; m.now < end; {
		m.run(interval, false, arrive)
		for refusedCount += m.refusedCount; len(m.calledAt) > 0 && m.now-m.calledAt[0] >= latency; {
			age := m.now - m.calledAt[0]
			m.calledAt = m.calledAt[1:]
			m.limiter.RecordReply(m.now, age, true, func() int { return len(m.calledAt) })
		}
	}
	return refusedCount
}

func TestSlowCommitsAreNoOverload(t *testing.T) {
	for _, interval := range []time.Duration{450 * time.Millisecond, 2 * time.Second} {
		var m backlogModel
		for latency := time.Second; latency <= 5*time.Second; latency += time.Second {
			if refusedCount := m.runSlowCommits(4*time.Second, interval, latency); refusedCount > 0 {
				t.Errorf("refused_count=%d at interval=%v and latency=%v, expected 0", refusedCount, interval, latency)
			}
		}
	}
}

func TestLimitEndsIfRepliesStayLate(t *testing.T) {
	var m backlogModel
	m.run(10*time.Second, true, arriveAt(200))
	m.runSlowCommits(maxCommitLatency+2*time.Second, 450*time.Millisecond, 2*time.Second)
	if refusedCount := m.runSlowCommits(10*time.Second, 450*time.Millisecond, 2*time.Second); refusedCount > 0 {
		t.Errorf("refused_count=%d, expected 0", refusedCount)
	}
}
