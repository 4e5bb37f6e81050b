package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/destination"
	"example.org/tess/internal/data/remote/remotetest"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/results"
	"example.org/tess/internal/syntax/units"
)

// A depot is a grid with the destination "disk".
type depot struct {
	*gridtest.Grid
	t    *testing.T
	disk string
}

func startDepot(t *testing.T, stores int) depot {
	shape, disk := gridtest.Small(), t.TempDir()+"/disk"
	shape.Lease, shape.Slots, shape.Stores, shape.Destinations = units.Duration(6*time.Second), 8, stores, []string{"disk=" + disk}
	return depot{gridtest.Start(t, shape), t, disk}
}

func (d depot) as(t *testing.T, user string, groups ...string) depot {
	return depot{d.With(t).As(user, groups...), t, d.disk}
}

func (d depot) amend(edit func(*api.Layout)) {
	layout := must(d.Admin.Admin.GetDirectory(d.t.Context(), &api.GetDirectoryRequest{})).GetLayout()
	edit(layout)
	must(d.Admin.Admin.Apply(d.t.Context(), &api.ApplyRequest{Layout: layout}))
}

const someFiles = `echo job {job}; mkdir 'a b'; head -c 70000 /dev/urandom >'a b/skim.root'; : >empty; echo true >run; chmod +x run`

func (d depot) submit(script string, flags ...string) string {
	d.t.Helper()
	return d.Run(append(append([]string{"submit"}, flags...), "--", "sh", "-c", script)...)
}

// says runs a command, and wants an exit code and some words in what it prints.
func (d depot) says(code int, words string, args ...string) {
	d.t.Helper()
	if stdout, stderr, got := d.Try(args...); got != code || !strings.Contains(stdout+stderr, words) {
		d.t.Errorf("tess %s: exit code %d, want %d and %q:\n%s%s", args, got, code, words, stdout, stderr)
	}
}

func (d depot) comesToSay(words string, args ...string) {
	d.t.Helper()
	d.Eventually(words, func() bool {
		stdout, stderr, _ := d.Try(args...)
		return strings.Contains(stdout+stderr, words)
	})
}

func (d depot) comesToPass() {
	d.Eventually("the check to pass", func() bool { _, _, code := d.Try("grid", "--check"); return code == 0 })
}

// folderDigest gives each file's hash, and whether it is a program.
func folderDigest(dir string) map[string]string {
	files := map[string]string{}
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, _ error) error {
		if name == ".tess-lists" {
			return fs.SkipDir
		}
		if content, err := os.ReadFile(dir + "/" + name); err == nil && name != ".tess-fetched" {
			if info, err := e.Info(); err == nil {
				files[name] = fmt.Sprintf("%x %o", sha256.Sum256(content), info.Mode()&0o100)
			}
		}
		return nil
	})
	return files
}

func (d depot) fetch(task string, flags ...string) string {
	d.t.Helper()
	dir := d.t.TempDir()
	d.Run(append([]string{"get", task, dir}, flags...)...)
	return dir
}

// onlyNewestManifest leaves in a folder's digest the manifest with the most jobs, under the plain name.
func onlyNewestManifest(dir string, files map[string]string) {
	most, newest := -1, ""
	for name, sum := range files {
		if results.IsManifestName(name) {
			var m results.Manifest
			if must(0, json.Unmarshal(must(os.ReadFile(dir+"/"+name)), &m)); len(m.Jobs) > most {
				most, newest = len(m.Jobs), sum
			}
			delete(files, name)
		}
	}
	files[results.ManifestName] = newest
}

// likeGet wants a folder at the destination to be what get makes, byte for byte.
func (d depot) likeGet(task, folder string, flags ...string) {
	d.t.Helper()
	fetched, delivered := folderDigest(d.fetch(task, flags...)), folderDigest(d.disk+"/"+folder)
	onlyNewestManifest(d.disk+"/"+folder, delivered)
	if !maps.Equal(fetched, delivered) {
		maps.DeleteFunc(delivered, func(name, sum string) bool { return fetched[name] == sum })
		d.t.Errorf("%s is not the %d files of get; it has of its own: %v", folder, len(fetched), delivered)
	}
}

