package factory

import (
	"strings"
	"syscall"
	"testing"
)

func TestWhyNamesTheFactoryThatALongJobWaitsFor(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir(), "max_pilots: 1\nbackend: commands\npilot: {cores: 1, reclaimable: false}\ncommands: {start: 'cat >/dev/null', list: ':', stop: ':', lag: 1h}", plain)
	pilot := s.command(s.dir+"/tess", "pilot", "--join", "@"+s.dir+"/token", "--dir", t.TempDir(), "--slots", "1", "--any-user")
	s.check(pilot.Start())
	t.Cleanup(func() { _ = pilot.Process.Signal(syscall.SIGINT); _ = pilot.Wait() })
	s.start()
	// A job that comes before an offer, or between two that are late, starts at once.
	s.Eventually("the site's name", func() bool {
		task := s.Run("submit", "--estimate", "2h", "--", "true")
		return strings.Contains(s.Run("why", task+".0"), "a factory at r0-s0")
	})
	s.Eventually("the grid's problem to name it too", func() bool {
		s.Run("submit", "--estimate", "2h", "--", "true")
		return strings.Contains(s.Run("grid"), "wait for a factory at r0-s0")
	})
}
