package logtail

import (
	"testing"
	"time"

	"example.org/tess/api"
)

func TestTheThirdKeeperLeavesASiteThatLags(t *testing.T) {
	o := following("a", "b", "a", "b")
	for _, name := range []string{"0", "1", "2"} {
		o.acked(name, &api.TailAck{Held: 1})
	}
	o.lags("0", true)
	o.lags("2", true)
	o.acked("3", &api.TailAck{Held: 1})
	o.expectKeepers(t, "123")
	o.lags("0", false) // as it does once it is idle, when it may take only the other's place
	o.expectKeepers(t, "013")
}

func TestAStoreLagsOnlyIfItIsMostlyLate(t *testing.T) {
	for takes, want := range map[int]bool{1: false, 20: false, 55: true} {
		var l lag
		for tick := range 1200 {
			now := time.Time{}.Add(time.Duration(tick) * review)
			switch tick % 60 {
			case 0:
				l.sent(now)
			case takes:
				l.acked.Add(1)
			}
			l.look(now)
		}
		if l.lagging != want {
			t.Errorf("with answers after %d looks of each 60, lagging is %t", takes, !want)
		}
	}
}
