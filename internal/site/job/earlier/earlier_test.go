package earlier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/saves"
)

// stored returns a loader of a merged job whose runs end at some steps. Each has written and printed its letter.
// The third was left out, and the log is cut after so many bytes.
func stored(t *testing.T, cutAt int, ends ...int) Loader {
	t.Helper()
	var runs []saves.Finished
	var log []byte
	for i, end := range ends {
		log = append(log, byte('a'+i))
		runs = append(runs, saves.Finished{End: end, Printed: [2]int64{int64(i + 1)}, Outputs: []outputs.File{{Name: "out", Data: []byte{log[i]}}}})
	}
	runs[2].Skipped, runs[2].Outputs = &saves.LeftOut{}, nil
	if cutAt < len(log) {
		log = append(log[:cutAt], api.LogCut...)
	}
	hidden, err := Keep(runs, func(int, string) string { return "" })
	p, packErr := parcel.New(append(outputs.Sources("", hidden), parcel.Bytes("stdout", log), parcel.Bytes("stderr", nil), parcel.Bytes("out", nil)), []byte(parcel.HidingNote))
	if err := errors.Join(err, packErr); err != nil {
		t.Fatal(err)
	}
	all, _ := io.ReadAll(p.Open())
	return Loader{Spool: &outputs.Spool{Dir: t.TempDir()}, Fetch: func(_ context.Context, _ *api.Offer, dir string, names ...string) (*parcel.Manifest, error) {
		if len(names) == 0 {
			return p.Manifest, nil
		}
		made := os.Mkdir(dir, 0o700)
		root, err := os.OpenRoot(dir)
		if err != nil {
			return nil, errors.Join(made, err)
		}
		defer root.Close()
		return p.Manifest, p.Unpack(root, p.Files, func(offset int64) io.Reader { return bytes.NewReader(all[offset:]) })
	}}
}

func TestOnlyRunsThatAreWholeAreTaken(t *testing.T) {
	offers := []*api.Offer{{Work: &api.Reused{Steps: []*api.SameSteps{{First: 0, End: 10, From: 20}, {First: 30, End: 50, From: 0}}}}}
	for _, c := range []struct {
		first, end, cutAt int
		want              string
	}{
		{0, 50, 9, "0-5:ee 5-10:ff 30-33:aa 33-40:bb 45-50:dd"},
		{1, 39, 9, "5-10:ff 30-33:aa"},
		{33, 40, 9, "33-40:bb"},
		{0, 50, 4, "30-33:aa 33-40:bb 45-50:dd"},
	} {
		runs, err := stored(t, c.cutAt, 3, 10, 15, 20, 25, 30, 40).Runs(t.Context(), offers, c.first, c.end)
		var got []string
		for _, run := range runs {
			written, _ := os.ReadFile(run.Outputs[0].Path)
			got = append(got, fmt.Sprintf("%d-%d:%s%s", run.First, run.End, written, run.Printed[0]))
		}
		if strings.Join(got, " ") != c.want || err != nil {
			t.Errorf("%+v gives %v: %v", c, got, err)
		}
	}
}

func TestAWholeJobIsTakenUnlessItsLogWasCut(t *testing.T) {
	job, err := stored(t, 9, 1, 2, 3).Job(t.Context(), &api.Offer{})
	if err != nil || len(job.Outputs) != 1 || len(job.Hidden) != 3 || string(job.Printed[0]) != "abc" {
		t.Errorf("the job is %+v: %v", job, err)
	}
	if job, err := stored(t, 1, 1, 2, 3).Job(t.Context(), &api.Offer{}); job != nil || err != nil {
		t.Errorf("with a cut log it is %+v: %v", job, err)
	}
}

func TestOnlyTheMachinesOwnFaultEndsAnAttempt(t *testing.T) {
	for cause, ends := range map[error]bool{parcel.ErrCorrupt: false, os.ErrNotExist: false, parcel.ErrLocal: true} {
		l := stored(t, 9, 1, 2, 3)
		l.Fetch = func(context.Context, *api.Offer, string, ...string) (*parcel.Manifest, error) { return nil, cause }
		if runs, err := l.Runs(t.Context(), []*api.Offer{{}}, 0, 3); len(runs) > 0 || (err != nil) != ends {
			t.Errorf("%v gives %d runs, and %v", cause, len(runs), err)
		}
	}
}
