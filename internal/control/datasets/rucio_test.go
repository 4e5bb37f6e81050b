package datasets_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/webdav"

	"example.org/tess/api"
	"example.org/tess/internal/data/remote/remotetest"
)

// serveTLS also returns the file of a certificate to show it.
func (g grid) serveTLS(handler http.Handler) (_ *httptest.Server, cert string) {
	server := httptest.NewUnstartedServer(handler)
	server.TLS = &tls.Config{ClientAuth: tls.RequestClientCert}
	server.StartTLS()
	g.Cleanup(server.Close)
	key := must(x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey))(g)
	g.Write(g.Work, "proxy", slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	return server, g.Work + "/proxy"
}

func (g grid) rucioFile(server *httptest.Server, rse, more string) string {
	g.Write(g.Work, rse+".yaml", fmt.Appendf(nil, "url: %s\nca: %s\naccount: tess\nrse: %s\n%s", server.URL, remotetest.Authority(g, server), rse, more))
	return g.Work + "/" + rse + ".yaml"
}

func TestADatasetFromRucioIsWholeOrRefused(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	both, onlyB := remotetest.RucioFile{Name: "a+1%20.root", Content: "1", RSEs: []string{"A", "B"}}, remotetest.RucioFile{Name: "b", Content: "2", RSEs: []string{"B"}}
	catalogue := &remotetest.Rucio{Collections: map[string][]remotetest.RucioFile{
		"/Muon/Run2026/AOD#1": {both, onlyB, both}, "mirrored": {both}, "empty": {}, "elsewhere": {both, {Name: "c", RSEs: []string{"C"}}},
		"damaged": {{Name: "b", Content: "3", RSEs: []string{"B"}}},
	}}
	server, cert := g.serveTLS(catalogue)
	g.refuses("--rucio", "dataset", "add", "d", "rucio:data:mirrored")
	a, b := t.TempDir(), t.TempDir()
	g.Write(a, both.Name, []byte("1"))
	g.Write(b, both.Name, []byte("1"))
	g.Write(b, "b", []byte("2"))
	g.Write(g.Work, "token", []byte(remotetest.RucioToken))
	stopA := g.addOrigin("a", a, "--rucio", g.rucioFile(server, "A", "prefix: /pnfs/A/rucio\ncert: "+cert))
	g.addOrigin("b", b, "--rucio", g.rucioFile(server, "B", "prefix: /pnfs/B/rucio/\ncredentials: "+g.Work+"/token"))

	g.add("rucio:data:/Muon/Run2026/AOD#1", "rucio:data:mirrored")
	if files := g.entries("d"); len(files) != 2 || len(files[0].GetOrigins()) != 2 || !slices.Equal(files[1].GetOrigins(), []string{"b"}) {
		t.Fatalf("the dataset has %v", files)
	}
	for name, refusal := range map[string]string{
		"data:elsewhere": "only 1 of the 2 files", "data:empty": "has no files", "data:typo": "no such data identifier", "mirrored": "rucio:SCOPE:NAME", "data:../../accounts": "rucio:SCOPE:NAME",
	} {
		g.refuses(refusal, "dataset", "add", "d", "rucio:"+name)
	}
	g.refuses("either from Rucio or from paths", "dataset", "add", "d", "rucio:data:mirrored", "b")

	stopA()
	g.add("rucio:data:/Muon/Run2026/AOD#1")
	g.prints(g.Run("submit", "--dataset", "d", "--files-per-job", "2", "--", "cat", "{inputs}"), "12")
	g.add("rucio:data:damaged")
	if files := g.entries("d"); files[0].GetAdler32() != 0x00340034 {
		t.Errorf("Rucio's checksum was not kept: %v", files)
	}
}

func TestAReplicaWithAnotherPathStandsInForADamagedOne(t *testing.T) {
	t.Parallel()
	g, a, b := start(t, func(*api.Settings) {}), t.TempDir(), t.TempDir()
	file := remotetest.RucioFile{Name: "f", Content: "good", RSEs: []string{"A", "B"}, Folders: map[string]string{"A": "9d/", "B": "raw/"}}
	server, cert := g.serveTLS(&remotetest.Rucio{Collections: map[string][]remotetest.RucioFile{"set": {file}}})
	g.Write(a, "9d/f", []byte("goof"))
	g.Write(b, "raw/f", []byte("good"))
	g.Write(g.Archive, "other", nil)
	g.addOrigin("a", a, "--rucio", g.rucioFile(server, "A", "prefix: /pnfs/A/rucio\ncert: "+cert))
	g.addOrigin("b", b, "--rucio", g.rucioFile(server, "B", "prefix: /pnfs/B/rucio\ncert: "+cert))
	g.add("rucio:data:set")
	g.prints(g.Run("submit", "--dataset", "d", "--", "cat", "{input}"), "good")
	g.add("9d") // which b is not expected to have
}

