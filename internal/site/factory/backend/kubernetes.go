package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// KubernetesConfig is the kubernetes section of a site's file.
type KubernetesConfig struct {
	Server    string `yaml:"server"`     // the API server's URL
	CAFile    string `yaml:"ca_file"`    // a file with the cluster's authority (default this machine's authorities)
	TokenFile string `yaml:"token_file"` // a file with a service account's token, which is read again for each call
	Namespace string `yaml:"namespace"`  // the namespace for the pods
	Image     string `yaml:"image"`      // the pods' image, which is the system that jobs see

	Pod       map[string]any `yaml:"pod"`       // fields to merge into each pod
	Container map[string]any `yaml:"container"` // fields to merge into its one container
}

// Kubernetes runs each pilot as a bare pod. A Job would replace pods behind the factory's back, and hide a quota's refusal.
type Kubernetes struct {
	job Job
	cfg KubernetesConfig
	api *kubeAPI
}

type object = map[string]any

const (
	factoryLabel = "tess-factory"
	tokenMount   = "/run/tess"
	podsPerPage  = 250
)

// NewKubernetes makes no call.
func NewKubernetes(job Job, cfg KubernetesConfig) (*Kubernetes, error) {
	api, err := newKubeAPI(cfg)
	return &Kubernetes{job, cfg, api}, err
}

// factory labels its pods, and names the secret that holds the site's token.
func (k *Kubernetes) factory() string { return strings.TrimSuffix(k.job.Prefix, "-") }

// openEnded lists the requests to leave without a limit, best first. A limit on cores would throttle the pilot together with its jobs,
// and under one on the disk, one job's excess would evict them all. But a namespace may demand a limit, or fill in one that is below the request.
func openEnded() [][]string {
	return [][]string{{"cpu", "ephemeral-storage"}, {"ephemeral-storage"}, {"cpu"}, nil}
}

func (k *Kubernetes) pod(job Job, name string, unlimited []string) object {
	requests := object{"cpu": job.Cores, "memory": job.Memory, "ephemeral-storage": job.roomyDisk(), "nvidia.com/gpu": int64(job.GPUs)}
	maps.DeleteFunc(requests, func(_ string, amount any) bool { return amount == int64(0) })
	limits := maps.Clone(requests)
	for _, resource := range unlimited {
		delete(limits, resource)
	}
	volumes, mounts := []any{object{"name": "tess-scratch", "emptyDir": object{}}}, []any{object{"name": "tess-scratch", "mountPath": "/tmp"}}
	if job.TokenFile == "" {
		job.TokenFile = tokenMount + "/token"
		volumes = append(volumes, object{"name": "tess-token", "secret": object{"secretName": k.factory()}})
		mounts = append(mounts, object{"name": "tess-token", "mountPath": tokenMount, "readOnly": true})
	}
	unconfined := object{"type": "Unconfined"}
	container := object{
		"name": "pilot", "image": k.cfg.Image, "volumeMounts": mounts, "resources": object{"requests": requests, "limits": limits},
		// The kubelet expands $(NAME) in a command, and makes $ of $$.
		"command":                  []any{"/bin/sh", "-c", strings.ReplaceAll(job.script(name, job.ownGPUs(), "exec"), "$", "$$")},
		"terminationMessagePolicy": "FallbackToLogsOnError",
		// Sandboxes make namespaces and mount /proc, which a runtime's defaults forbid.
		"securityContext": object{"seccompProfile": unconfined, "appArmorProfile": unconfined, "procMount": "Unmasked"},
	}
	spec := object{
		"containers": []any{merged(container, k.cfg.Container)}, "volumes": volumes, "hostUsers": false,
		"automountServiceAccountToken": false, "enableServiceLinks": false, "terminationGracePeriodSeconds": seconds(job.Notice),
	}
	if job.Time > 0 {
		spec["activeDeadlineSeconds"] = seconds(job.Time + imagePull)
	}
	// What the limits rest on comes last.
	return merged(merged(object{"spec": spec}, k.cfg.Pod), object{"apiVersion": "v1", "kind": "Pod",
		"metadata": object{"name": name, "labels": object{factoryLabel: k.factory()}}, "spec": object{"restartPolicy": "Never"}})
}

// imagePull is allowed for in a pod's deadline, which counts from before its script starts.
const imagePull = 10 * time.Minute

// merged returns base with more. Objects are merged and lists joined; a null removes a key, and any other value replaces it.
func merged(base, more object) object {
	out := object{}
	maps.Copy(out, base)
	for key, value := range more {
		switch value := value.(type) {
		case nil:
			delete(out, key)
		case object:
			old, _ := out[key].(object)
			out[key] = merged(old, value)
		case []any:
			old, _ := out[key].([]any)
			out[key] = slices.Concat(old, value)
		default:
			out[key] = value
		}
	}
	return out
}

// Start implements Backend. The secret is written each time, so it is never older than the factory's token.
func (k *Kubernetes) Start(ctx context.Context, name string) error {
	if k.job.TokenFile == "" {
		secret := object{"apiVersion": "v1", "kind": "Secret", "metadata": object{"name": k.factory()}, "data": object{"token": []byte(k.job.Token + "\n")}}
		if err := k.api.call(ctx, http.MethodPatch, "secrets/"+k.factory(), secret, nil); err != nil {
			return fmt.Errorf("%w: store the site's token: %w", ErrRefused, err)
		}
	}
	var err error
	for _, unlimited := range openEnded() {
		err = k.create(ctx, name, k.pod(k.job, name, unlimited))
		if unmade := hasStatus(err, http.StatusUnprocessableEntity) || hasStatus(err, http.StatusForbidden); !unmade || errors.Is(err, errNoUserNamespace) {
			break
		}
	}
	if hasStatus(err, http.StatusBadRequest) {
		return fmt.Errorf("%w; unless that comes from kubernetes.pod or kubernetes.container, the cluster is too old: use Kubernetes 1.33 or later", err)
	}
	return err
}

