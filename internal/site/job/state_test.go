package job

import (
	"cmp"
	"context"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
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

func TestASentFileIsNoOutputAfterASaveEither(t *testing.T) {
	m := newMachine(t)
	files := map[string]string{"run/trial": "stale", "run/edited": "old"}
	for _, sent := range []*api.Input{m.bundle(files), m.tree(map[string]string{"run/": "", "run/trial": "stale", "run/edited": "old"})} {
		b := saving(`n=$(cat run/n || echo 0); [ $n = 2 ] || { echo $((n+1)) >run/n; echo new >run/edited; exit 85; }`, 600)
		b.Program.Checkpoint, b.Program.Outputs, b.Bundle = "run", []string{"run/*"}, sent
		// An old inode is kept busy, so that the restored file cannot get it by luck.
		b.Program.Command[2] = "echo >&2; " + b.GetProgram().GetCommand()[2]
		m.runHeard(b, func(box *sandbox.Sandbox) error {
			f, err := os.Open(box.Work() + "/run/trial")
			t.Cleanup(func() { f.Close() })
			return err
		}).gives(map[string]string{"run/n": "2\n", "run/edited": "new\n"})
	}
}

// unreadable loads a save whose files then cannot be read.
type unreadable struct{ *machine }

func (u unreadable) Load(ctx context.Context, capability string, id *api.AttemptID, resume []*api.Resume, dir string) (*checkpoint.Loaded, error) {
	loaded, err := u.machine.Load(ctx, capability, id, resume, dir)
	return loaded, cmp.Or(err, os.RemoveAll(dir))
}

func TestAMachineThatCannotReadASaveGivesTheJobBack(t *testing.T) {
	m, b := newMachine(t), saving(counter, 600)
	m.reclaim(b, "cue", time.Minute).ends(reclaimedOutcome, "reclaimed")
	m.runner.cfg.Checkpoints = unreadable{m}
	m.reclaim(b, "cue", time.Minute).ends(machineAtFault, "no such file")
}

func TestWhatWasSentAndIsRemovedBehindALinkStaysRemoved(t *testing.T) {
	m := newMachine(t)
	files := map[string]string{"cards/a": "", "cards/b": "", "cards/sub/c": "", "other": ""}
	folders := map[string]string{"cards/": "", "cards/sub/": ""}
	maps.Copy(folders, files)
	for _, sent := range []*api.Input{m.bundle(files), m.tree(folders)} {
		for script, want := range map[string]string{
			`mkdir s; ln -s ../cards s/todo; rm -r s/todo/a s/todo/sub other`: "cards cards/b other",
			`mkdir s; ln -s ../cards/a s/next; rm cards/a cards/b`:            "cards cards/b cards/sub cards/sub/c other",
			`mkdir s; ln -s ../cards/sub/c s/next; rm -r cards`:               "other",
			`ln -s cards s; mv s/a s/z; rm s/sub/c`:                           "cards cards/b cards/sub cards/z other",
			`mkdir s; ln -s ../cards s/todo; chmod 0700 cards/a`:              "cards cards/b cards/sub cards/sub/c other",
		} {
			// It saves in place, and then once more for another machine.
			b := saving(`if [ ! -e s ]; then `+script+`; exit 85; fi
if [ $TESS_ATTEMPT = 1 ]; then trap 'touch s/moved; exit 85' TERM; echo cue >&2; sleep 600 & wait; fi
rm s/moved; find cards other ! -type f -o ! -perm 700 | sort | xargs >out`, 600)
			b.Program.Checkpoint, b.Bundle = "s", sent
			m.reclaim(b, "cue", time.Minute).ends(reclaimedOutcome, "reclaimed")
			m.run(b).gives(map[string]string{"out": want + "\n"})
		}
	}
}
