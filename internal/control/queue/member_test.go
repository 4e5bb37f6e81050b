package queue

import (
	"bytes"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// tester is what testing.TB and rapid.T have in common.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
}

// member drives a Queue as a replica does.
type member struct {
	oldLog bool // commands have the formats that releases before 0.9 gave them

	t     tester
	db    *pebble.DB
	q     *Queue
	batch *pebble.Batch
	now   time.Time

	stores map[string]*JobRecords // its volumes, by object
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func newMember(t tester) *member {
	return openMember(t, "", &pebble.Options{FS: vfs.NewMem(), Logger: quiet{pebble.DefaultLogger}})
}

func openMember(t tester, dir string, opts *pebble.Options) *member {
	db, err := pebble.Open(dir, opts)
	m := &member{t: t, db: db, stores: map[string]*JobRecords{}, now: time.Date(2027, 1, 5, 20, 0, 0, 0, time.UTC)}
	m.check(err)
	t.Cleanup(func() { m.commit(); m.check(db.Close()) })
	m.restart()
	return m
}

func (m *member) check(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatalf("%v", err)
	}
}

func (m *member) restart() {
	m.commit()
	m.q = New()
	m.check(m.q.Restore(m.db))
}

// apply leaves the command in the open batch.
func (m *member) apply(c *Command) Result {
	m.t.Helper()
	cmd, err := Encode(c)
	if m.oldLog {
		c.Version = 0
		c.Version = c.format()
		cmd, err = proto.Marshal(c)
	}
	m.check(err)
	if m.batch == nil {
		m.batch = m.db.NewIndexedBatch()
	}
	before := m.batch.Count()
	applied, err := m.q.Apply(m.batch, m.now, cmd)
	m.check(err)
	result := applied.(Result)
	if result.Err != nil && m.batch.Count() != before {
		m.t.Fatalf("%v was refused (%v), and yet wrote", c, result.Err)
	}
	return result
}

func (m *member) commit() {
	if m.batch != nil {
		m.check(m.batch.Commit(pebble.NoSync))
		m.check(m.batch.Close())
		m.batch = nil
		m.q.Committed()
	}
}

func (m *member) do(c *Command) Result {
	m.t.Helper()
	defer m.commit()
	return m.apply(c)
}

func (m *member) dump() []byte {
	m.commit()
	var all bytes.Buffer
	m.check(record.Scan(m.db, nil, nil, func(key record.Key, value []byte) (bool, error) {
		fmt.Fprintf(&all, "%q %q\n", []byte(key), value)
		return true, nil
	}))
	return all.Bytes()
}

func (m *member) job(task uint64, number uint32) *Job {
	m.t.Helper()
	chain, err := ReadChain(m.db, task)
	m.check(err)
	job, err := chain.Job(number)
	m.check(err)
	return job
}

func (m *member) tombstones() []string {
	resp, err := Tombstones(m.db, 0, 1<<30)
	m.check(err)
	return resp.GetPrefixes()
}

func newInfo(user string, jobs uint32) *Info {
	return &Info{User: user, Groups: []string{"physics"}, Span: jobs, Total: jobs, Spec: &api.TaskSpec{
		Program: &api.Program{Command: []string{"true"}},
		Needs:   &api.Needs{Resources: &api.Resources{Cores: 1, MemoryBytes: 1000, DiskBytes: 1000}, TimeS: 60},
	}}
}

func submitCommand(s *Submit) *Command { return &Command{Kind: &Command_Submit{s}} }

func batchCommand(quota int64, ops ...*Op) *Command {
	return &Command{Kind: &Command_Batch{&Batch{Ops: ops, OutputQuotaBytes: quota, KeepUntold: true}}}
}

func sweepCommand(elapsed time.Duration) *Command {
	return &Command{Kind: &Command_Sweep{&Sweep{MaxWaitMs: 7 * 24 * time.Hour.Milliseconds(), ElapsedMs: elapsed.Milliseconds()}}}
}

func bindOp(id *api.AttemptID, pilot uint64) *Op {
	name := fmt.Sprint("p", pilot)
	return &Op{Bind: &Run{
		Attempt:     &api.Attempt{Id: id, Region: "r0", Site: "s0", Pilot: name, Host: name},
		Incarnation: pilot, Resources: &api.Resources{Cores: 1},
	}}
}

func stored(id *api.AttemptID, size int64) *api.Stored {
	return &api.Stored{Object: api.AttemptObject(id), ManifestHash: bytes.Repeat([]byte{byte(size)}, 32), Size: size}
}

func upload(reservation uint64) *api.Upload {
	return &api.Upload{
		Stored:   &api.Stored{Object: api.UploadObject(reservation)},
		Manifest: &api.Manifest{Members: []*api.Member{{Name: "bundle.tar", Size: 10}}},
	}
}
