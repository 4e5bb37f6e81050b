package backend

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/factory/backend/peertest"
)

func TestRealKubernetesAPI(t *testing.T) {
	server := peertest.Kubernetes(t)
	job := newJob(t, server.Dir)
	job.Disk, job.Notice = 1<<30, 30*time.Second
	open := func(job Job, pod object) *Kubernetes {
		k, err := NewKubernetes(job, KubernetesConfig{Server: server.Server, CAFile: server.CAFile, TokenFile: server.TokenFile, Namespace: "tess", Image: "pilot", Pod: pod})
		check(t, err)
		return k
	}
	t.Run("requests and states", func(t *testing.T) {
		job := job
		job.GPUs, job.Setup = 2, "echo $$"
		k := open(job, object{"metadata": object{"labels": object{"queue": "q", factoryLabel: "hidden"}}, "spec": object{"activeDeadlineSeconds": nil, "restartPolicy": "Always"}})
		check(t, k.Start(t.Context(), "tess-a-3"))
		contains(t, server.Kubectl("get", "pod/tess-a-3", "-o", "jsonpath={.metadata.labels.queue} <{.spec.activeDeadlineSeconds}> {.spec.restartPolicy} {.spec.containers[0]}"), "q <> Never",
			`"requests":{"cpu":"2","ephemeral-storage":"1342177280","memory":"1073741824","nvidia.com/gpu":"2"}`, "echo $$$$", "CUDA_VISIBLE_DEVICES-0,1")
		server.SetStatus("pod/tess-a-3", `{"conditions": [{"type": "PodScheduled", "status": "False", "reason": "Unschedulable", "message": "0/3 nodes"}]}`)
		awaitListed(t, k, "tess-a-3", "Waits:Unschedulable: 0/3 nodes Stuck: ")
		server.SetStatus("pod/tess-a-3", `{"containerStatuses": [{"name": "pilot", "state": {"waiting": {"reason": "ImagePullBackOff"}}}]}`)
		awaitListed(t, k, "tess-a-3", "Stuck:ImagePullBackOff")
		server.SetStatus("pod/tess-a-3", `{"phase": "Failed", "containerStatuses": [{"name": "pilot", "state": {"terminated": {"exitCode": 127, "message": "no curl"}}}]}`)
		check(t, k.Sweep(t.Context(), nil))
		contains(t, awaitFile(t, job.Log("tess-a-3")), "no curl")
		if left := server.Kubectl("get", "pods", "-o", "name"); left != "" {
			t.Errorf("%s has ended, and is left", left)
		}
		if err := open(job, object{"spec": object{"nodeSelecter": object{}}}).Start(t.Context(), "tess-a-4"); !errors.Is(err, ErrRefused) {
			t.Errorf("a misspelt field gave %v", err)
		} else {
			contains(t, err.Error(), "nodeSelecter", "1.33")
		}
	})
	t.Run("a namespace's default limits", func(t *testing.T) {
		for i, c := range []struct{ defaults, want string }{
			{`{"cpu": "1"}`, `{"cpu":"2","memory":"1073741824"}`},
			{`{"ephemeral-storage": "1Mi"}`, `{"ephemeral-storage":"1342177280","memory":"1073741824"}`},
			{`{"cpu": "1", "ephemeral-storage": "1Mi"}`, `{"cpu":"2","ephemeral-storage":"1342177280","memory":"1073741824"}`},
		} {
			file, name := server.Dir+"/range.json", fmt.Sprint("tess-a-limited", i)
			check(t, os.WriteFile(file, []byte(`{"apiVersion": "v1", "kind": "LimitRange", "metadata": {"name": "defaults"},
				"spec": {"limits": [{"type": "Container", "default": `+c.defaults+`}]}}`), 0o644))
			server.Kubectl("create", "-f", file)
			awaitLimits(t, server, c.defaults)
			k := open(job, nil)
			check(t, k.Start(t.Context(), name))
			contains(t, server.Kubectl("get", "pod/"+name, "-o", "jsonpath={.spec.containers[0].resources.limits}"), c.want)
			check(t, k.Stop(t.Context(), Pilot{Name: name}))
			server.Kubectl("delete", "-f", file)
			awaitLimits(t, server, "")
		}
	})
	t.Run("many pages", func(t *testing.T) {
		const pods = podsPerPage + 1
		k := open(job, nil)
		var g errgroup.Group
		g.SetLimit(8)
		for i := range pods {
			g.Go(func() error { return k.Start(t.Context(), fmt.Sprint("tess-a-many", i)) })
		}
		check(t, g.Wait())
		pilots, err := k.List(t.Context())
		if len(pilots) != pods {
			t.Errorf("%d of %d pods are listed: %v", len(pilots), pods, err)
		}
		for _, p := range pilots {
			g.Go(func() error { return k.Stop(t.Context(), p) })
		}
		check(t, g.Wait())
	})
	server.Kubelet()
	conforms(t, job, func(job Job) Backend { return open(job, object{"spec": object{"nodeName": "here"}}) })

	k := open(job, nil)
	check(t, os.WriteFile(server.TokenFile, []byte("expired"), 0o600))
	_, err := k.List(t.Context())
	contains(t, fmt.Sprint(err), "Unauthorized")
}

// awaitLimits waits until the server fills in these default limits, since it takes them from a cache.
func awaitLimits(t *testing.T, server *peertest.API, defaults string) {
	t.Helper()
	waittest.Until(t, "the default limits "+defaults, func() bool {
		got := server.Kubectl("run", "probe", "--image=none", "--dry-run=server", "-o", "jsonpath={.spec.containers[0].resources.limits}")
		return got == strings.ReplaceAll(defaults, " ", "")
	})
}
