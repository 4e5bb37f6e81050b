package userapi_test

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/tess/api"
)

func TestEachOfVeryManySkippedStepsIsNamed(t *testing.T) {
	t.Parallel()
	const files = 120
	g, folder := start(t, func(*api.Settings) {}), "d"+strings.Repeat("/"+strings.Repeat("x", 200), 12)
	for i := range files {
		g.Write(g.Archive, fmt.Sprintf("%s/%03d", folder, i), fmt.Append(nil, i))
	}
	g.Run("dataset", "add", "d", "d")
	m := g.get(g.Run("submit", "--wait", "--dataset", "d", "--files-per-job", fmt.Sprint(files), "--skip-failed", fmt.Sprint(files), "--", "grep", "-qx", "0", "{input}"))
	if len(m.LeftOut) != files-1 || !strings.Contains(m.LeftOut[files-2].GetReason(), "stderr") {
		t.Fatalf("it lists %d steps, the last as %.200v", len(m.LeftOut), m.LeftOut[max(len(m.LeftOut)-1, 0):])
	}
	for i, o := range m.LeftOut {
		if want := fmt.Sprintf("%s/%03d", folder, i+1); len(o.GetInputs()) != 1 || o.GetInputs()[0] != want {
			t.Fatalf("step %d has the inputs %v", i+1, o.GetInputs())
		}
	}
}

func TestAJobWhoseSizesAddUpToTooMuchIsRefused(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	var list []byte
	for i := range 9 {
		list = fmt.Appendf(list, "f%d\t%d\n", i, 1<<50)
	}
	g.Write(g.Work, "list", list)
	g.Run("dataset", "add", "big", "--from", "list")
	g.refuses("add up to more than", "submit", "--dataset", "big", "--files-per-job", "9", "--", "cat", "{inputs}")
}

func TestTheOverviewRefusesARequestThatIsTooLarge(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	req := &api.GridRequest{}
	req.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 2<<20)))
	web, url, _ := g.Admin.Connect() // without the option that repeats a call
	if _, err := api.NewOverviewClient(web, url).Grid(t.Context(), req); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("it answers with the error %v", err)
	}
}
