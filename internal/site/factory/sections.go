package factory

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/json"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"example.org/tess/internal/site/factory/backend"
	"example.org/tess/internal/syntax/textfile"
)

// site checks the back end and its section.
func (l *loader) site() {
	known := false
	for _, section := range []struct {
		name  string
		given bool
		check func()
	}{
		{"local", false, l.local}, {"slurm", l.Slurm != nil, l.slurm}, {"htcondor", l.HTCondor != nil, l.htcondor}, {"arc", l.ARC != nil, l.arc},
		{"kubernetes", l.Kubernetes != nil, l.kubernetes}, {"ec2", l.EC2 != nil, l.ec2}, {"commands", l.Commands != nil, l.commands},
	} {
		if section.name == l.Backend {
			known = true
			section.check()
		} else {
			l.need(!section.given, section.name, "is given, but the backend is %s", l.Backend)
		}
	}
	l.need(known, "backend", "must be local, slurm, htcondor, arc, kubernetes, ec2 or commands, which has presets for PBS and LSF")
}

// secret checks a key that may name a file on this machine, which holds so many words.
func (l *loader) secret(key string, path *string, what string, words ...int) {
	if *path != "" {
		*path = l.resolve(key, *path)
		text, err := textfile.Read(*path)
		l.need(err == nil, key, "cannot be read: %v", err)
		l.need(err != nil || slices.Contains(words, len(bytes.Fields(text))), key, "must hold %s, and nothing else", what)
	}
}

func matches(pattern, text string) bool {
	return regexp.MustCompile("^(?:" + pattern + ")$").MatchString(text)
}

func (l *loader) local() {
	p := &l.Pilot
	if filepath.IsAbs(p.Program) && p.Setup == "" { // which could fetch it
		_, err := exec.LookPath(p.Program)
		l.need(err == nil, "pilot.program", "cannot be run: %v", err)
	}
	l.need(p.GPUs == 0 || p.Cores <= 0 || l.limit() <= 1, "pilot.gpus", "needs max_pilots: 1 here, since local pilots would lend the same devices")
}

func (l *loader) slurm() {
	l.Slurm = cmp.Or(l.Slurm, &backend.SlurmConfig{})
	l.need(l.Slurm.MinTime <= l.Pilot.Time, "slurm.min_time", "is longer than pilot.time")
	for _, option := range l.Slurm.Options {
		// sbatch takes any unique start of an option's name.
		multiplies := matches(`-a.*|--ar(r|ra|ray)?(=.*)?`, option) || l.wholeNodes() && matches(`-N.*|--nodes(=.*)?`, option)
		l.need(!multiplies, "slurm.options", "cannot have %s, with which there would be more pilots than the factory counts against its limits", option)
		l.need(!matches(`--[\w-]+\s.*`, option), "slurm.options", "has %q: write it with =, or as two items", option)
	}
	if least := l.Slurm.Nodes.Least; least > 1 && l.Pilot.Cores > 0 {
		allowed := min(l.limit(), most(l.MaxPending), policy{ledger: &ledger{}, cfg: l.Config}.affordable())
		l.need(allowed <= 0 || allowed >= least, "slurm.nodes", "needs %d pilots, one for each node, but the limits allow %d", least, allowed)
	}
}

func (l *loader) htcondor() {
	l.HTCondor = cmp.Or(l.HTCondor, &backend.HTCondorConfig{})
	l.Pilot.Program = cmp.Or(l.Pilot.Program, autoProgram)
	h := l.HTCondor
	l.need(matches(`[\w.-]*`, h.CE) || matches(`[\w.-]+:\d+`, h.CE) && hasPort(h.CE), "htcondor.ce", "must be HOST or HOST:PORT")
	l.need(h.TokenFile == "" || h.CE != "", "htcondor.token_file", "is for a compute entrypoint, and ce names none")
	l.secret("htcondor.token_file", &h.TokenFile, "a token", 1)
	for _, line := range h.Submit {
		l.need(matches(`\s*\+?[\w.]+\s*=(.*[^\\\s])? *`, line), "htcondor.submit", "has %q, which is not one line of the form KEY = VALUE", line)
	}
}

func (l *loader) arc() {
	l.ARC = cmp.Or(l.ARC, &backend.ARCConfig{})
	l.Pilot.Program = cmp.Or(l.Pilot.Program, autoProgram)
	a, before := l.ARC, len(l.problems)
	l.need(matches(`[\w.-]+(:\d+)?|https://[^\s?#@]+`, a.CE), "arc.ce", "must be HOST, HOST:PORT or a URL with https")
	l.need(l.Pilot.Time > 0, "pilot.time", "must say how long a pilot may run, or its queue would end it unawares")
	ways := slices.DeleteFunc([]bool{a.TokenFile != "", a.OAuth != nil, a.CertificateFile != ""}, func(given bool) bool { return !given })
	l.need(len(ways) == 1, "arc", "needs one of token_file, oauth and certificate_file")
	l.secret("arc.token_file", &a.TokenFile, "a token", 1)
	if c := a.OAuth; c != nil {
		l.need(matches(`https://\S+`, c.TokenURL) && c.ClientID != "" && c.SecretFile != "", "arc.oauth", "needs a token_url with https, a client_id and a secret_file")
		l.secret("arc.oauth.secret_file", &c.SecretFile, "the client's secret", 1)
	}
	if a.CertificateFile != "" {
		a.CertificateFile = l.resolve("arc.certificate_file", a.CertificateFile)
		_, err := tls.LoadX509KeyPair(a.CertificateFile, a.CertificateFile)
		l.need(err == nil, "arc.certificate_file", "must hold a certificate and its key, with no password: %v", err)
	}
	if a.CA != "" {
		a.CA = l.resolve("arc.ca", a.CA)
	}
	_, err := backend.NewARC(backend.Job{}, *a)
	l.need(err == nil || len(l.problems) > before, "arc.ca", "is no good: %v", err)
}

