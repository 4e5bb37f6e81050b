package factory

import (
	"os"
	"os/exec"
	"testing"

	"example.org/tess/internal/platform/auth"
)

func TestAFactoryAndItsPilotsOutliveTheMatchmakersOfTheirToken(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := newSite(t, dir, "backend: local\nmax_pilots: 1\npilot: {cores: 1, memory: 4GB, args: [--any-user]}\n", func(argv ...string) *exec.Cmd {
		return exec.Command(argv[0], argv[1:]...)
	})
	invitation, err := auth.ReadInvitation("@" + dir + "/token")
	s.check(err)
	invitation.Matchmakers = []string{s.Process("matchmaker-0").Address}
	token, err := auth.FormatInvitation(invitation)
	s.check(err)
	s.check(os.WriteFile(dir+"/token", []byte(token), 0o600))
	kill := s.start()
	s.Eventually("the factory to note the other two", func() bool {
		l, err := loadLedger(dir + "/tess-factory")
		return err == nil && len(l.Matchmakers) == 2
	})
	kill()
	s.Kill("matchmaker-0")
	s.start()
	s.Run("wait", s.Run("submit", "--memory", "100MB", "--", "true"), "--timeout", "2m")
}
