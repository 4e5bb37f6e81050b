package backend

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// An API server before 1.33 answers with the pod that it has stored, which lacks hostUsers. One behind a balancer may do so for only some calls.
func TestAPodThatLosesItsUserNamespaceDoesNotStay(t *testing.T) {
	for name, c := range map[string]struct {
		dropsFrom int
		pod       object
		calls     []string
		refused   bool
	}{
		"kept":               {9, nil, []string{"POST All", "POST"}, false},
		"dropped":            {1, nil, []string{"POST All"}, true},
		"dropped in earnest": {2, nil, []string{"POST All", "POST", "DELETE"}, true},
		"not asked for":      {1, object{"spec": object{"hostUsers": nil}}, []string{"POST"}, false},
	} {
		var calls []string
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			calls = append(calls, strings.TrimSpace(r.Method+" "+r.URL.Query().Get("dryRun")))
			var pod struct{ Spec object }
			if _ = json.NewDecoder(r.Body).Decode(&pod); len(calls) >= c.dropsFrom {
				delete(pod.Spec, "hostUsers")
			}
			_ = json.NewEncoder(w).Encode(pod)
		}))
		job := newJob(t, t.TempDir())
		job.TokenFile = filepath.Join(t.TempDir(), "token")
		check(t, os.WriteFile(job.TokenFile, nil, 0o600))
		k, err := NewKubernetes(job, KubernetesConfig{Server: server.URL, TokenFile: job.TokenFile, Namespace: "tess", Pod: c.pod})
		check(t, err)
		err = k.Start(t.Context(), "tess-a-1")
		if server.Close(); !slices.Equal(calls, c.calls) || (err != nil) != c.refused || c.refused && !errors.Is(err, errNoUserNamespace) {
			t.Errorf("%s: calls %q, error %v", name, calls, err)
		}
	}
}