// Bug 4845.
func TestADrainReadsEachReplicaByItsOwnPath(t *testing.T) {
	t.Parallel()
	g, a, b := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir(), t.TempDir()
	file := remotetest.RucioFile{Name: "f", Content: "good", RSEs: []string{"A", "B"}, Folders: map[string]string{"A": "9d/", "B": "raw/"}}
	server, cert := g.serveTLS(&remotetest.Rucio{Collections: map[string][]remotetest.RucioFile{"set": {file}}})
	g.Write(a, "9d/f", []byte("goof"))
	g.Write(b, "raw/f", []byte("good"))
	g.Write(g.Archive, "other", nil)
	g.addOrigin("a", a, "--rucio", g.rucioFile(server, "A", "prefix: /pnfs/A/rucio\ncert: "+cert))
	g.addOrigin("b", b, "--rucio", g.rucioFile(server, "B", "prefix: /pnfs/B/rucio\ncert: "+cert))
	g.add("rucio:data:set")
	g.refuses("the same bytes", "admin", "node", "remove", "b")
	g.Write(a, "9d/f", []byte("good"))
	g.Run("admin", "node", "remove", "a")
	g.refuses("the same bytes", "admin", "node", "remove", "b")
}

// The whole path of a grid site: Rucio names the files, tokens are renewed, and the files are on tape.
func TestJobsOverFilesOnTapeShareTheirRecalls(t *testing.T) {
	t.Parallel()
	g, dir := start(t, func(*api.Settings) {}), t.TempDir()
	var files []remotetest.RucioFile
	var want strings.Builder
	for i := range 30 {
		files = append(files, remotetest.RucioFile{Name: fmt.Sprintf("%02d.tape", i), Content: fmt.Sprint(i, ","), RSEs: []string{"TAPE"}})
		g.Write(dir, "pnfs/TAPE/rucio/"+files[i].Name, []byte(files[i].Content))
		want.WriteString(files[i].Content)
	}
	files[0].RSEs = []string{"TAPE", "DISK"}
	tape, provider := &remotetest.Tape{Disk: http.FileServer(http.Dir(dir)), Mount: 3 * time.Second}, &remotetest.Provider{Life: 4 * time.Second}
	catalogue, cert := g.serveTLS(&remotetest.Rucio{Collections: map[string][]remotetest.RucioFile{"raw": files}})
	site, _ := g.serveTLS(provider.Guard(tape))
	g.addOrigin("tape", site.URL+"/pnfs/TAPE/rucio", "--archive-ca", remotetest.Authority(t, site), "--archive-cert", cert,
		"--archive-oauth", provider.Client(t, site.URL+"/token"), "--rucio", g.rucioFile(catalogue, "TAPE", ""), "--spool-size", "10MB")
	disk := t.TempDir()
	g.Write(disk, files[0].Name, []byte(files[0].Content))
	g.addOrigin("with-disks", disk, "--rucio", g.rucioFile(catalogue, "DISK", "prefix: /pnfs/DISK/rucio\ncert: "+cert))
	g.add("rucio:data:raw")
	if origins := g.entries("d")[0].GetOrigins(); !slices.Equal(origins, []string{"with-disks"}) {
		t.Errorf("a file that is on disk too is first asked of %v", origins)
	}
	task := g.Run("submit", "--dataset", "d", "--files-per-job", "3", "--wait", "--", "cat", "{inputs}")
	var got strings.Builder
	for job := range 10 {
		got.WriteString(g.Run("logs", fmt.Sprint(task, ".", job)))
	}
	if recalls, early := tape.Counts(); got.String() != want.String() || recalls > 3 || early > 0 || provider.Given.Load() < 2 {
		t.Errorf("read %q by %d recalls and %d early reads, with %d tokens", got.String(), recalls, early, provider.Given.Load())
	}
}

func TestARecallThatIsTheOnlyWorkFailsNoCheck(t *testing.T) {
	t.Parallel()
	g, dir := start(t, func(s *api.Settings) { s.LeaseS = 2 }), t.TempDir()
	g.Write(dir, "run/cold.tape", []byte("cold"))
	site := httptest.NewServer(&remotetest.Tape{Disk: &webdav.Handler{FileSystem: webdav.Dir(dir), LockSystem: webdav.NewMemLS()}, Mount: time.Hour})
	defer site.Close()
	g.addOrigin("tape", site.URL)
	g.Write(g.Archive, "other/file", nil)
	g.add("run/")
	g.Run("submit", "--dataset", "d", "--", "cat", "{inputs}")
	checkSays := func(want int, text string) {
		g.Eventually(fmt.Sprintf("the check to exit %d with %q", want, text), func() bool {
			stdout, stderr, code := g.Try("grid", "--check")
			return code == want && strings.Contains(stdout+stderr, text)
		})
	}
	checkSays(0, "recalled from tape")
	for _, p := range g.Processes() {
		if p.Role == "pilot" {
			g.Kill(p.Name)
		}
	}
	checkSays(1, "no pilot takes work")
}
