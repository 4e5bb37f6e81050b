package sandbox

import (
	"testing"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

func TestOnlyAKillThatIsShownToBeTheProgramsOwnIsExcused(t *testing.T) {
	traced(t, func(t *testing.T, c *Sandbox) {
		const victim = `sh -c "echo cue >&2; exec sleep 600"; true`
		scripts := []string{"ulimit -t unlimited; " + victim, "ulimit -t 600; " + victim, "setpriv --pdeathsig KILL " + victim}
		if shell(t, c, "unshare -Urpf echo nested 2>/dev/null; true") == "nested" {
			scripts = append(scripts, "unshare -Urpf sh -c '"+victim+"'; true",
				`unshare -Urpf sh -c '(sleep 600 & kill -9 $!; wait $! 2>&-; echo cue >&2; exec sleep 600); true'; true`)
			if _, seen := watched(t, c, `unshare -Urpf sh -c 'sleep 600 & timeout -s KILL 0.05 sleep 600; unshare -pf sleep 600 & sleep 0.1'; true`); len(seen) > 0 {
				t.Errorf("a namespace has ended, and the sandbox saw %v", seen)
			}
		}
		for _, text := range scripts {
			if _, seen := disturbed(t, c, script(text, nil), func(pids []int) { send(unix.SIGKILL)(pids[len(pids)-1:]) }); !seen.Has(trace.Struck) {
				t.Errorf("%s: the sandbox saw %v", text, seen)
			}
		}
	})
}
