package backend

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/factory/backend/peertest"
)

func openARC(t *testing.T, job Job, cfg ARCConfig) *ARC {
	a, err := NewARC(job, cfg)
	check(t, err)
	return a
}

func TestRealARCWithACertificate(t *testing.T) {
	t.Parallel()
	ce := peertest.ARC(t)
	conforms(t, newJob(t, ce.Dir), func(job Job) Backend {
		ce.Inform()
		return openARC(t, job, ARCConfig{CE: ce.Address(), CA: ce.CA, CertificateFile: ce.CertificateFile})
	})
}

func TestRealARCTakesRenewedTokensAndSaysWhyItRefuses(t *testing.T) {
	t.Parallel()
	ce := peertest.ARC(t)
	job := newJob(t, ce.Dir)
	job.Setup, job.Memory, job.Disk = "echo no scratch here; exit 3", 4<<30, 8<<30
	cfg := ARCConfig{CE: ce.Address(), CA: ce.CA, Queue: "grid", OAuth: &ARCClient{TokenURL: ce.TokenURL, ClientID: "factory", SecretFile: ce.SecretFile}}
	a := openARC(t, job, cfg)
	check(t, a.Start(t.Context(), "tess-a-1"))
	id := ce.Jobs()[0]
	var asked []byte
	waittest.Until(t, "the batch system to be asked", func() bool {
		asked, _ = os.ReadFile(ce.Dir + "/../control/job." + id + ".grami")
		return strings.Contains(string(asked), "joboption_queue")
	})
	for _, want := range []string{"joboption_count=2\n", "joboption_countpernode=2\n", "joboption_memory=2048\n", "joboption_walltime=3600\n"} {
		if !strings.Contains(string(asked), want) {
			t.Errorf("the batch system is not asked for %s", want)
		}
	}
	waittest.Until(t, "the failed pilot to be cleaned, and the token renewed", func() bool {
		listed, err := a.List(t.Context())
		check(t, err, a.Sweep(t.Context(), listed))
		return len(ce.Jobs()) == 0 && ce.Issued.Load() > 1
	})
	if log := awaitFile(t, job.Log("tess-a-1")); !strings.Contains(log, "no scratch here") {
		t.Errorf("its log is %q", log)
	}

	cfg.Queue = "none"
	if err := openARC(t, job, cfg).Start(t.Context(), "tess-a-2"); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "queue none") {
		t.Errorf("with a wrong queue: %v", err)
	}
	cfg.OAuth, cfg.TokenFile = nil, ce.SecretFile
	if pilots, err := openARC(t, job, cfg).List(t.Context()); err == nil || !strings.Contains(err.Error(), "403") {
		t.Errorf("with a wrong token: %v, %v", pilots, err)
	}
}

// The real element here runs every job at once, and never loses one from its list.
func TestARCCountsAJobThatIsQueuedUnlistedOrOfAnUnknownState(t *testing.T) {
	listed := "<job><id>a</id></job><job><id>b</id></job><job><id>c</id></job><job><id>d</id></job>"
	docs := map[string]string{
		"a": "<State>arcrest:RUNNING</State>", "b": "<Name>tess-a-b</Name><State>emies:processing</State><State>arcrest:RUNNING</State>",
		"c": "<Name>tess-a-c</Name><State>arcrest:NOVEL</State>", "d": "<Name>theirs</Name><State>arcrest:RUNNING</State>",
	}
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked, _ := io.ReadAll(r.Body)
		switch {
		case strings.HasSuffix(r.URL.Path, "/a/diagnose/description"):
			_, _ = w.Write(new(ARC).activity("tess-a-a"))
		case r.FormValue("state") != "":
			fmt.Fprint(w, "<jobs/>")
		case r.Method == http.MethodGet:
			fmt.Fprintf(w, "<jobs>%s</jobs>", listed)
		default:
			fmt.Fprint(w, "<jobs>")
			for id, doc := range docs {
				if strings.Contains(string(asked), "<id>"+id) {
					fmt.Fprintf(w, "<job><status-code>200</status-code><id>%s</id><info_document><ComputingActivity>%s</ComputingActivity></info_document></job>", id, doc)
				}
			}
			fmt.Fprint(w, "</jobs>")
		}
	}))
	defer mock.Close()
	job := newJob(t, t.TempDir())
	a := openARC(t, job, ARCConfig{CE: mock.URL, TokenFile: job.Logs + "/token"})
	check(t, os.WriteFile(job.Logs+"/token", []byte("t"), 0o600))
	for range 2 {
		pilots, err := a.List(t.Context())
		states := map[string]State{}
		for _, p := range pilots {
			states[p.Name] = p.State
		}
		if got := fmt.Sprint(states); err != nil || got != "map[tess-a-a:pending tess-a-b:running tess-a-c:pending]" {
			t.Errorf("with the list %q: %s, %v", listed, got, err)
		}
		listed = ""
	}
	delete(docs, "b")
	if pilots, err := a.List(t.Context()); err == nil {
		t.Errorf("an answer that leaves a job out passes for the whole: %v", pilots)
	}
}
