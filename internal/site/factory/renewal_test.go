package factory

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid"
)

func TestARetirementWaitsForAFactorysQueuedPilotAndShutsNobodyOut(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := newSite(t, dir, "backend: local\nmax_pilots: 1\npilot: {cores: 1, memory: 4GB, args: [--any-user], setup: 'touch "+dir+"/queued; until [ -e "+dir+"/go ]; do sleep 0.05; done'}\n",
		func(argv ...string) *exec.Cmd { return exec.Command(argv[0], argv[1:]...) })
	kill := s.start()
	task := s.Run("submit", "--memory", "100MB", "--", "true")
	s.Eventually("a pilot to wait with the old token", func() bool { _, err := os.Stat(dir + "/queued"); return err == nil })
	s.Run("admin", "key", "rotate")
	s.Run("admin", "token", "issue", "admin", "admin", "--save", localgrid.ConfigPath(s.Dir))
	s.Eventually("the factory to renew its file", func() bool { return strings.Contains(s.Run("admin", "token", "list", "--json"), `"renewed_ms":1`) })
	refusals := 0
	s.Eventually("the retirement to name the factory for some cycles", func() bool {
		_, said, code := s.Try("admin", "key", "retire")
		if code == 0 {
			t.Fatal("the waiting pilot has been shut out")
		} else if strings.Contains(said, "its waiting pilots") {
			refusals++
		}
		return refusals > 10
	})
	s.check(os.WriteFile(dir+"/go", nil, 0o644))
	s.Run("wait", task, "--timeout", "2m")
	s.Eventually("the key to be retired", func() bool { _, _, code := s.Try("admin", "key", "retire"); return code == 0 })
	s.Eventually("the pilot to leave", func() bool { l, err := loadLedger(dir + "/tess-factory"); return err == nil && len(l.Pilots) == 0 })
	s.Run("wait", s.Run("submit", "--memory", "100MB", "--", "true"), "--timeout", "2m")
	kill()
	if said, err := s.factory("--dry-run").CombinedOutput(); err != nil {
		t.Errorf("it cannot start again: %v: %s", err, said)
	}
}
