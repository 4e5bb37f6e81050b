package e2e

import (
	"regexp"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestListedJobsRunAtTheirOwnSites(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Regions = 2
	g := gridtest.Start(t, shape)
	g.Write(g.Work, "t.yaml", []byte("command: 'true'\nsite: r0-s0\njobs: [{site: r1-s0}, {}, {site: r1-s0}]"))
	task := g.Run("submit", "--file", "t.yaml")
	g.Run("wait", task, "--timeout", "1m")
	regions := regexp.MustCompile(`"region":"(r\d)"`).FindAllString(g.Run("jobs", task, "--json"), -1)
	if got := strings.Join(regions, " "); got != `"region":"r1" "region":"r0" "region":"r1"` {
		t.Errorf("the jobs ran in %s", got)
	}
	g.Write(g.Work, "t.yaml", []byte("command: 'true'\njobs: [{site: r9}]"))
	refuses(t, g, `no site "r9"`, "submit", "--file", "t.yaml")
}