func (l *loader) kubernetes() {
	l.Kubernetes = cmp.Or(l.Kubernetes, &backend.KubernetesConfig{})
	k := l.Kubernetes
	server, err := url.Parse(k.Server)
	l.need(err == nil && server.Scheme == "https" && server.Host != "", "kubernetes.server", "must be the API server's URL, like https://HOST:6443")
	l.need(matches(`[a-z0-9-]{1,63}`, k.Namespace), "kubernetes.namespace", "must name a namespace")
	l.need(k.Image != "", "kubernetes.image", "is missing")
	l.need(k.TokenFile != "", "kubernetes.token_file", "must name a file with a service account's token")
	l.secret("kubernetes.token_file", &k.TokenFile, "a token", 1)
	if k.CAFile != "" {
		k.CAFile = l.resolve("kubernetes.ca_file", k.CAFile)
	}
	_, err = backend.NewKubernetes(backend.Job{}, *k)
	l.need(err == nil, "kubernetes.ca_file", "is no good: %v", err)
	_, err = json.Marshal([]any{k.Pod, k.Container})
	l.need(err == nil, "kubernetes", "has a pod or container that is not JSON; quote keys that are numbers: %v", err)
	for _, part := range []string{"metadata", "spec"} {
		value, given := k.Pod[part]
		_, merges := value.(map[string]any)
		l.need(merges || !given, "kubernetes.pod."+part, "must have keys under it, since anything else would replace the factory's own")
	}
	l.need(l.Pilot.Memory > 0, "pilot.memory", "must say what to request for a pod, which would otherwise lend its whole node's")
	l.need(l.Pilot.Disk > 0, "pilot.disk", "must say what to request for a pod, which would otherwise lend its whole node's")
	l.Pilot.Program = cmp.Or(l.Pilot.Program, autoProgram)
}

func (l *loader) ec2() {
	l.EC2 = cmp.Or(l.EC2, &backend.EC2Config{})
	e, p := l.EC2, &l.Pilot
	l.need(l.MaxCores != nil, "max_cores", "must cap a cloud site")
	l.need(matches(`[\w-]+`, e.Region), "ec2.region", "must name one, like eu-west-1")
	l.need(matches(`|https?://\S+`, e.Endpoint), "ec2.endpoint", "must be a URL")
	l.need((e.InstanceType == "") != (len(e.InstanceTypes) == 0), "ec2.instance_type", "or instance_types is needed, and not both")
	l.need(e.Subnet == "" || len(e.Subnets) == 0, "ec2.subnet", "and subnets cannot both be given")
	l.need(!slices.Contains(slices.Concat(e.InstanceTypes, e.Subnets), ""), "ec2", "has an empty name in instance_types or subnets")
	l.need(e.Image != "" || e.LaunchTemplate != "", "ec2.image", "or launch_template is needed")
	if e.Fleet() {
		l.need(e.LaunchTemplate != "", "ec2.launch_template", "is needed for a fleet")
		l.need(len(e.SecurityGroups) == 0, "ec2.security_groups", "must be in the launch template of a fleet")
		l.need(len(l.Name) <= 20, "name", "may have up to 20 letters for a fleet, whose pilots' names end in an instance's id")
	}
	l.need(e.Credentials != "", "ec2.credentials", "must be a file with an access key and a secret key, or sdk to search the SDK's usual places")
	l.need(p.TokenFile != "", "pilot.token_file", "must name a file on the instance that holds the site's token, since jobs can read an instance's user data")
	if e.Credentials != "sdk" {
		l.secret("ec2.credentials", &e.Credentials, "an access key, a secret key and perhaps a session token", 2, 3)
	}
	p.Program = cmp.Or(p.Program, "tess")
}

func (l *loader) commands() {
	l.Commands = cmp.Or(l.Commands, &backend.CommandsConfig{})
	c := l.Commands
	if c.Preset != "" && !c.ApplyPreset() {
		l.need(false, "commands.preset", "must be pbs or lsf")
		return
	}
	c.Lag = cmp.Or(c.Lag, l.Timeout)
	l.need(c.Start != "", "commands.start", "is missing")
	l.need(c.List != "", "commands.list", "is missing")
	l.need(c.Stop != "", "commands.stop", "is missing")
}
