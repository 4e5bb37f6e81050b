package learn

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/data/rootfile/rootfiletest"
)

type source []byte

func (s source) Copy(_ context.Context, w io.Writer, _ *api.Input, offset, length int64) error {
	_, err := w.Write(s[offset : offset+length])
	return err
}

// A lesson is an attempt over one file, whose looks the test takes.
type lesson struct {
	*Watcher
	t      *testing.T
	data   []byte
	taught chan string
}

func watch(t *testing.T, data []byte, staged ...string) *lesson {
	l := &lesson{t: t, data: data, taught: make(chan string, 10)}
	b := &api.Binding{Inputs: []*api.Input{{File: &api.File{Id: 1, Size: int64(len(data))}}}, StagedColumns: api.NewSelection("Events", staged)}
	l.Watcher = Watch(t.Context(), Config{b, new(rootfile.Reader), source(data), func(s *api.Selection) { l.taught <- strings.Join(s.GetColumns(), ",") }})
	return l
}

func (l *lesson) byHand() *lesson {
	l.stop()
	l.looking.Wait()
	return l
}

// read reads the description, and those baskets of some columns that end within the first clusters, of four.
func (l *lesson) read(clusters int64, columns ...string) {
	baskets := rootfiletest.Locate(l.t, l.data, api.NewSelection("Events", columns))
	for i := range baskets {
		baskets[i].End = min(baskets[i].End, int64(len(l.data))*clusters/4)
	}
	for _, r := range slices.Concat(baskets, rootfiletest.Locate(l.t, l.data, api.NewSelection("", []string{"/Events"}))).Merge() {
		l.Touched(&api.File{Id: 1}, r.Offset, r.End-r.Offset)
	}
}

func (l *lesson) want(finished bool, want string) {
	l.t.Helper()
	var got string
	if l.look(l.t.Context(), finished); len(l.taught) > 0 {
		got = <-l.taught
	}
	if got != want {
		l.t.Errorf("it teaches %q, want %q", got, want)
	}
}

func TestARunningProgramTeachesByItself(t *testing.T) {
	l := watch(t, rootfiletest.Tree(t, 1, 4))
	defer l.End(t.Context(), false)
	if l.read(2, "b", "g"); <-l.taught != "b,g" {
		t.Error("it teaches something else")
	}
}

func TestOnlyWhatHasSettledIsTaught(t *testing.T) {
	l := watch(t, rootfiletest.Tree(t, 1, 4)).byHand()
	l.read(1, "*") // as ROOT does before it knows
	l.want(false, "")
	l.want(false, "")
	l.want(true, "")
	l.read(3, "b")
	l.want(false, "")
	l.read(3, "g")
	l.want(false, "")
	l.want(false, "(first baskets),b,g")
	l.want(true, "")
}

func TestOnlyWhatIsNotStagedIsTaught(t *testing.T) {
	data := rootfiletest.Tree(t, 1, 4)
	for staged, want := range map[string]string{"[a-g]": "", "b": "b,g", "misspelt": "b,g"} {
		l := watch(t, data, staged).byHand()
		l.read(4, "b", "g")
		l.want(true, want)
	}
}

func TestOtherFormatsTeachNothingAndCostBoundedMemory(t *testing.T) {
	l := watch(t, make([]byte, 1<<20)).byHand()
	for i := range int64(8 * maxRanges) {
		l.Touched(&api.File{Id: 1}, 2*i, 1)
	}
	if l.want(true, ""); len(l.inputs[0].read) > 3*maxRanges {
		t.Errorf("it keeps %d ranges", len(l.inputs[0].read))
	}
}

func TestAProgramInTheMiddleOfItsSecondClusterTeachesAllItsColumns(t *testing.T) {
	l := watch(t, rootfiletest.Tree(t, 1, 4)).byHand()
	l.read(1, "b", "g")
	l.read(2, "b")
	l.want(false, "")
	l.want(false, "b,g")
}