func TestDelivery(t *testing.T) {
	t.Parallel()
	grid := startDepot(t, 0)
	run := func(name string, test func(*testing.T, depot)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, grid.as(t, "ann", "higgs", "../odd"))
		})
	}
	run("is laid out as get does", func(t *testing.T, ann depot) {
		task := ann.submit(someFiles, "--count", "5", "--deliver", "disk:my skim")
		merged := ann.Run("merge", task, "--output", "run", "--fan-in", "2", "--deliver", "disk:/group/higgs/sum", "--", "sh", "-c", `cat "$@" >"$0"`, "{output}", "{parts}")
		chained := ann.submit("cat {inputs} >all", "--input-task", task, "--glob", "run", "--deliver", "disk:chained")
		ann.says(0, "5 jobs delivered to disk:/user/ann/my skim", "wait", task)
		ann.likeGet(task, "user/ann/my skim")
		ann.says(0, "its outputs are at disk:/user/ann/my skim/3", "why", task+".3")
		ann.Run("wait", merged)
		ann.likeGet(merged, "group/higgs/sum")
		ann.Run("wait", chained)
		ann.likeGet(chained, "user/ann/chained")

		ann.Run("export", task, "disk:group/+2E.+2Fodd/copy")
		must(0, os.RemoveAll(ann.disk+"/group/+2E.+2Fodd/copy/2"))
		ann.Run("export", task, "disk:group/+2E.+2Fodd/copy")
		ann.likeGet(task, "group/+2E.+2Fodd/copy")
	})
	run("stays in the caller's folders", func(t *testing.T, ann depot) {
		task := ann.submit("true", "--wait")
		for to, words := range map[string]string{
			"disk:/user/bob/x": "may not write", "disk:/user/anna/x": "may not write", "disk:group/top/x": "may not write", "disk:/x": "may not write",
			"disk:../bob/x": "has ..", `disk:a\..\..\bob`: "misread", "disk:%2e%2e/bob": "misread", "disk:": "name one within", "disk:x/.tess-parts": ".tess-",
			"tape:x": "no destination", "disk:{job}": "nothing is filled in", "file://" + ann.disk + "/user/ann/../bob/x": "has ..", "file:///tmp/x": "no destination",
		} {
			refuses(t, ann.Grid, words, "submit", "--deliver", to, "--", "true")
			refuses(t, ann.Grid, words, "export", task, to)
		}
		grid.as(t, "bob", "higgs").says(1, "another user's", "export", task, "disk:theirs")
		must(0, os.MkdirAll(ann.disk+"/user/bob", 0o777))
		must(0, os.MkdirAll(ann.disk+"/user/ann", 0o777))
		must(0, os.Symlink("../bob", ann.disk+"/user/ann/link"))
		ann.says(1, "a link", "export", task, "disk:link/x")
		if left := must(os.ReadDir(ann.disk + "/user/bob")); len(left) > 0 {
			t.Errorf("another's folder has %v", left)
		}
	})
	run("overwrites nothing", func(t *testing.T, ann depot) {
		ann.Write(ann.disk, "user/ann/taken/1/n", []byte("9\n"))
		ann.Write(ann.disk, "user/ann/taken/2/n", []byte("2\n"))
		task := ann.submit("echo {job} >n", "--count", "3", "--deliver", "disk:taken", "--keep", "1s")
		ann.says(1, "stopped after 0 jobs: the folder already holds", "wait", task)
		ann.Write(ann.disk, "user/ann/taken/.tess-task", must(os.ReadFile(ann.fetch(task)+"/.tess-task"))) // as if the files had come since the claim
		ann.says(1, "a different file", "export", task, "disk:taken")
		ann.says(1, `stopped after 2 jobs: a different file is at "user/ann/taken/1/n"`, "wait", task)
		ann.says(0, "has stopped", "status", task)
		ann.says(1, "has not all been delivered", "rm", task)
		ann.comesToSay("has expired", "status", ann.submit("true", "--keep", "3s"))
		if got := must(os.ReadFile(ann.disk + "/user/ann/taken/1/n")); string(got) != "9\n" {
			t.Errorf("the file has become %q", got)
		}
		ann.Run("keep", task, "forever")
		must(0, os.Remove(ann.disk+"/user/ann/taken/1/n"))
		ann.Run("export", task, "disk:taken")
		other := ann.submit("echo {job} >m", "--count", "4", "--deliver", "disk:taken")
		ann.says(1, "not this task's", "wait", other)
		ann.likeGet(task, "user/ann/taken")
		ann.Run("export", "--cancel", other, "disk:taken")
		ann.Run("wait", other)

		slow := ann.submit("sleep 600", "--deliver", "disk:busy/7")
		for _, to := range []string{"disk:busy/7", "disk:busy", "disk:busy/7/0/x"} {
			ann.says(1, "task "+slow+" is being delivered", "export", task, to)
		}
		ann.Run("export", task, "disk:busy/8")
		ann.Run("cancel", slow)
		ann.comesToSay("Exported", "export", task, "disk:busy/7")
	})
	run("follows retries", func(t *testing.T, ann depot) {
		ann.Write(ann.Work, "run.sh", []byte(`echo $1 >n; [ $1 != 1 ]`))
		task := ann.submit("sh run.sh {job}", "--count", "3", "--send", "run.sh", "--output", "n", "--skip-failed", "1", "--deliver", "disk:retried")
		ann.says(0, "not complete", "wait", task)
		ann.likeGet(task, "user/ann/retried")
		ann.Write(ann.Work, "run.sh", []byte(`echo again >n`))
		ann.Run("wait", ann.Run("retry", task, "--send", "run.sh"))
		ann.likeGet(task, "user/ann/retried")

		failed := ann.submit("[ {job} = 0 ]", "--count", "2")
		ann.says(1, "incomplete", "export", failed, "disk:failed")
		ann.likeGet(failed, "user/ann/failed", "--partial")
	})
	run("comes from files", func(t *testing.T, ann depot) {
		ann.Write(ann.Work, "task.yaml", []byte("command: echo hello\ndeliver: disk:from-yaml\nkeep: 30d\n"))
		ann.says(0, "expires in 30 days", "submit", "--file", "task.yaml", "--wait")
		ann.Write(ann.Work, "job.sub", []byte("shell = echo $(Process) >n\noutput_destination = file://"+ann.disk+"/user/ann/condor/\nqueue 2\n"))
		ann.Run("submit", "--condor", "job.sub", "--wait")
		must(os.Stat(ann.disk + "/user/ann/from-yaml/0/stdout"))
		must(os.Stat(ann.disk + "/user/ann/condor/1/files/n"))
	})
}

