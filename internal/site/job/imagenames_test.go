package job

import (
	"os/exec"
	"testing"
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
			change := func(script string) {
				must(t, exec.CommandContext(t.Context(), "sh", "-ec", `cd "$0"; umask 22; `+script, m.shown).Run())
			}
			change(site)
			m.leave()
			if change(c.change); c.cause == "" {
				m.resumes()
			} else {
				m.beginsAgain(c.cause + " is ")
			}
		})
	}
}
