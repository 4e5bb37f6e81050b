package pilot

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/site/job"
	"example.org/tess/internal/syntax/units"
)

// checkTime bounds each of a check's calls to the grid.
const checkTime = 5 * time.Second

// Finding is one line of a machine's check.
type Finding struct {
	What   string `json:"what"`
	Status string `json:"status"` // Good, Limited or Bad
	Detail string `json:"detail"`
}

// What a check can say.
const (
	Good    = "ok"
	Limited = "limited"
	Bad     = "bad" // a pilot here could do no work
)

func finding(what string, err error, format string, args ...any) Finding {
	if err != nil {
		return Finding{what, Bad, err.Error()}
	}
	return Finding{what, Good, fmt.Sprintf(format, args...)}
}

// Check says whether the machine will do. It runs a job of its own and, given
// an invitation, calls the servers that a pilot needs. It takes no work.
func (p *Pilot) Check(ctx context.Context) []Finding {
	total := p.machine.GetTotal()
	found := []Finding{
		finding("lends", nil, "%d cores, %s of memory, %s of disk", total.GetCores(),
			units.Size(total.GetMemoryBytes()).Human(), units.Size(total.GetDiskBytes()).Human()),
		finding("tags", nil, "%s", strings.Join(p.machine.GetTags(), " ")),
		finding("isolation", nil, "user, mount, process and IPC namespaces"),
		finding("images", nil, "with %s", p.cfg.Apptainer),
		finding("memory", nil, "jobs are held to theirs by control groups"),
		finding("test job", p.tryJob(ctx), "a program in the job's folder ran and wrote its output"),
	}
	if total.GetGpus() > 0 {
		found[0].Detail += fmt.Sprintf(", %d of its GPUs", total.GetGpus())
	}
	if total.GetMemoryBytes() < int64(units.GiB) || total.GetDiskBytes() < int64(units.GiB) {
		found[0] = Finding{"lends", Limited, found[0].Detail + ": too little for a job with the default needs"}
	}
	if why := p.boxes.Isolation(); why != nil {
		found[2] = Finding{"isolation", Limited, fmt.Sprintf("none (%v): jobs can read all that the pilot can, so it needs a token for one user's jobs", why)}
	}
	if err := p.exposure(); err != nil && p.cfg.Invitation != nil {
		found[2] = finding("isolation", err, "")
	}
	if p.cfg.Apptainer == "" {
		found[3] = Finding{"images", Limited, "jobs with --image need Apptainer and namespaces, and will go elsewhere"}
	}
	if why := p.boxes.Cgroups(); why != nil {
		found[4].Detail = fmt.Sprintf("jobs are held to theirs by watching, since %v", why)
	}
	found = append(found, p.checkTracing(), p.checkFence(), p.checkFuse())
	if p.cfg.PinCores {
		found = append(found, finding("cores", p.unpinned(), "each job is held to its own"))
	}
	if p.cfg.Invitation == nil {
		return append(found, Finding{"grid", Limited, "not tried: add --join"})
	}
	return append(found, p.checkGrid(ctx)...)
}

func (p *Pilot) checkTracing() Finding {
	if err := p.untraced(); err != nil {
		return finding("tracing", err, "")
	}
	if why := p.boxes.Tracing(); why != nil {
		return Finding{"tracing", Limited, fmt.Sprintf("none (%v): a brief fault of the disk, or a signal to a program alone, may go unseen", why)}
	}
	return finding("tracing", nil, "jobs' signals and errors are seen with ptrace")
}

func (p *Pilot) checkFuse() Finding {
	if why := p.boxes.Fuse(); why != nil {
		return Finding{"fuse", Limited, fmt.Sprintf("none (%v): the inputs of --stream=file are copied whole", why)}
	}
	return finding("fuse", nil, "the inputs of --stream=file are fetched as they are read")
}

func (p *Pilot) checkFence() Finding {
	switch why := p.boxes.Fencing(); {
	case p.unfenced() != nil:
		return finding("network", p.unfenced(), "")
	case why != nil:
		return Finding{"network", Limited, fmt.Sprintf("jobs could reach a cloud's metadata service (%v)", why)}
	case p.cfg.GridOnly:
		return finding("network", nil, "jobs reach only their inputs and their own processes")
	case p.cfg.Unbarred:
		return Finding{"network", Limited, "jobs could reach a cloud's metadata service (--lend-metadata)"}
	case p.boxes.Isolation() != nil:
		return Finding{"network", Limited, "jobs cannot connect to a cloud's metadata service, but could have another of this account's processes do so"}
	}
	kept := []string{"clouds' metadata services"}
	for _, r := range p.cfg.Barred {
		kept = append(kept, r.String())
	}
	return finding("network", nil, "jobs are kept from %s", strings.Join(kept, ", "))
}

func (p *Pilot) tryJob(ctx context.Context) error {
	runner, err := p.newRunner(nil, nil, func() *api.Directory { return nil })
	if err != nil {
		return err
	}
	defer runner.Close()
	attempt := runner.NewAttempt(&api.Binding{Program: &api.Program{
		Command: []string{"sh", "-c", `printf '#!/bin/sh\necho >out\n' >run && chmod +x run && ./run`}, Outputs: []string{"out"},
	}}, job.Options{})
	defer attempt.Close()
	if report, _ := attempt.Run(ctx); report.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
		return fmt.Errorf("%s; is %s on a file system that lets programs run?", report.GetReason(), p.cfg.Dir)
	}
	return nil
}

func (p *Pilot) checkGrid(ctx context.Context) []Finding {
	u, err := newUplink(p.cfg)
	if err == nil {
		call, cancel := context.WithTimeout(ctx, 3*checkTime)
		defer cancel()
		err = u.renew(call)
	}
	if err != nil {
		return []Finding{finding("grid", err, "")}
	}
	found := []Finding{finding("grid", nil, "the token is good for region %s", u.region)}
	for _, role := range []api.Role{api.Role_ROLE_RELAY, api.Role_ROLE_CACHE, api.Role_ROLE_STORE} {
		found = append(found, reachAll(ctx, u.dialer, role, u.directory().ForRegion(u.region).Servers(role, "")))
	}
	return found
}

func reachAll(ctx context.Context, dialer *dial.Dialer, role api.Role, servers []*api.Node) Finding {
	ctx, cancel := context.WithTimeout(ctx, checkTime)
	defer cancel()
	results := make(chan error)
	for _, server := range servers {
		go func() { results <- reach(ctx, dialer, role, server) }()
	}
	var failures []error
	for range servers {
		if err := <-results; err != nil {
			failures = append(failures, err)
		}
	}
	f := finding(role.Word()+"s", nil, "%d of %d answer", len(servers)-len(failures), len(servers))
	if len(failures) > 0 {
		f.Status, f.Detail = Limited, f.Detail+"; "+strings.ReplaceAll(errors.Join(failures...).Error(), "\n", "; ")
	}
	if len(failures) == len(servers) {
		f.Status = Bad
	}
	return f
}

func reach(ctx context.Context, dialer *dial.Dialer, role api.Role, server *api.Node) error {
	conn, err := dialer.DialContext(ctx, "tcp", server.GetAddress())
	if err == nil {
		defer conn.Close()
		err = tls.Client(conn, dialer.TLS(role)).HandshakeContext(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", server.GetName(), err)
	}
	return nil
}
