package liveness

import (
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/outlier"
)

func TestASlowServerGoesJustBehindTheLastThatCanStandIn(t *testing.T) {
	standIns := map[string]string{"a": "bc", "d": "b", "e": "x", "f": "g", "g": ""}
	j := NewJudge(func() outlier.Rule { return outlier.Rule{Window: time.Hour} })
	for name := range standIns {
		j.Condemn(name, 0, outlier.Of(time.Minute, 1), outlier.Of(time.Second, 1))
	}
	var servers []*api.Node
	for _, name := range "abcdefgh" {
		servers = append(servers, &api.Node{Name: string(name)})
	}
	var order strings.Builder
	for _, n := range j.Prefer(servers, outlier.Slow, func(slow, other *api.Node) bool { return strings.Contains(standIns[slow.Name], other.Name) }) {
		order.WriteString(n.Name)
	}
	if order.String() != "bcadefgh" {
		t.Error(order.String())
	}
}
