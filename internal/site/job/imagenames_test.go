package job

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/earlier"
	"example.org/tess/internal/site/job/local"
)

// Each command runs before a move and after it, and the site's folder is changed in between.
func TestAnImageResumesOnlyWhereItsNamesLeadToTheSame(t *testing.T) {
	const (
		site = `for v in 1 2; do mkdir v$v; echo $v >v$v/calib; printf '#!/bin/sh\necho %s\n' $v >v$v/reco; cp /usr/bin/echo /bin/sh v$v; done
			chmod +x v?/reco; ln -s v1 current; mkdir first; truncate -s 65M large; touch -d 2020-01-01 large; sleep 0.05`
		relink = "ln -sfn v2 current"
	)
	for name, c := range map[string]struct{ command, change, cause string }{
		"a program":       {"$1/current/echo", relink, "current"},
		"an interpreter":  {`echo "#!$1/current/sh" >script; chmod +x script; ./script`, relink, "current"},
		"a folder":        {"cd -P $1/current; cat calib", relink, "current"},
		"a relative name": {"cd $1; cat current/calib", relink, "current"},
		"a link, removed": {"ln -s $1/current own; cat own/calib; rm own", relink, "current"},
		"a search":        {"PATH=$1/first:$1/v1 reco", "cp v2/reco first", "first/reco"},
		"a test":          {"[ -e $1/v2/calib ] && echo there; true", "rm v2/calib", "v2/calib"},
		"an old flag":     {"[ -e $1/flag ] && echo there; true", "touch -d 2020-01-01 flag", "flag"},
		"a listing":       {"echo $1/v1/*", "echo >v1/plugin", "v1/plugin"},
		"a large file":    {"head -c1 $1/large", "printf x 1<>large; touch -d 2020-01-01 large", "large"},
		"copies":          {"cat $1/current/calib; head -c1 $1/large", "ln -sfn v1 current; for f in large v1/calib; do cp -p $f t; mv t $f; done; echo >v1/other", ""},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMover(t, "commanded")
			m.b.Program.Command = append(m.b.Program.Command, c.command)
			m.change(site)
			m.leave()
			if m.change(c.change); c.cause == "" {
				m.resumes()
			} else {
				m.beginsAgain(c.cause + " is ")
			}
		})
	}
}

// The site's folder is changed while the program runs, after it has closed the file and before its save.
func TestAnImageGoesByAClosedFileAsItWasAtTheSave(t *testing.T) {
	for name, c := range map[string]struct{ after, cause string }{
		"replaced":       {"", ""},
		"replaced twice": {"echo 2 >calib", "calib is "},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMover(t, "commanded")
			m.b.Program.Command = append(m.b.Program.Command, "[ -e read ] || cat $1/calib >read")
			m.change("echo 1 >calib; sleep 0.05")
			if o := m.leaveAfter("cp calib t; mv t calib"); o.GetOutcome() != api.Outcome_OUTCOME_RECLAIMED {
				t.Fatal("it has no image:", o.GetUsage().GetDeclined())
			}
			if m.change(c.after); c.cause == "" {
				m.resumes()
			} else {
				m.beginsAgain(c.cause)
			}
		})
	}
}

func TestAProgramIsNotSavedWhileItHoldsAFileThatHasChanged(t *testing.T) {
	m := newMover(t, "reading")
	if why := m.leaveAfter("echo 2 >>library").GetUsage().GetDeclined(); !strings.Contains(why, "has changed while") {
		t.Errorf("it says %q", why)
	}
}

// Each command runs with mounts of its own, and its step is then to be reused only until the site's folder is changed.
func TestWhatWasReadThroughAProgramsOwnMountIsNoted(t *testing.T) {
	const relink, tmpfs = "ln -sfn v2 current", "mount -t tmpfs none m; ln -s $1/current m/way; "
	for name, c := range map[string]struct{ command, change string }{
		"a file":           {"mount --bind $1 m; cat m/v1/calib", "echo 3 >v1/calib"}, // bug 8430
		"a link":           {"mount --bind $1 m; cat m/current/calib", relink},
		"a bound link":     {"mount --bind $1/current m; cat m/calib", relink},
		"a missing name":   {"mount --bind $1/v1 m; [ -e m/flag ] || echo none", "touch v1/flag"},
		"a listing":        {"mount --bind $1/v1 m; echo m/*", "touch v1/plugin"},
		"a folder":         {tmpfs + "cd m/way; cat calib", relink}, // bug 8571
		"a test":           {tmpfs + "[ -e m/way/calib ] && echo there", "rm v1/calib"},
		"two mounts":       {"mkdir n; mount --bind $1 n; mount --bind n/v1 m; umount n; cat m/calib", "echo 3 >v1/calib"},
		"killed children":  {"for i in $(seq 60); do (while :; do [ -e m/x ] || :; done) & sleep 0.01; kill -9 $!; done; cat $1/v1/calib", "echo 3 >v1/calib"},
		"an overlay":       {"mount -t overlay none -o lowerdir=$1/v1:$1/v2 m; cat m/calib", ""},
		"the job's layers": {"mkdir a b; mount -t overlay none -o lowerdir=a:b m; ls m; cat $1/v1/calib", "echo 3 >v1/calib"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMover(t, "commanded")
			m.change("for v in 1 2; do mkdir v$v; echo $v >v$v/calib; done; ln -s v1 current; sleep 0.05")
			b := shell(`mkdir m; unshare -rm sh -ec "$2" sh $1`, m.shown, c.command)
			b.Reuse = &api.Reuse{KeepSteps: true}
			a := m.runner.NewAttempt(b, Options{})
			if o := m.finish(a); o.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
				t.Skip("jobs cannot mount here:", o.GetReason())
			} else if o.GetUsage().GetVetted() != (c.change != "") {
				t.Fatal("whether it may be reused is", o.GetUsage().GetVetted())
			}
			if c.change == "" {
				return
			}
			if m.change("touch v2/other"); !earlier.SameSite(a.reusing.site.given) {
				t.Error("a file that it has not used keeps it from being reused")
			}
			if m.change(c.change); earlier.SameSite(a.reusing.site.given) {
				t.Error("it would be reused after the change")
			}
		})
	}
}

// change runs a script in the site's folder.
func (m *mover) change(script string) {
	if err := exec.CommandContext(m.t.Context(), "sh", "-ec", `cd "$0"; umask 22; `+script, m.shown).Run(); err != nil {
		m.t.Error(script, err)
	}
}

// leaveAfter makes a change once the program is at its gate, and then gives notice. If a save is declined, the program may end.
func (m *mover) leaveAfter(script string) outcome {
	given := make(chan struct{})
	a := m.runner.NewAttempt(m.b, Options{
		Notice: Notice{Given: given, Deadline: func() time.Time { return time.Now().Add(time.Hour) }},
		Stderr: local.WriterFunc(func(p []byte) (int, error) {
			if strings.Contains(string(p), "ready") {
				m.change(script)
				close(given)
			}
			return len(p), nil
		}),
	})
	go func() {
		for ; m.t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			if a.Usage().GetDeclined() != "" {
				_ = os.WriteFile(m.shown+"/gate", nil, 0o644) // or the program never ends
				return
			}
		}
	}()
	o := m.finish(a)
	m.b.Resume, m.b.Id.Attempt = []*api.Resume{{Attempt: 1}}, 2
	return o
}