func TestDeliveryWaitsForADestinationThatIsAway(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 2)
	g.amend(func(l *api.Layout) { l.Destinations[0].Stores, l.Settings.MaxLogBytes = []string{"store-1"}, 4096 }) // which holds no output of the region's
	must(0, os.Remove(g.disk))
	task := g.submit(someFiles+"; seq 9000", "--count", "6", "--deliver", "disk:late")
	g.comesToSay("is delayed after 0 jobs: store-1: open "+g.disk, "why", task)
	g.comesToSay("done", "status", task)
	g.says(75, "is delayed", "wait", task, "--timeout", "2s")
	must(0, os.Mkdir(g.disk, 0o777))
	g.Run("wait", task)
	g.likeGet(task, "late")
	if manifest := must(os.ReadFile(g.disk + "/late/manifest.json")); !strings.Contains(string(manifest), `"cut":["stdout"]`) {
		t.Errorf("the manifest hides a cut log: %s", manifest)
	}
}

func (d depot) storesUse() (bytes int64) {
	for _, n := range must(d.Admin.Overview.Grid(d.t.Context(), &api.GridRequest{})).GetNodes() {
		if n.GetNode().GetRole() == api.Role_ROLE_STORE {
			bytes += n.GetStatus().GetUsedBytes()
		}
	}
	return bytes
}

func TestStoresDropCopiesOnlyAtADurableDestination(t *testing.T) {
	t.Parallel()
	const size, write = 3 << 20, "echo job {job}; head -c 3145728 /dev/urandom >skim; : >empty; sha256sum <skim >sum"
	g := startDepot(t, 2)
	g.says(1, "not marked disk as durable", "submit", "--deliver", "disk:x", "--drop-copies", "--", "true")
	g.says(2, "needs --deliver", "submit", "--drop-copies", "--", "true")
	g.Write(g.Work, "grid.yaml", []byte("regions: [{name: r0, sites: [r0-s0, r0-s1]}]\nsettings: {lease: 6s}\ndestinations:\n- {name: disk, url: "+g.disk+", durable: true, stores: [store-1, store-2]}\n"))
	g.Run("admin", "apply", "grid.yaml")
	kept := g.submit(write, "--deliver", "disk:kept", "--wait")
	g.Run("export", kept, "disk:exported")
	task := g.submit(write, "--count", "4", "--deliver", "disk:sole", "--drop-copies", "--wait")
	g.Eventually("the copies to go", func() bool { return g.storesUse() < 3*size })
	if g.storesUse() < 2*size || status(t, g.Grid, kept).GetStoredBytes() < size || status(t, g.Grid, task).GetStoredBytes() != 0 {
		t.Errorf("the stores have %d bytes, for\n%s", g.storesUse(), g.Run("status", "--json"))
	}
	for _, store := range []string{"store-0", "store-1"} { // which has the leader compare the stores with the log
		g.Kill(store)
		must(0, g.Start(store))
	}
	g.comesToPass()
	g.likeGet(task, "sole")
	g.says(0, "job 2", "logs", task+".2")
	sums := g.submit("sha256sum <{input} >sum", "--input-task", task, "--glob", "skim", "--output", "sum", "--wait")
	if got, want := folderDigest(g.fetch(sums))["3/sum"], folderDigest(g.disk + "/sole")["3/sum"]; got != want {
		t.Errorf("a chained job read other bytes")
	}
	g.Run("export", task, "disk:again")
	g.likeGet(task, "again")

	g.Run("dataset", "add", "sums", "--from-task", task, "--glob", "sum")
	g.submit("cat {input}", "--dataset", "sums", "--wait")

	g.Run("rm", "--force", task+".0")
	g.Write(g.disk, "sole/1/skim", make([]byte, size))
	must(0, os.Remove(g.disk+"/sole/2/sum"))
	g.says(1, "the outputs of 3 jobs have been removed or lost", "get", task, "out")
	if got := folderDigest(g.Work + "/out"); got["1/skim"] != "" || got["3/skim"] == "" || status(t, g.Grid, task).GetStoredBytes() != 0 {
		t.Errorf("get left %v, of %s", got, g.Run("status", "--json", task))
	}
}

