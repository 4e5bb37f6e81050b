package pilot_test

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// physicsGrid returns a grid that shows jobs the conda environment in HEP_PREFIX, which has ROOT and uproot.
func physicsGrid(t *testing.T) (g *gridtest.Grid, prefix string) {
	prefix = os.Getenv("HEP_PREFIX")
	if prefix == "" {
		t.Skip("set HEP_PREFIX to a conda environment with root and uproot")
	}
	t.Parallel()
	return startGrid(t, 1, prefix), prefix
}

func testdata(t *testing.T, name string) string {
	path, err := filepath.Abs("testdata/" + name)
	must(t, err)
	return path
}

// The files are from scikit-hep-testdata.
func TestUprootAndRDataFrameSumPublicFiles(t *testing.T) {
	samples := os.Getenv("HEP_SAMPLES")
	if samples == "" {
		t.Skip("set HEP_SAMPLES to a folder with the files named here")
	}
	g, prefix := physicsGrid(t)
	for i, want := range []struct {
		file, object, column string
		count                int
		sum                  float64
	}{
		{"nanoAOD_2015_CMS_Open_Data_ttbar.root", "Events", "Jet_pt", 537, 16785.6172},
		{"uproot-HZZ.root", "events", "Muon_Px", 3825, -2506.0211},
		{"Run2012BC_DoubleMuParked_Muons_1000evts_rntuple_v1-0-0-0.root", "Events", "Muon_pt", 2372, 44958.0185},
	} {
		data, err := os.ReadFile(filepath.Join(samples, want.file))
		must(t, err)
		g.Write(g.Archive, want.file, data)
		dataset := fmt.Sprint("sample", i)
		g.Run("dataset", "add", dataset, want.file)
		tasks := map[string]string{}
		for _, way := range []string{
			"column.py --stream=false", "column.py --stream", "column.py --stream --whole-reads", "column.py --stream=root", "column.py --stream=file",
			"frame.py --stream=root", "frame.py --stream=file",
		} {
			words := strings.Fields(way)
			tasks[way] = g.Run(slices.Concat([]string{"submit", "--dataset", dataset, "--send", testdata(t, words[0]), "--env", "PATH=" + prefix + "/bin:/usr/bin:/bin"},
				words[1:], []string{"--", "python", words[0], "{input}", want.object, want.column})...)
		}
		for stream, task := range tasks {
			g.Run("wait", task)
			var count int
			var sum float64
			_, err := fmt.Sscan(g.Run("logs", "--stdout", task), &count, &sum)
			if err != nil || count != want.count || math.Abs(sum/want.sum-1) > 1e-6 {
				t.Errorf("%s %s: %d values that sum to %v: %v", want.file, stream, count, sum, err)
			}
		}
	}
}

func TestROOTReadsLittleOfAWideFile(t *testing.T) {
	g, prefix := physicsGrid(t)
	want, err := exec.Command(prefix+"/bin/python", testdata(t, "wide.py"), g.Archive+"/wide.root").Output()
	must(t, err)
	info, err := os.Stat(g.Archive + "/wide.root")
	must(t, err)
	g.Run("dataset", "add", "wide", "wide.root")
	for reader, way := range map[string]struct{ form, setting string }{
		"TDavixFile": {"http", ""}, "TWebFile": {"http", "Davix.UseOldClient: yes"}, "TNetXNGFile": {"root", ""}, "TFile": {"file", ""},
	} {
		g.Write(g.Work, ".rootrc", []byte(way.setting+"\n"))
		task := g.Run("submit", "--wait", "--dataset", "wide", "--stream="+way.form, "--send", testdata(t, "sum.C"), "--send", ".rootrc",
			"--env", "PATH="+prefix+"/bin:/usr/bin:/bin", "--", "root", "-l", "-b", "-q", `sum.C("{input}")`)
		got, used := g.Run("logs", "--stdout", task), g.Run("logs", "--stderr", task)
		if !strings.Contains(got+"\n", string(want)) || !strings.Contains(used, reader) {
			t.Errorf("want %s from %s, got:\n%s\n%s", want, reader, got, used)
		}
		read := attempts(t, g, task, 0)[0].GetUsage().GetReadBytes()
		t.Logf("%s: %d of %d bytes", used, read, info.Size())
		if read == 0 || read > info.Size()/10 && (way.form != "file" || hasFuse(t, g)) {
			t.Errorf("%s fetched %d of %d bytes for a 25th of the branches", reader, read, info.Size())
		}
	}
}
