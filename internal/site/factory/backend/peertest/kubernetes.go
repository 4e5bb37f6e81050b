package peertest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// API is a real Kubernetes API server, to which deploy/kubernetes.yaml has been applied.
type API struct {
	*Cluster
	Server, CAFile string
	TokenFile      string // of the factory's account
}

// Kubernetes starts a server with no nodes.
func Kubernetes(t *testing.T) *API {
	t.Helper()
	c := prepare(t, "kubernetes", "KUBERNETES_PREFIX", "a folder with bin/kube-apiserver, bin/kubectl and bin/etcd", 3).up()
	k := &API{c, "https://" + c.Address(), c.top() + "/certs/apiserver.crt", c.Dir + "/account.token"}
	k.Kubectl("apply", "-f", c.source+"/deploy/kubernetes.yaml")
	k.Kubectl("create", "serviceaccount", "default") // as a controller would
	c.check(os.WriteFile(k.TokenFile, []byte(k.Kubectl("create", "token", "factory")), 0o600))
	return k
}

// Kubectl runs in the pilots' namespace.
func (k *API) Kubectl(args ...string) string {
	k.t.Helper()
	return k.Run(append([]string{"kubectl", "-n", "tess"}, args...)...)
}

// SetStatus merges JSON into an object's status, if it still exists.
func (k *API) SetStatus(object, status string) {
	_ = k.Command("kubectl", "-n", "tess", "patch", object, "--subresource=status", "--type=merge", "-p", `{"status": `+status+"}").Run()
}

type item struct {
	Kind     string
	Metadata struct{ Name, DeletionTimestamp string }
	Data     map[string][]byte
	Spec     struct {
		Containers []struct{ Command []string }
		Volumes    []struct{ Secret struct{ SecretName string } }
	}
}

// Kubelet stands in for one until the test ends. It runs each pod's command as a plain process.
// The API server gives a pod its grace only if the pod has a nodeName.
func (k *API) Kubelet() {
	var working sync.WaitGroup
	k.t.Cleanup(working.Wait)
	working.Go(func() {
		deleted := map[string]chan struct{}{}
		for ; k.t.Context().Err() == nil; time.Sleep(200 * time.Millisecond) {
			var list struct{ Items []item }
			out, _ := k.Command("kubectl", "-n", "tess", "get", "pods,secrets", "-o", "json").Output()
			_ = json.Unmarshal(out, &list)
			for _, secret := range list.Items {
				if _, err := os.Stat(k.Dir + "/" + secret.Metadata.Name); secret.Kind == "Secret" && err != nil {
					_ = os.WriteFile(k.Dir+"/"+secret.Metadata.Name, secret.Data["token"], 0o600)
				}
			}
			for _, pod := range list.Items {
				if pod.Kind == "Pod" && deleted[pod.Metadata.Name] == nil {
					word := make(chan struct{}, 1)
					deleted[pod.Metadata.Name] = word
					working.Go(func() { k.runPod(pod, word) })
				}
				if word := deleted[pod.Metadata.Name]; pod.Metadata.DeletionTimestamp != "" && len(word) == 0 {
					word <- struct{}{}
				}
			}
		}
	})
}

func (k *API) runPod(pod item, deleted <-chan struct{}) {
	name, argv, secret := "pod/"+pod.Metadata.Name, pod.Spec.Containers[0].Command, ""
	for _, volume := range pod.Spec.Volumes {
		secret += volume.Secret.SecretName
	}
	argv[2] = strings.NewReplacer("$$", "$", "/run/tess/token", k.Dir+"/"+secret).Replace(argv[2])
	var log strings.Builder
	cmd := exec.CommandContext(k.t.Context(), argv[0], argv[1:]...)
	cmd.Stderr, cmd.Cancel = &log, func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Start(); err != nil {
		return
	}
	k.SetStatus(name, `{"phase": "Running"}`)
	ended := make(chan bool, 1)
	go func() { ended <- cmd.Wait() != nil }()
	select {
	case <-deleted:
		_ = cmd.Cancel()
		<-ended
	case failed := <-ended:
		if message, _ := json.Marshal(log.String()); failed {
			k.SetStatus(name, fmt.Sprintf(`{"phase": "Failed", "containerStatuses": [{"name": "pilot", "state": {"terminated": {"exitCode": 1, "reason": "Error", "message": %s}}}]}`, message))
		} else {
			k.SetStatus(name, `{"phase": "Succeeded"}`)
		}
		select {
		case <-deleted: // just as it ended
		case <-k.t.Context().Done():
			return
		}
	}
	_ = k.Command("kubectl", "-n", "tess", "delete", name, "--force").Run()
}
