package spec

import (
	"strings"

	"example.org/tess/api/resource"
)

// Resources is what a job needs, or a machine has.
type Resources = resource.Vector

// JobID names a job, or one of its pieces.
type JobID struct {
	Task  uint64
	Job   uint32
	Piece uint32 // its first step
}

// AttemptID names one run of a job.
type AttemptID struct {
	JobID
	Handout uint64 // set if a relay started it
	Attempt uint32
}

// Task is a task whose jobs may run.
type Task struct {
	ID          uint64
	User, Group string
	Jobs        uint32
	Needs       Needs  // what every one of its jobs needs at least
	Streams     bool   // its jobs read only what they ask for
	StreamsOn   string // but only on pilots with this tag, if it is set. Others copy whole files.
	Saving      Saving // of those of its jobs that save
	Priority    int    // among its user's tasks, highest first
	Preview     bool   // its early steps are to be spread over its datasets and files
	Delivered   bool   // its outputs are copied to a destination, wherever they were committed
	Submitted   float64
	HoldSlots   int // how many of the slots that its jobs leave are held for its user, each for HoldS
	HoldS       float64
	Borrows     bool  // its jobs may run in the slots that its user holds
	Software    int64 // the bytes that its jobs on one machine share: software, an image and sent files
}

// MachineDisk is the least disk that a pilot must lend in all to run a job of t that needs so much.
// Software is kept beside what is lent, for which a pilot leaves a fifth of its disk.
func (t Task) MachineDisk(job int64) int64 { return max(job, (job+t.Software)/5*4) }

// JobDisk is the most that a job of t can have of a pilot that lends so much.
func (t Task) JobDisk(machine int64) int64 { return machine - max(t.Software-machine/4, 0) }

// Job is a job that waits for its next attempt.
type Job struct {
	ID       AttemptID
	Needs    Needs
	Estimate float64 // the user's idea of its run time; 0 is unknown
	Saves    bool    // a reclaim costs it one save at most
	Inputs   []Input
	Dataset  string
	Resume   string  // the region that may hold its checkpoint
	Done     float64 // run time that the checkpoint covers
	Image    string  // if set, only a machine of this class can go on from there
	Avoid    []Place // where it failed
	// Outgrew counts the first of them, where it only ran out of something that it now has more of.
	Outgrew int
	// Missed counts the last of them, where it only could not reach what it needs. That may have passed.
	Missed int
	// AvoidsUntil is when it may go back to those places if no other is known.
	AvoidsUntil float64
	// ReturnLeases, if set, is how long it waits for another machine before it may go back to them.
	ReturnLeases float32
	// Lost is how long each of its interrupted attempts computed, if it cannot save.
	Lost []float64
	// Barren is the longest that one of them computed without saving, if it can save.
	Barren float64
	// Starved says that an earlier attempt gave up waiting for an input, so the job waits until all are there.
	Starved bool
	// Preempted counts the earlier attempts that were stopped on purpose.
	Preempted int
	// Interrupted counts all the earlier attempts, those included.
	Interrupted int
	// Untried says that it is a whole job that has had no attempt.
	Untried bool
	// Live says that its last attempt is live in the queue, which therefore does not list it as waiting.
	Live bool
	// Region, if set, may be running it with no word to the leader: it has it in stock, or has its last attempt.
	Region string
	// Rival, in a unit that is adopted, is the number of another live attempt of the same steps. The later of the two races the earlier.
	Rival uint32
	// LeastDisk, if set, is enough to be worth a try when no machine has Needs.Disk. It then gets all that the largest has.
	LeastDisk int64
	// Fork is for how much of its run time an earlier racer's save may be ahead of it, unless it gets past ForkStep.
	Fork     float64
	ForkStep uint32

	// The unit is steps ID.Piece to End-1 of the job's Steps. A merge has none, and begins at Steps.
	End, Steps uint32
	Next       uint32  // the first step that is not known to be saved
	CutFrom    uint32  // the first step at which it may be cut
	Untold     bool    // that is its end only until its attempt has found out how far the earlier ones got
	Sparse     bool    // some of the job's steps are reused. They take no time, and Inputs lacks their files.
	Share      float64 // its part of the job. Estimate is the whole job's, and Done the unit's.
	Room       int64   // the part of Needs.Disk that is for Inputs
}

// Saving says how far apart the saves of a job that saves are. The zero value is for those that are as close as the default has them.
type Saving struct {
	ByStep bool    // only a finished step is a save
	Every  float64 // or else, the interval that its user has set
	Images bool    // its pilots also save its programs, at least so often, if they can
}

// Place names a pilot and its machine.
type Place struct{ Host, Pilot string }

// WholeSite stands for every place of a site, among those to avoid.
func WholeSite(site string) Place { return Place{Host: site} }

// Site is the part of Host before a slash.
func (p Place) Site() string {
	site, _, _ := strings.Cut(p.Host, "/")
	return site
}

// Input is a file that a job reads.
type Input struct {
	File       uint64
	Size       int64
	First, End uint32 // the steps that read it
	StoresAway bool   // it stayed in a region whose stores are down
	Stored     string // the region whose stores have it, if it is an output that stayed in one
}

// Source is the queue, as the Scheduler reads it.
type Source interface {
	// Waiting returns the waiting jobs among a task's numbers from to to-1.
	Waiting(task uint64, from, to uint32) []Job
	// Origin names the origins that have a file, in order and with spaces between. It is empty if the file comes from none.
	Origin(file uint64) string
	// Owner names the cache of a region that would fetch a file.
	Owner(file uint64, region string) string
}

// Needs is what a job asks of a machine.
type Needs struct {
	Resources
	Time float64 // that the pilot must have left; 0 is any
	Tags []string
}

// Usage is what an attempt was measured to do.
type Usage struct {
	Computed     float64 // run time, without waits for input
	Setup        float64 // about how much of that, for a finished piece, went on setting it up and packing its part
	Read, Missed int64
	Fetched      int64   // the bytes that caches have sent it
	Waited       float64 // for those
	Part         int64   // the bytes of a finished piece's outputs
	PartLeft     bool    // they went to another region
	Output       int64   // the bytes of a finished job's
	Next         uint32  // the first step that it has not finished
	Unsaved      float64 // the part of Computed since its last stored save
}

// Machine describes a pilot. Only Deadline and User may change while it lives.
type Machine struct {
	Place
	Region string
	Resources
	Tags        []string
	Class       string // of the images that it makes and can resume
	Reclaimable bool
	Site        string  // whose machines are taken back at one rate
	Keeps       int64   // the bytes of inputs that it can keep for later jobs
	Deadline    float64 // when its time ends; 0 is never
	OneUser     bool    // serves only the user of its first job
	User        string  // that user, if it has had one
	// Finishing is set if its site is being drained. It then takes only the other pieces of jobs that have begun, of the tasks that pass.
	Finishing func(task uint64) bool
}
