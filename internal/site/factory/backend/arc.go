package backend

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// ARCConfig is the arc section of a site's file.
type ARCConfig struct {
	CE                  string   `yaml:"ce"`                   // the compute element: `HOST[:PORT]`, or its URL if that does not end in `/arex`
	Queue               string   `yaml:"queue"`                // its queue (default its own choice)
	RuntimeEnvironments []string `yaml:"runtime_environments"` // those that a pilot needs, as for GPUs
	CA                  string   `yaml:"ca"`                   // a file or folder of authorities, such as `/etc/grid-security/certificates` (default this machine's)

	TokenFile       string     `yaml:"token_file"`       // a file with a bearer token, which is read again for each call
	OAuth           *ARCClient `yaml:"oauth"`            // or a client with which the factory gets its own tokens
	CertificateFile string     `yaml:"certificate_file"` // or a file with an X.509 proxy, or a certificate and its key, which is read again for each connection
}

// ARCClient is a client of an OAuth provider's.
type ARCClient struct {
	TokenURL   string   `yaml:"token_url"`   // the provider's token endpoint
	ClientID   string   `yaml:"client_id"`   // of a client that may use the client credentials grant
	SecretFile string   `yaml:"secret_file"` // a file with its secret
	Scopes     []string `yaml:"scopes"`      // (default the four `compute.*` of WLCG)
	Audience   string   `yaml:"audience"`    // to ask for, if the compute element wants one
}

// ARC runs each pilot as a job of an ARC compute element, through version 1.0 of its REST interface.
//
// The element lists only ids, of all the jobs of the factory's identity, which others may share. So each new id is looked up once, and
// what is remembered only spares calls.
type ARC struct {
	job Job
	cfg ARCConfig
	api *arcAPI

	mu    sync.Mutex
	names map[string]string // by id; empty for a job that is another's, or has been cleaned
	ended []arcJob          // in the last list
}

// NewARC calls nothing.
func NewARC(job Job, cfg ARCConfig) (*ARC, error) {
	api, err := newARCAPI(cfg)
	return &ARC{job: job, cfg: cfg, api: api, names: map[string]string{}}, err
}

const arcScript, arcLog = "pilot.sh", "pilot.log"

// An activity is a job's description in ADL, whose sizes and times, unlike those of xRSL, mean the same to clients and servers.
type activity struct {
	XMLName      xml.Name    `xml:"http://www.eu-emi.eu/es/2010/12/adl ActivityDescription"`
	Name         string      `xml:"ActivityIdentification>Name"`
	Executable   string      `xml:"Application>Executable>Path"`
	Output       string      `xml:"Application>Output"`
	Error        string      `xml:"Application>Error"`
	Environments []arcNeeded `xml:"Resources>RuntimeEnvironment"`
	SlotMemory   int64       `xml:"Resources>IndividualPhysicalMemory,omitempty"`
	Disk         int64       `xml:"Resources>DiskSpaceRequirement,omitempty"`
	Slots        int         `xml:"Resources>SlotRequirement>NumberOfSlots"`
	SlotsPerHost int         `xml:"Resources>SlotRequirement>SlotsPerHost"`
	Queue        string      `xml:"Resources>QueueName,omitempty"`
	Seconds      int64       `xml:"Resources>WallTime,omitempty"`
	Input        string      `xml:"DataStaging>InputFile>Name"`
	Runs         bool        `xml:"DataStaging>InputFile>IsExecutable"`
	Kept         string      `xml:"DataStaging>OutputFile>Name"`
}

type arcNeeded struct{ Name string }

func (a *ARC) activity(name string) []byte {
	j := a.job
	cores := max(int64(j.Cores), 1)
	d := activity{
		Name: name, Executable: arcScript, Output: arcLog, Error: arcLog, Input: arcScript, Runs: true, Kept: arcLog, Queue: a.cfg.Queue,
		Slots: j.Cores, SlotsPerHost: j.Cores, SlotMemory: mebibytes((j.Memory+cores-1)/cores) << 20, Disk: mebibytes(j.roomyDisk()) << 20, Seconds: seconds(j.Time),
	}
	for _, name := range a.cfg.RuntimeEnvironments {
		d.Environments = append(d.Environments, arcNeeded{name})
	}
	text, _ := xml.MarshalIndent(d, "", "  ") // its types all encode
	return text
}

// Start implements Backend. The script holds the site's token, so it is uploaded: the element's operators keep descriptions.
func (a *ARC) Start(ctx context.Context, name string) error {
	made, err := a.api.jobs(ctx, http.MethodPost, "?action=new", a.activity(name))
	if err != nil {
		return err
	} else if len(made) != 1 {
		return fmt.Errorf("ARC answers one submission with %d jobs", len(made))
	} else if made[0].Status != http.StatusCreated {
		return fmt.Errorf("%w: ARC says: %.500s", ErrRefused, made[0].Reason)
	}
	a.remember(made[0].ID, name)
	if _, err := a.api.call(ctx, http.MethodPut, jobPath(made[0].ID, "session/"+arcScript), []byte(a.job.script(name, condorPreamble, "exec"))); err != nil {
		return fmt.Errorf("upload the pilot's script: %s", err.Error()) // the job exists, whatever the answer was
	}
	return nil
}

func (a *ARC) remember(id, name string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.names[id] = ""; strings.HasPrefix(name, a.job.Prefix) {
		a.names[id] = name
	}
}

