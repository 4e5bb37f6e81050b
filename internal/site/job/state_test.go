package job

import (
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/site/sandbox"
)

// describeState prints all that a program can learn of its state, apart from the working directory's own path.
const describeState = `tell() { find s t -printf '%p %y %m %n %T@ %l\n' | sed "s|$PWD|.|" | sort; cat s/sub/f s/beyond s/sent s/whole; }; `

func TestStateComesBackAsItWasLeft(t *testing.T) {
	for name, plain := range map[string]bool{"namespaces": false, "plain": true} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, func(box *sandbox.Config, _ *Config) { box.NoNamespaces = plain })
			b := saving(describeState+`if [ -d s ]; then tell; echo >out; exit; fi
mkdir -p s/empty s/sub "s/$(printf '\377')" t; echo f >s/sub/f; echo beyond >t/beyond; ln s/sub/f s/also; head -c 70000 /dev/zero >s/large
ln -s 11 s/note; ln -s sub s/latest; ln -s ../t/beyond s/beyond; ln -s ../sent s/sent; ln -s $PWD/s/sub/f s/whole; ln -s loop s/loop; ln -s . s/here
chmod 600 s/sub/f; chmod 500 s/sub; touch -d 2001-02-03 s/large s/empty; touch -h -d 2002-03-04 s/note
tell; trap 'exit 85' TERM; echo cue >&2; sleep 600 & wait`, 600)
			b.Program.Checkpoint, b.Bundle = "s", m.bundle(map[string]string{"sent": "sent\n"})
			m.reclaim(b, "cue", time.Minute).ends(reclaimedOutcome, "reclaimed")
			o := m.run(b)
			o.gives(map[string]string{"out": "\n"})
			both := o.files["stdout"]
			if left, found := both[:len(both)/2], both[len(both)/2:]; left != found || !strings.HasSuffix(left, "f\nbeyond\nsent\nf\n") {
				t.Errorf("it left, and then found:\n%s", both)
			}
		})
	}
}

func TestASaveMayChangeNoFile(t *testing.T) {
	m := newMachine(t)
	for _, script := range []string{
		`mkdir -p s; n=$(ls s | wc -l); mkdir s/$n`,
		`mkdir -p s; n=$(readlink s/at || echo 0); ln -sfn $((n+1)) s/at`,
		`n=$(cat s/n || echo 0); mkdir v$n; echo $((n+1)) >v$n/n; ln -sfn v$n s`,
	} {
		b := saving(script+`; [ $n = 3 ] || exit 85; echo $n >out`, 600)
		b.Program.Checkpoint = "s"
		m.run(b).gives(map[string]string{"out": "3\n"})
	}
}

func TestTheCheckpointIsAPathAndNoPattern(t *testing.T) {
	b := saving(`if [ -e 's[1]' ]; then ls >out; exit; fi; touch 's[1]' s1; exit 85`, 600)
	b.Program.Checkpoint = "s[1]"
	newMachine(t).run(b).gives(map[string]string{"out": "out\ns[1]\n"})
}

func TestStateThatCannotBeKeptIsNamed(t *testing.T) {
	m := newMachine(t)
	for script, reason := range map[string]string{
		`mkfifo ckpt/n/x`: "ckpt/n/x is not a regular file",
		`echo >$TMPDIR/x; ln -s $TMPDIR/x ckpt/n/x`: "ckpt/n/x is a symbolic link out of",
	} {
		m.run(saving("mkdir ckpt/n; "+script+"; exit 85", 600)).ends(failed, reason)
	}
}

func TestOnlyAStateThatNeedsItHasTheNewestNote(t *testing.T) {
	m := newMachine(t)
	for script, version := range map[string]string{"mkdir d; echo >d/f": "1", "mkdir d": "3", "ln -s 1 at": "3"} {
		m.reclaim(saving("mkdir ckpt/n; cd ckpt/n; "+script+"; trap 'exit 85' TERM; echo cue >&2; sleep 600 & wait", 600), "cue", time.Minute)
		if !strings.Contains(string(m.saved), `{"version":`+version) {
			t.Errorf("%s: saved %q", script, m.saved)
		}
	}
}