func (k *Kubernetes) create(ctx context.Context, name string, pod object) error {
	if spec, _ := pod["spec"].(object); spec["hostUsers"] != false {
		return k.api.call(ctx, http.MethodPost, createPod, pod, nil)
	}
	// A server may drop hostUsers in silence, and keep the unconfined profiles. It answers with what it stores, or in a dry run would store.
	if err := k.createApart(ctx, createPod+"&dryRun=All", pod); errors.Is(err, ErrThrottled) || errors.Is(err, ErrRefused) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err) // since nothing has been made
	}
	err := k.createApart(ctx, createPod, pod)
	if errors.Is(err, errNoUserNamespace) {
		return errors.Join(err, k.Stop(ctx, Pilot{Name: name}))
	}
	return err
}

const createPod = "pods?fieldValidation=Strict"

var errNoUserNamespace = errors.New("this cluster drops a pod's user namespace (hostUsers: false), so the pod would run unconfined on its node; " +
	"use Kubernetes 1.33 or later, or turn on its features UserNamespacesSupport and ProcMountType")

// createApart makes a pod that has a user namespace of its own.
func (k *Kubernetes) createApart(ctx context.Context, path string, pod object) error {
	var stored struct{ Spec struct{ HostUsers *bool } }
	err := k.api.call(ctx, http.MethodPost, path, pod, &stored)
	if err == nil && (stored.Spec.HostUsers == nil || *stored.Spec.HostUsers) {
		return errNoUserNamespace
	}
	return err
}

type kubeCause struct{ Type, Status, Reason, Message string }

func (c kubeCause) String() string { return strings.Trim(c.Reason+": "+c.Message, ": ") }

type kubePod struct {
	Metadata struct{ Name string }
	Status   struct {
		kubeCause
		Phase                                    string
		Conditions                               []kubeCause
		InitContainerStatuses, ContainerStatuses []struct {
			State struct{ Waiting, Terminated kubeCause }
		}
	}
}

// pods lists the factory's pods that match a selector of fields. Such a list is never stale.
func (k *Kubernetes) pods(ctx context.Context, fields string) (pods []kubePod, err error) {
	query := url.Values{"labelSelector": {factoryLabel + "=" + k.factory()}, "fieldSelector": {fields}, "limit": {fmt.Sprint(podsPerPage)}}
	for {
		var page struct {
			Metadata struct{ Continue string }
			Items    []kubePod
		}
		if err := k.api.call(ctx, http.MethodGet, "pods?"+query.Encode(), nil, &page); err != nil {
			return nil, err
		}
		if pods = append(pods, page.Items...); page.Metadata.Continue == "" {
			// A name becomes a path on the factory's machine.
			return slices.DeleteFunc(pods, func(pod kubePod) bool {
				return !strings.HasPrefix(pod.Metadata.Name, k.job.Prefix) || strings.Contains(pod.Metadata.Name, "/")
			}), nil
		}
		query.Set("continue", page.Metadata.Continue)
	}
}

// List implements Backend. A pod that is being deleted counts until it is gone.
func (k *Kubernetes) List(ctx context.Context) (pilots []Pilot, err error) {
	pods, err := k.pods(ctx, "status.phase!=Succeeded,status.phase!=Failed")
	for _, pod := range pods {
		p := Pilot{Name: pod.Metadata.Name, ID: pod.Metadata.Name, State: Pending}
		switch pod.Status.Phase {
		case "Running":
			p.State = Running
		case "Unknown":
			p.State, p.Waits = Running, "Kubernetes cannot reach its node"
		}
		for _, condition := range pod.Status.Conditions {
			if condition.Type == "PodScheduled" && condition.Status == "False" {
				p.Waits = condition.String()
			}
		}
		for _, container := range slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses) {
			if why := container.State.Waiting; why.Reason == "ContainerCreating" || why.Reason == "PodInitializing" {
				p.Waits = why.String()
			} else {
				p.Stuck = cmp.Or(p.Stuck, why.String())
			}
		}
		pilots = append(pilots, p)
	}
	return pilots, err
}

// Sweep implements Sweeper. A pod that failed has the end of its output in its status.
func (k *Kubernetes) Sweep(ctx context.Context, _ []Pilot) error {
	pods, err := k.pods(ctx, "status.phase!=Pending,status.phase!=Running,status.phase!=Unknown")
	for _, pod := range pods {
		name, said := pod.Metadata.Name, pod.Status.String()
		for _, container := range slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses) {
			said += "\n" + container.State.Terminated.String()
		}
		if err := errors.Join(os.WriteFile(k.job.Log(name), []byte(said), 0o600), k.Stop(ctx, Pilot{Name: name})); err != nil {
			return err
		}
	}
	return err
}

// Stop implements Backend.
func (k *Kubernetes) Stop(ctx context.Context, p Pilot) error {
	if err := k.api.call(ctx, http.MethodDelete, "pods/"+url.PathEscape(p.Name), nil, nil); !hasStatus(err, http.StatusNotFound) {
		return err
	}
	return nil
}

// Lag implements Backend.
func (*Kubernetes) Lag() time.Duration { return 0 }

// Describe implements Backend.
func (k *Kubernetes) Describe(name string) string {
	text, _ := yaml.Marshal(k.pod(k.job.redacted(), name, openEnded()[0])) // it is made of what YAML can hold
	return "POST " + k.api.base + "pods\n" + string(text)
}