// List implements Backend.
func (a *ARC) List(ctx context.Context) (pilots []Pilot, err error) {
	listed, err := a.api.jobs(ctx, http.MethodGet, "", nil)
	if err != nil {
		return nil, err
	}
	// What else it says of a job may be minutes old.
	over, err := a.api.jobs(ctx, http.MethodGet, "?state=FINISHED,FAILED,KILLED,WIPED", nil)
	if err != nil {
		return nil, err
	}
	ended := map[string]bool{}
	for _, job := range over {
		ended[job.ID] = true
	}
	jobs, err := a.api.each(ctx, "info", a.mayBeOurs(listed))
	if err = cmp.Or(err, a.learnNames(ctx, jobs)); err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ended = nil
	for _, job := range jobs {
		switch name := a.names[job.ID]; {
		case job.Status == http.StatusNotFound:
			delete(a.names, job.ID)
		case name == "":
		case job.Status != http.StatusOK:
			return nil, fmt.Errorf("ARC cannot describe %s: %.500s", name, job.Reason)
		case ended[job.ID]:
			job.Name = name
			a.ended = append(a.ended, job)
		default:
			pilots = append(pilots, job.pilot(name))
		}
	}
	return pilots, nil
}

// mayBeOurs adds the known pilots that the list lacks, as it may one that changes its state meanwhile.
func (a *ARC) mayBeOurs(listed []arcJob) (ids []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	shown := map[string]bool{}
	for _, job := range listed {
		if _, known := a.names[job.ID]; !known && !shown[job.ID] {
			ids = append(ids, job.ID)
		}
		shown[job.ID] = true
	}
	maps.DeleteFunc(a.names, func(id, name string) bool { return name == "" && !shown[id] })
	for id, name := range a.names {
		if name != "" {
			ids = append(ids, id)
		}
	}
	return ids
}

// learnNames reads the descriptions of the jobs that are too new for the element's information system.
func (a *ARC) learnNames(ctx context.Context, jobs []arcJob) error {
	var g errgroup.Group
	g.SetLimit(8)
	for _, job := range jobs {
		a.mu.Lock()
		_, known := a.names[job.ID]
		a.mu.Unlock()
		switch {
		case known || job.Status == http.StatusNotFound:
		case job.Name != "":
			a.remember(job.ID, job.Name)
		default:
			g.Go(func() error {
				text, err := a.api.call(ctx, http.MethodGet, jobPath(job.ID, "diagnose/description"), nil)
				if err == nil {
					var d activity
					_ = xml.Unmarshal(text, &d) // one in another language is another's
					a.remember(job.ID, d.Name)
				}
				return unlessGone(err)
			})
		}
	}
	return g.Wait()
}

func (j arcJob) state() string {
	for _, state := range j.States {
		if word, ok := strings.CutPrefix(state, "arcrest:"); ok {
			return word
		}
	}
	return "unknown"
}

func (j arcJob) pilot(name string) Pilot {
	p := Pilot{Name: name, ID: j.ID, State: Pending, Waits: "ARC has it as " + j.state()}
	switch j.state() {
	case "RUNNING":
		// Until its information system has seen a job, ARC says this of one that waits in the batch system too.
		if p.Waits = "ARC has handed it to the batch system"; j.Name != "" {
			p.State, p.Waits = Running, ""
		}
	case "EXITINGLRMS", "EXECUTED", "FINISHING":
		p.State = Running
	case "HELD":
		p.Stuck, p.MayStart = "the batch system behind ARC holds or has suspended it", true
	}
	return p
}

// Stop implements Backend.
func (a *ARC) Stop(ctx context.Context, p Pilot) error {
	return a.order(ctx, "kill", []string{p.ID})
}

func (a *ARC) order(ctx context.Context, action string, ids []string) error {
	answers, err := a.api.each(ctx, action, ids)
	for _, job := range answers {
		if job.Status/100 != 2 && job.Status != http.StatusNotFound {
			return fmt.Errorf("ARC does not %s job %s: %.500s", action, job.ID, job.Reason)
		}
	}
	return err
}

// Sweep implements Sweeper. It brings the ended pilots' logs, and has the element drop their folders.
func (a *ARC) Sweep(ctx context.Context, _ []Pilot) error {
	a.mu.Lock()
	ended := a.ended
	a.ended = nil
	a.mu.Unlock()
	var g errgroup.Group
	g.SetLimit(8)
	for _, job := range ended {
		g.Go(func() error {
			log, err := a.api.call(ctx, http.MethodGet, jobPath(job.ID, "session/"+arcLog), nil)
			if _, answered := errors.AsType[*arcError](err); err != nil && !answered {
				return err
			}
			if len(log) == 0 { // it may never have started
				log, _ = a.api.call(ctx, http.MethodGet, jobPath(job.ID, "diagnose/failed"), nil) // then nothing is known
			}
			if err := cmp.Or(os.WriteFile(a.job.Log(job.Name), log, 0o600), a.order(ctx, "clean", []string{job.ID})); err != nil {
				return err
			}
			a.remember(job.ID, "")
			return nil
		})
	}
	return g.Wait()
}

// Lag implements Backend.
func (*ARC) Lag() time.Duration { return 0 }

// Describe implements Backend.
func (a *ARC) Describe(name string) string {
	return fmt.Sprintf("%s\n\nto %s, where %s is\n\n%s", a.activity(name), a.api.base, arcScript, a.job.redacted().script(name, condorPreamble, "exec"))
}
