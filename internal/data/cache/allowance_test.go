package cache

import (
	"testing"
	"time"
)

func TestSamplesLeaveAFullLinkAlone(t *testing.T) {
	const share = 1e5
	var a allowance
	now, received := time.Now(), int64(0)
	pass := func(seconds int, rate float64) {
		for range seconds {
			now, received = now.Add(time.Second), received+int64(rate)
			a.earn(now, received, rate, share)
		}
	}
	if pass(86400, share); a.forLink() || !a.left() {
		t.Error("on a full link, only samples of peers may be taken")
	}
	if pass(10, share/10); !a.forLink() {
		t.Error("no sample may be taken though little comes")
	}
	if a.spend(10 * share); a.left() {
		t.Error("a day's savings pay for ten seconds of the link")
	}
}

func TestBytesShowProgressAndHeartbeatsDoNot(t *testing.T) {
	const runs, beat = 100, 40
	var s source
	s.runs.Store(runs)
	for range 4 * lastStalledAfter {
		s.heard(runs * beat)
	}
	if s.progress.Load() > 0 {
		t.Error("heartbeats passed for blocks")
	}
	if s.heard(runs * pastBeats); s.progress.Load() == 0 {
		t.Error("a part of each run's first block counted for nothing")
	}
}