func TestDeliveryToRealServers(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *api.Destination{
		"XRootD": func(t *testing.T) *api.Destination { return remotetest.XRootD(t, "xrootd.chksum adler32").Destination },
		"S3":     func(t *testing.T) *api.Destination { return remotetest.S3(t).Destination },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			to := start(t)
			to.Durable = true
			g := startDepot(t, 0)
			g.amend(func(l *api.Layout) { l.Destinations = append(l.Destinations, to) })
			ann := g.as(t, "ann")
			task := ann.submit(someFiles+"; head -c $(({job} * 5000000)) /dev/urandom >large", "--count", "4", "--deliver", to.GetName()+":skim", "--drop-copies", "--wait")
			g.Eventually("the copies to go", func() bool { return g.storesUse() < 1<<20 })
			fetched, folder := ann.fetch(task), must(destination.Open(to, nil)).In("user/ann/skim", func() {})
			for name := range folderDigest(fetched) {
				if err := folder.Check(t.Context(), destination.Small(name, must(os.ReadFile(filepath.Join(fetched, name)))).File); err != nil {
					t.Error(err)
				}
			}
			ann.says(0, "30000000", "logs", ann.submit("cat {inputs} | wc -c", "--input-task", task, "--glob", "large", "--gather", "--wait"))
		})
	}
}

func TestGroupQuotasAndExpiry(t *testing.T) {
	t.Parallel()
	const write = "head -c 600000 /dev/zero >out"
	g := startDepot(t, 0)
	ann, bob := g.as(t, "ann", "higgs"), g.as(t, "bob", "higgs", "top")
	early := ann.submit(write, "--count", "2", "--wait")
	g.amend(func(l *api.Layout) {
		l.Groups, l.Settings.KeepOutputsS = []*api.Group{{Name: "higgs", QuotaBytes: 1e6}}, 3600
	})
	g.amend(func(l *api.Layout) {
		if l.Groups[0].GetWeight() != 0 {
			t.Error("a quota has made the group's members share one weight")
		}
	})
	held := bob.submit(write)
	bob.says(1, "the group higgs stores 1.2", "wait", held)
	g.as(t, "cat", "top", "higgs").says(0, "expires in 1h", "submit", "--wait", "--", "true")
	var row api.QuotaRow
	if must(0, json.Unmarshal([]byte(strings.Split(bob.Run("quota", "--json"), "\n")[1]), &row)); row.GetName() != "higgs" || row.GetStoredBytes() != 1_200_000 || row.GetQuotaBytes() != 1e6 {
		t.Errorf("quota says %v", &row)
	}
	ann.Run("rm", early+".0")
	bob.Run("release", held)
	bob.Run("wait", held)
	bob.Run("rm", held)
	bob.says(0, "600", "quota")

	// Each of these is needed before it ends.
	ann.Write(ann.Work, "gate.sh", []byte("sleep 600"))
	gate := ann.submit("sh gate.sh", "--send", "gate.sh")
	short := func() string { return ann.submit("echo >out", "--keep", "1s", "--after", gate) }
	read, extended, plain := short(), short(), short()
	reader := ann.submit("true", "--input-task", read, "--require", "nowhere")
	ann.says(0, "expires in 2h", "keep", extended, "2h")
	ann.says(0, "expires in 2h", "keep", extended, "1s")
	bob.says(1, "another user's", "keep", extended, "forever")
	ann.Run("cancel", gate)
	ann.Write(ann.Work, "gate.sh", nil)
	ann.Run("retry", gate, "--cancelled", "--send", "gate.sh")
	ann.Run("wait", read)
	ann.comesToSay("has expired", "status", plain)
	later := func() { ann.comesToSay("has expired", "status", ann.submit("true", "--keep", "3s")) }
	later()
	ann.Run("dataset", "add", "skim", "--from-task", read)
	ann.Run("cancel", reader)
	later()
	for _, task := range []string{early, read, extended} {
		ann.Run("status", task)
	}
	ann.Run("dataset", "rm", "skim")
	ann.comesToSay("has expired", "get", read, "out")
}
