package cli

import (
	"errors"
	"fmt"
	"os"
	"testing"
)

func TestATaskFileSendsWhatItsPathsMean(t *testing.T) {
	t.Chdir(t.TempDir())
	text := "send: [conf/a, conf/b]\njobs: [{args: conf/a}]"
	if err := errors.Join(os.MkdirAll("far/run", 0o755), os.Symlink("far/run", "run"), os.WriteFile("far/t.yaml", []byte(text), 0o600)); err != nil {
		t.Fatal(err)
	}
	o, err := readTaskFile("run/../t.yaml")
	if err != nil {
		t.Fatal(err)
	}
	o.Command = words{"cat", "conf/b"} // as if typed after --file
	const want = "[{run/../conf/a  []} {run/../conf/a conf/a []} {run/../conf/b  []} {run/../conf/b conf/b []}]"
	if s, _ := o.submission(); fmt.Sprint(s.Send) != want {
		t.Errorf("it sends %v, not %s", s.Send, want)
	}
}

func TestAnAliasIsWhatItStandsFor(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("t.yaml", []byte("each: {jes: &v 'up,down', jer: *v}\nenv: {A: &w [x, y], B: *w}"), 0o600); err != nil {
		t.Fatal(err)
	}
	o, err := readTaskFile("t.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(o.Each[1].GetValues(), o.Env); got != "[up down] [A=x,y B=x,y]" {
		t.Error(got)
	}
}
